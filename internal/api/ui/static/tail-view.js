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
  const history = new Pager({ query, groups, start, allow_incomplete, order: "desc" }, signal);
  await history.loadPage(HISTORY_ROW_COUNT);
  if (history.error) throw history.error;

  const tail = new Pager({ query, groups, allow_incomplete, snapshot: history.snapshot }, signal, "tail");
  const list = createRowList(query), status = createElement("div");
  const pauseBox = createElement("input", {
    id: "pause", type: "checkbox",
    onchange() {
      if (!pauseBox.checked) list.scrollToCenter(list.items.length);
      renderStatus();
    },
  });
  let isBehind = false;
  function renderStatus() {
    setChildren(status, createStatus({ error: tail.error, gaps: tail.gaps, pendingLabel: (pauseBox.checked && "Paused") || (isBehind ? "Catching up" : "Live") },
      tail.error?.isRetryable && "retrying from the same position",
      `${formatCount(tail.rowCount - history.rowCount, "new row")}, in order of arrival`,
      tail.droppedCount > 0 && `the first ${formatInteger(tail.droppedCount)} are unloaded`));
  }
  setChildren(container, createElement("div.toolbar", {}, status, createElement("label", {}, pauseBox, "Pause")), list.element);
  tail.addRows(history.rows.toReversed());
  tail.gaps = history.gaps;
  bindPager(list, tail, { isFollowing: true });

  while (!signal.aborted && (!tail.error || tail.error.isRetryable)) {
    const previousCount = tail.rowCount;
    // After a failure the poll does not wait for rows, so that the error clears at once.
    if (!pauseBox.checked) await tail.loadPage(POLL_LIMIT, tail.cursor && tail.error && "0s");
    isBehind = tail.rowCount - previousCount === POLL_LIMIT;
    renderStatus();
    if (!isBehind) await sleep(tail.error ? RETRY_DELAY_MS : POLL_INTERVAL_MS);
  }
}
