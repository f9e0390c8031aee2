// A list of rows, one line each.

import { showDetails } from "./details.js";
import { createElement } from "./dom.js";
import { escapeControls } from "./format.js";
import { decodeText } from "./json.js";
import { getHighlightPattern } from "./query-text.js";
import { Row } from "./row.js";
import { formatDuration, formatFullTime } from "./time.js";
import { VirtualList } from "./virtual-list.js";

const MAX_LINE_LENGTH = 400;

const formatLine = (text) => escapeControls(text.slice(0, MAX_LINE_LENGTH)).replace(/\r\n?|\n/g, " ↵ ").replaceAll("\t", " ");

function getSummary(row) {
  const measurement = row.getJSON("duration_ns") ? formatDuration(row.duration) : row.getText("value");
  return [row.getText("name"), measurement, row.getText("body")].filter(Boolean).join("  ");
}

function createLine(row, highlightPattern) {
  const summary = formatLine(getSummary(row)), time = formatFullTime(row.time);
  // Without a summary, the message is in other top-level keys, as in {"msg": "..."}.
  const attributes = row.fields.filter((field) => field.section === "attributes" || (!summary && field.name?.startsWith(".")))
    .map(({ section, key, name, json }) => `${section ? key : name}=${decodeText(json)}`);
  return createElement(`div.row.level-${row.level}`, {},
    createElement("time", { title: time }, time.slice(5, 23)),
    createElement("span.row-level", {}, formatLine(row.getText("severity") || row.getText("signal"))),
    createElement("span.row-service", { title: row.service }, formatLine(row.service)),
    createElement("span.row-summary", {},
      createElement("bdi", {}, highlightPattern ? summary.split(highlightPattern).map((part, index) => (index % 2 ? createElement("mark", {}, part) : part)) : summary),
      createElement("bdi.muted", {}, `  ${formatLine(attributes.join(" "))}`)));
}

/** Returns a list whose items are rows as JSON text. It highlights the words of query. */
export function createRowList(query, onNearEnd) {
  const highlightPattern = getHighlightPattern(query);
  return new VirtualList({
    label: "Rows", onNearEnd,
    renderItem: (json) => createLine(new Row(json), highlightPattern),
    onSelect: (json) => showDetails(new Row(json)),
  });
}

/** Keeps the items of list equal to the rows of pager. With isFollowing, a list that is scrolled to its end stays there. */
export function bindPager(list, pager, { isFollowing } = {}) {
  let droppedCount = 0;
  pager.addEventListener("change", () => {
    const removedCount = pager.droppedCount - droppedCount, wasAtEnd = list.isAtEnd;
    droppedCount = pager.droppedCount;
    list.setItems([...pager.rows], removedCount);
    if (isFollowing && wasAtEnd) list.scrollToCenter(pager.rows.length);
  });
}
