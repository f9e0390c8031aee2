// The live tail: the newest rows of a new snapshot, then every row that is committed after it.

import { RETRY_DELAY_MS, sleep } from "./api.js";
import { createElement, setChildren } from "./dom.js";
import { formatCount, formatInteger } from "./format.js";
import { Pager } from "./pager.js";
import { bindPager, createRowList } from "./row-list.js";
import { createStatus } from "./status.js";

const HISTORY_ROW_COUNT = 100;
const POLL_LIMIT = 1000;
const POLL_INTERVAL_MS = 250;

export async function showTailView(container, { request: { query, groups, start, allow_incomplete } }, _, signal) {
  const list = createRowList(query), status = createElement("div");
  const history = new Pager({ query, groups, start, allow_incomplete, order: "desc" }, signal);
  const pauseBox = createElement("input", { id: "pause", type: "checkbox", onchange: () => pauseBox.checked || list.scrollToCenter(list.items.length) });
  setChildren(container, createElement("div.toolbar", {}, status, createElement("label", {}, pauseBox, "Pause")), list.element);
  await history.loadPage(HISTORY_ROW_COUNT);
  if (history.error) return setChildren(status, createStatus(history));

  const tail = new Pager({ query, groups, allow_incomplete, snapshot: history.snapshot }, signal, "tail");
  tail.addRows(history.rows.toReversed());
  tail.gaps = history.gaps;
  bindPager(list, tail, { isFollowing: true });
  while (!signal.aborted) {
    const previousCount = tail.rowCount;
    // After a failure, an immediate answer clears the error at once.
    if (!pauseBox.checked) await tail.loadPage(POLL_LIMIT, tail.error && "0s");
    const isBehind = tail.rowCount - previousCount === POLL_LIMIT;
    setChildren(status, createStatus({ error: tail.error, gaps: tail.gaps, pendingLabel: (pauseBox.checked && "Paused") || (isBehind ? "Catching up" : "Live") },
      tail.error?.isRetryable && "retrying from the same position",
      `${formatCount(tail.rowCount - history.rowCount, "new row")}, in commit order`,
      tail.droppedCount > 0 && `the first ${formatInteger(tail.droppedCount)} are unloaded`));
    if (tail.error && !tail.error.isRetryable) return;
    if (!isBehind) await sleep(tail.error ? RETRY_DELAY_MS : POLL_INTERVAL_MS);
  }
}
