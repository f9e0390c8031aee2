// The list of fields. An expanded field shows its most frequent values in the first page, or on request in the whole search.

import { fetchCount } from "./api.js";
import { createElement, getElement, setChildren } from "./dom.js";
import { createFilterButtons } from "./filter-buttons.js";
import { formatCompact, formatCount, formatInteger, formatPercent } from "./format.js";
import { decodeText } from "./json.js";
import { createStatus } from "./status.js";

const LEADING_FIELDS = ["service.name", "severity", "signal"];
const MAX_FIELD_COUNT = 200;
const MAX_VALUE_COUNT = 8;

const expandedNames = new Set(["service.name"]);

function createValue(name, { value, count }, total) {
  const isAbsent = value === "null", text = isAbsent ? "absent" : decodeText(value);
  return createElement("div.field-value", { title: `${text}: ${formatInteger(count)}` },
    createElement("i", { style: { width: formatPercent(count / total) } }),
    createElement(`span.${isAbsent ? "muted" : ""}`, {}, text),
    createFilterButtons(name, isAbsent ? undefined : value),
    createElement("b", {}, formatCompact(count)));
}

/** buckets descend by count. */
function createValues(name, buckets, total) {
  return [
    buckets.slice(0, MAX_VALUE_COUNT).map((bucket) => createValue(name, bucket, total)),
    buckets.length > MAX_VALUE_COUNT && createElement("p.muted", {}, formatCount(buckets.length - MAX_VALUE_COUNT, "more value")),
  ];
}

async function showAllValues(container, name, { request, signal }) {
  setChildren(container, createElement("p.muted", {}, "Counting…"));
  const { buckets = [], total, gaps = [], error } = await fetchCount({ ...request, by: name }, signal).catch((error) => ({ error }));
  setChildren(container, ...createValues(name, buckets, total), (error || gaps.length > 0) && createStatus({ error, gaps }));
}

/** Sends no request, because a count reads the whole range. */
function showSampleValues(container, name, samples, search) {
  const rowsByValue = Map.groupBy(samples, (row) => row.getFieldJSON(name) ?? "null");
  const buckets = [...rowsByValue].map(([value, rows]) => ({ value, count: rows.length })).sort((a, b) => b.count - a.count);
  const isWholeResult = search.pager.hasEnded && search.pager.rowCount === samples.length;
  setChildren(container, ...createValues(name, buckets, samples.length),
    !isWholeResult && createElement("p.muted", {}, `In the first ${formatCount(samples.length, "row")}. `,
      createElement("button", { onclick: () => showAllValues(container, name, search) }, "Count all")));
}

function createField(name, samples, search) {
  const values = createElement("div");
  return createElement("details", {
    open: expandedNames.has(name) ? "" : undefined,
    ontoggle({ newState }) {
      if (newState !== "open") return void expandedNames.delete(name);
      expandedNames.add(name);
      showSampleValues(values, name, samples, search);
    },
  }, createElement("summary", { title: name }, name), values);
}

/** Lists the fields that occur in the rows of samples. */
export function showFields(samples, search) {
  const names = new Set(samples.flatMap((row) => row.fields).filter((field) => field.name && !"{[".includes(field.json[0])).map((field) => field.name));
  const getSortKey = (name) => `${name[0] === "." ? 1 : 0}${name}`;
  const leading = LEADING_FIELDS.filter((name) => names.delete(name));
  const others = [...names].sort((a, b) => getSortKey(a).localeCompare(getSortKey(b)));
  setChildren(getElement("fields"), createElement("h2", {}, "Fields"),
    [...leading, ...others].slice(0, MAX_FIELD_COUNT).map((name) => createField(name, samples, search)));
}
