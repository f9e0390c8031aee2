// Buttons that narrow the search to a field's value, within the same snapshot.

import { createElement } from "./dom.js";
import { addPredicate } from "./query-text.js";
import { getOperand } from "./row.js";
import { changeSearch, readState } from "./state.js";

function createButton(symbol, predicate) {
  const label = `Add ${predicate.slice(0, 200)}`;
  const onclick = () => changeSearch({ query: addPredicate(readState().query, predicate) });
  return createElement("button.plain", { title: label, "aria-label": label, onclick }, symbol);
}

/** json is the value, or undefined for the absence of the field. A map or an array can be tested only for presence. */
export function createFilterButtons(name, json) {
  const operand = json && getOperand(json);
  const predicates = operand ? [`${name}=${operand}`, `${name}!=${operand}`] : [`${name}:*`, `NOT ${name}:*`];
  if (!json) predicates.reverse();
  return createElement("span.filter-buttons", {}, createButton("+", predicates[0]), createButton("−", predicates[1]));
}
