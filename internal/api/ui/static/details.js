// The pane that shows every field of one row.

import { copyText, createElement, getElement, setChildren } from "./dom.js";
import { createFilterButtons } from "./filter-buttons.js";
import { escapeControls, formatCount } from "./format.js";
import { decodeText, indentJSON } from "./json.js";
import { getOperand } from "./row.js";
import { formatViewLink } from "./state.js";
import { MILLISECOND, formatFullTime } from "./time.js";

const SECTION_TITLES = { "": "Row", attributes: "Attributes", resource: "Resource" };
// The context of a row is the rows that agree with it in these resource attributes.
const CONTEXT_KEYS = ["service.name", "service.instance.id", "host.name", "k8s.pod.name", "container.id"];
// The layout of a 1 MiB row without these limits blocks the page for seconds.
const MAX_FIELD_COUNT = 500;
const MAX_VALUE_LENGTH = 65_536;

const pane = getElement("details");

const createOmission = (count, noun) => count > 0 && createElement("p.warning-text", {}, `Copy JSON has ${formatCount(count, `more ${noun}`)}.`);

function formatValue(json) {
  const text = json[0] === '"' ? decodeText(json) : indentJSON(json);
  return [escapeControls(text.slice(0, MAX_VALUE_LENGTH)), createOmission(text.length - MAX_VALUE_LENGTH, "character")];
}

function getContextQuery(row) {
  const fields = row.fields.filter(({ section, key, json }) => section === "resource" && CONTEXT_KEYS.includes(key) && getOperand(json));
  return [`signal=${row.getText("signal")}`, ...fields.map(({ key, json }) => `resource.${key}=${getOperand(json)}`)].join(" AND ");
}

function createActions(row) {
  const createLink = (label, view) => createElement("a.button", { href: formatViewLink(view) }, label);
  const traceID = row.getText("trace_id");
  return createElement("div.actions", {},
    traceID && createLink("Open trace", { view: "trace", trace: traceID, time: row.time }),
    row.getText("signal") === "metric" && createLink("Plot", { view: "metrics", metric: row.getText("name") }),
    createLink("Context", { view: "context", context: getContextQuery(row), time: row.time, row: row.key }),
    createElement("button", { onclick: () => copyText(row.json, "The row is exactly as the API returned it.") }, "Copy JSON"));
}

function createField({ key, json, name }) {
  return createElement("div.detail", {},
    createElement("dt", {}, escapeControls(key)),
    createElement(`dd.${json[0] === '"' ? "" : "token-value"}`, {}, createElement("span", {}, formatValue(json)), name && createFilterButtons(name, json)));
}

export const focusList = () => document.querySelector("section > .view:not([hidden]) .list")?.focus();

export function hideDetails() {
  const hadFocus = pane.contains(document.activeElement);
  pane.hidden = true;
  if (hadFocus) focusList();
}

export function showDetails(row) {
  const body = row.getJSON("body");
  pane.hidden = false;
  setChildren(pane,
    createElement("div.details-heading", {},
      createElement(`h2.level-${row.level}`, { title: new Date(Number(row.time / MILLISECOND)).toString() }, formatFullTime(row.time)),
      createElement("button.plain", { "aria-label": "Close details", onclick: hideDetails }, "×")),
    createActions(row),
    body && createElement("pre", {}, formatValue(body)),
    Object.entries(SECTION_TITLES).map(([section, title]) => {
      const fields = row.fields.filter((field) => field.section === section && (section || !(field.key === "time" || (field.key === "body" && field.json === body))));
      // The fields that a query can use come first.
      fields.sort((a, b) => Boolean(b.name) - Boolean(a.name));
      return fields.length > 0 && [
        createElement("h3", {}, title), createElement("dl", {}, fields.slice(0, MAX_FIELD_COUNT).map(createField)),
        createOmission(fields.length - MAX_FIELD_COUNT, "field"),
      ];
    }));
}
