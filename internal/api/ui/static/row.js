// A row of a page, and the spelling of its fields and values in the query language.

import { decodeText, splitMembers } from "./json.js";
import { parseTime } from "./time.js";

export const BUILTIN_FIELDS = ["signal", "severity", "body", "name", "value", "duration_ns", "trace_id", "span_id", "node"];
export const LEVELS = ["error", "warn", "info", "debug", "other"];
const UNQUERYABLE_KEYS = ["time", "group", "sequence", "index"];
const LEVEL_PATTERNS = [["error", /^(err|fatal|crit|panic|emerg|alert)/i], ["warn", /^warn/i], ["debug", /^(debug|trace)/i]];
const OTLP_STATUS_ERROR = 2;

/** Maps a severity text to one of LEVELS. */
export function getLevel(severity) {
  return severity ? (LEVEL_PATTERNS.find(([, pattern]) => pattern.test(severity))?.[0] ?? "info") : "other";
}

/** Returns text as a token of the query language, quoted only where needed. */
export function quoteText(text) {
  return /^[\w./-]{1,100}$/.test(text) && !/^(AND|OR|NOT)$/.test(text) ? text : JSON.stringify(text);
}

/** Returns the operand of "=" that matches a JSON value, or undefined for a map or an array, which have none. */
export const getOperand = (json) => ("{[".includes(json[0]) ? undefined : quoteText(decodeText(json)));

/** Returns the shortest spelling that selects a field in a query, or undefined if the field is not queryable. */
function getFieldName({ section, key }, attributeKeys) {
  if (!section) {
    if (BUILTIN_FIELDS.includes(key)) return key;
    return UNQUERYABLE_KEYS.includes(key) || quoteText(key) !== key ? undefined : `.${key}`;
  }
  const isAmbiguous = BUILTIN_FIELDS.includes(key) || UNQUERYABLE_KEYS.includes(key) || /^($|\.|(attributes|resource)(_label)?\.)/.test(key)
    || (section === "resource" && attributeKeys.has(key));
  return (isAmbiguous ? `${section}.` : "") + quoteText(key);
}

export class Row {
  constructor(json) {
    this.json = json;
    /** Every field as {section, key, json, name}, in the stored order. section is "attributes", "resource" or "". */
    this.fields = splitMembers(json).flatMap(([key, value]) => (key === "attributes" || key === "resource"
      ? splitMembers(value).map((member) => ({ section: key, key: member[0], json: member[1] }))
      : { section: "", key, json: value }));
    const attributeKeys = new Set(this.fields.filter((field) => field.section === "attributes").map((field) => field.key));
    for (const field of this.fields) field.name = getFieldName(field, attributeKeys);
  }

  getJSON(key, section = "") {
    return this.fields.find((field) => field.key === key && field.section === section)?.json;
  }

  /** Returns the first value of the field that name selects in a query. */
  getFieldJSON(name) {
    const findField = (section) => this.fields.find((field) => field.section === section
      && (field.name === name || `${section}.${quoteText(field.key)}` === name));
    return (findField("") ?? findField("attributes") ?? findField("resource"))?.json;
  }

  getText(key, section) {
    return decodeText(this.getJSON(key, section));
  }

  /** With time, key identifies the row. */
  get key() {
    return ["node", "sequence", "index"].map((key) => this.getText(key)).join(".");
  }

  get time() {
    return parseTime(this.getText("time"));
  }

  get duration() {
    return BigInt(this.getText("duration_ns") ?? 0);
  }

  get service() {
    return this.getText("service.name", "resource") ?? "";
  }

  get isSpan() {
    return this.getText("signal") === "span";
  }

  get level() {
    const hasFailed = this.isSpan && JSON.parse(this.getJSON("status") ?? "null")?.code === OTLP_STATUS_ERROR;
    return hasFailed ? "error" : getLevel(this.getText("severity"));
  }
}
