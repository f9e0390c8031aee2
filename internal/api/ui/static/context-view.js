// The rows before and after one row, from the same origin, whatever the search's query.

import { createElement, setChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { Pager, mergeGaps } from "./pager.js";
import { createRowList } from "./row-list.js";
import { Row } from "./row.js";
import { createStatus } from "./status.js";
import { HOUR, parseTime } from "./time.js";

const SIDE_ROW_COUNT = 200;

export async function showContextView(container, { request }, state, signal) {
  const time = parseTime(state.time ?? ""), selection = { ...request, query: state.context ?? "" };
  const before = new Pager({ ...selection, start: time - HOUR, end: time, order: "desc" }, signal);
  const after = new Pager({ ...selection, start: time, end: time + HOUR, order: "asc" }, signal);
  await Promise.all([before.loadRows(SIDE_ROW_COUNT), after.loadRows(SIDE_ROW_COUNT + 1)]);
  signal.throwIfAborted();

  const list = createRowList(request.query);
  setChildren(container, createElement("div.toolbar", {},
    createStatus({ error: before.error ?? after.error, gaps: mergeGaps(before.gaps, after.gaps) },
      `up to ${formatCount(SIDE_ROW_COUNT, "row")} and 1 h on each side`, createElement("code", {}, selection.query))), list.element);
  list.setItems([...before.rows.toReversed(), ...after.rows]);
  const offset = after.rows.findIndex((json) => new Row(json).key === state.row);
  list.scrollToCenter(before.rows.length + offset);
  if (offset >= 0) list.select(before.rows.length + offset);
  list.element.focus();
}
