// The page's state, which is all in the URL's fragment. docs/ui.md lists its keys.

import { formatTime } from "./time.js";

const SEARCH_KEYS = ["query", "groups", "order", "since", "start", "end", "at", "snapshot"];
/** The views that are opened from one row. */
export const ROW_VIEWS = ["trace", "context"];

export const readState = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** Returns the keys that select the rows, without those of the view. */
const pickSearchKeys = (state) => Object.fromEntries(SEARCH_KEYS.map((key) => [key, state[key]]));

export function formatLink(state) {
  const entries = Object.entries(state).filter(([, value]) => value);
  return `#${new URLSearchParams(entries.map(([key, value]) => [key, typeof value === "bigint" ? `${formatTime(value).replace(" ", "T")}Z` : value]))}`;
}

/** Returns the link to another view of the current search. */
export const formatViewLink = (view) => formatLink({ ...pickSearchKeys(readState()), ...view });

/** Changes keys of the state, as a new history entry. */
export function navigate(changes) {
  location.hash = formatLink({ ...readState(), ...changes });
}

/** Changes keys of the current history entry, and renders nothing. */
export function amendState(changes) {
  history.replaceState(null, "", formatLink({ ...readState(), ...changes }));
}

/** Changes keys of the search. A trace or a context does not show their effect, so it gives way to the rows. */
export function changeSearch(changes) {
  const state = readState();
  location.hash = formatLink({ ...(ROW_VIEWS.includes(state.view) ? pickSearchKeys(state) : state), ...changes });
}

export const zoomTo = ({ start, end }) => changeSearch({ since: undefined, start, end });
