// The texts of TraceQL queries and trace IDs.
import { formatRoute } from "./dom.js";

/** Returns the trace ID of a W3C traceparent, also with its header's name or quotes, or else undefined. @param {string} text */
export function parseTraceparent(text) {
  return /^\W*(?:traceparent\W+)?[\da-f]{2}-([\da-f]{32})-[\da-f]{16}-[\da-f]{2}\b/i.exec(text)?.[1].toLowerCase();
}

/** Quotes a key that is no identifier. @param {string} scope @param {string} key */
export function formatField(scope, key) {
  if (scope === "intrinsic") return key;
  return `${scope}.${/^[a-z_][\w.]*$/i.test(key) ? key : JSON.stringify(key)}`;
}

/**
 * Returns the route of a search for a service's spans.
 * @param {string | undefined} service Undefined or empty selects the spans without one. @param {boolean} needsError
 */
export function formatServiceSearch(service, needsError) {
  const field = "resource.service.name";
  const condition = service ? `${field} = ${JSON.stringify(service)}` : `(${field} = nil || ${field} = "")`;
  return formatRoute("search", { q: `{ ${condition}${needsError ? " && status = error" : ""} }` });
}
