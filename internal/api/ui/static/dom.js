// DOM construction. Strings become text nodes; no module parses HTML.

const SVG_TAGS = new Set(["svg", "path", "line"]);

export const getElement = (id) => document.getElementById(id);

const flattenChildren = (children) => children.flat(Infinity).filter((child) => child || child === 0);

// The ID of the focused element that setChildren last removed.
let lostFocusID;

/**
 * Creates an element. selector is a tag and classes, as in "div.row.selected". In attributes, a function is an event
 * handler, style is an object of CSS properties, and undefined is skipped. Children that are false or absent are skipped.
 */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(element.style, value);
    else if (typeof value === "function") element[name] = value;
    else if (value !== undefined) element.setAttribute(name, value);
  }
  element.append(...flattenChildren(children));
  return element;
}

/** Replaces the children of element. If that removes the focused element, the next one with its ID gets the focus. */
export function setChildren(element, ...children) {
  const focused = document.activeElement;
  element.replaceChildren(...flattenChildren(children));
  if (focused !== document.body) lostFocusID = focused.isConnected ? undefined : focused.id;
  if (lostFocusID) getElement(lostFocusID)?.focus();
}

/** Creates a drop-down list whose options are their own labels. */
export function createSelect(id, label, options, selected, onChange) {
  const select = createElement("select", { id, onchange: () => onChange(select.value) },
    [...new Set([selected, ...options])].map((option) => createElement("option", { value: option }, option)));
  return createElement("label", {}, label, select);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, rows.map((cells) => createRow("td", cells))));
}

/** Copies text and shows it. Plain HTTP to another host has no clipboard API, so the text is also selected. */
export async function copyText(text, description) {
  const popover = getElement("clipboard");
  const [message, field] = popover.children;
  const isCopied = await navigator.clipboard?.writeText(text).then(() => true, () => false);
  message.textContent = `${isCopied ? "Copied." : "Press Ctrl+C to copy."} ${description}`;
  field.value = text;
  popover.showPopover();
  field.focus();
  field.select();
}
