// The completeness of an answer. Every view that shows rows or counts has one such badge.

import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

export const createBadge = (tone, label) => createElement(`span.badge.${tone}`, {}, label);

/** Describes an answer. pendingLabel is set while part of the range is unread, so that a gap can still appear. */
export function createStatus({ error, gaps = [], pendingLabel, onRetry }, ...details) {
  const gapText = gaps.length > 0 && `${formatCount(gaps.length, "gap")}: rows may be missing`;
  let badge = createBadge("good", "Complete");
  if (error) badge = createBadge("bad", error.code === "gone" ? "Gone" : "Failed");
  else if (gapText) badge = createBadge("warning", "Incomplete");
  else if (pendingLabel) badge = createBadge("pending", pendingLabel);
  return createElement("div.status", {}, badge,
    error && createElement("span.error-text", {}, error.message),
    error?.isRetryable && onRetry && createElement("button", { onclick: onRetry }, "Retry"),
    gapText && createElement("span.warning-text", { title: gaps.map((gap) => `group ${gap.group}, ${gap.source}: ${gap.cause}`).join("\n") }, gapText),
    gapText && pendingLabel && createElement("span", {}, pendingLabel),
    details.map((detail) => detail && createElement("span", {}, detail)));
}
