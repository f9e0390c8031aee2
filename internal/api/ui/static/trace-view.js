// The waterfall of one trace: its spans as a tree, with each log under its span.

import { createTimeAxis, getSpanStyle } from "./chart.js";
import { showDetails } from "./details.js";
import { createElement, setChildren } from "./dom.js";
import { formatCount, formatInteger } from "./format.js";
import { Pager } from "./pager.js";
import { Row, quoteText } from "./row.js";
import { formatViewLink } from "./state.js";
import { createStatus } from "./status.js";
import { HOUR, formatDuration, getMax, joinRanges, parseTime } from "./time.js";
import { VirtualList } from "./virtual-list.js";

const MAX_ROW_COUNT = 10_000;
const MAX_INDENT_DEPTH = 16;
const COLOR_COUNT = 8;

/** Returns rows, which ascend by time, as {row, start, end, depth, isOrphan} in depth-first order. No row is left out. */
export function arrangeTrace(rows) {
  const nodes = rows.map((row) => ({ row, start: row.time, end: row.time + getMax(row.duration, 0n), children: [] }));
  const spans = new Map(nodes.filter((node) => node.row.isSpan).map((node) => [node.row.getText("span_id"), node]));
  const roots = [];
  for (const node of nodes) {
    const parentID = node.row.getText(node.row.isSpan ? "parent_span_id" : "span_id");
    const parent = parentID && spans.get(parentID);
    node.isOrphan = Boolean(parentID) && !parent;
    (parent ? parent.children : roots).push(node);
  }
  // Spans whose parents form a cycle are reachable from no root, so every node is also a starting point.
  const ordered = new Set(), stack = [...roots, ...nodes].map((node) => [node, 0]).reverse();
  while (stack.length > 0) {
    const [node, depth] = stack.pop();
    if (ordered.has(node)) continue;
    ordered.add(Object.assign(node, { depth }));
    stack.push(...node.children.map((child) => [child, depth + 1]).reverse());
  }
  return [...ordered];
}

function createLine(node, range, colorClass) {
  const { row } = node, label = (row.getText("name") ?? row.getText("body") ?? "").slice(0, 200);
  return createElement(`div.trace-row.level-${row.level}`, {},
    createElement("span.trace-label", { style: { paddingLeft: `${10 + 14 * Math.min(node.depth, MAX_INDENT_DEPTH)}px` }, title: label },
      row.isSpan ? createElement(`b.${colorClass}`, {}, row.service) : createElement("span.row-level", {}, row.getText("severity") || row.getText("signal")),
      createElement("bdi", {}, label),
      row.isSpan && row.level === "error" && createElement("span.error-text", {}, "error"),
      node.isOrphan && createElement("span.warning-text", {}, "parent not found")),
    createElement("span.trace-duration", {}, row.getJSON("duration_ns") && formatDuration(row.duration)),
    createElement("span.trace-track", {}, createElement(row.isSpan ? `i.trace-span.${colorClass}` : "i.trace-log", { style: getSpanStyle(range, node) })));
}

export async function showTraceView(container, { request }, state, signal) {
  const time = state.time && parseTime(state.time);
  const pager = new Pager({
    query: `trace_id=${quoteText(state.trace ?? "")}`, allow_incomplete: true,
    // A trace crosses groups, and a snapshot covers only the groups of its search.
    snapshot: request.groups ? undefined : request.snapshot,
    ...(time && { start: time - HOUR, end: time + HOUR }),
  }, signal);
  await pager.loadRows(MAX_ROW_COUNT);
  signal.throwIfAborted();

  const nodes = arrangeTrace(pager.rows.map((json) => new Row(json)));
  const spans = nodes.filter((node) => node.row.isSpan), services = [...new Set(spans.map((node) => node.row.service))];
  const range = nodes.reduce(joinRanges, nodes[0] ?? { start: 0n, end: 0n });
  const getColorClass = (service) => `series-${services.indexOf(service) % COLOR_COUNT}`;
  const list = new VirtualList({
    label: "Trace", renderItem: (node) => createLine(node, range, getColorClass(node.row.service)), onSelect: (node) => showDetails(node.row),
  });
  const isTruncated = !pager.hasEnded || pager.droppedCount > 0;
  setChildren(container,
    createElement("div.toolbar", {}, createStatus({ error: pager.error, gaps: pager.gaps, pendingLabel: isTruncated && `Only ${formatInteger(nodes.length)} rows shown` },
      createElement("code", {}, state.trace), createElement("b", {}, formatDuration(range.end - range.start)),
      formatCount(spans.length, "span"), formatCount(nodes.length - spans.length, "log"), request.groups && "new snapshot of all groups",
      time ? ["within 1 h of the row; ", createElement("a", { href: formatViewLink({ view: "trace", trace: state.trace }) }, "search all time")] : "all time")),
    createElement("div.trace-heading", {},
      createTimeAxis({ start: 0n, end: range.end - range.start }, (offset) => (offset ? formatDuration(offset) : "0"))),
    list.element);
  if (pager.hasEnded && nodes.length === 0) list.element.dataset.emptyText = "No row has this trace ID.";
  list.setItems(nodes);
  list.element.focus();
}
