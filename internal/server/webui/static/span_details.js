// The fields, attributes, events and links of one span.
import { createElement, createTraceLink } from "./dom.js";
import { formatDuration, formatTimestamp } from "./format.js";

const SPAN_KINDS = ["unspecified", "internal", "server", "client", "producer", "consumer"];
const STATUS_CODES = ["unset", "ok", "error"];

/** An integer stays a decimal string, so all its 64 bits are shown. @param {AnyValue} value @returns {string} */
function formatValue(value = {}, isNested = false) {
  if (value.arrayValue) return `[${(value.arrayValue.values ?? []).map((element) => formatValue(element, true)).join(", ")}]`;
  if (value.kvlistValue) return `{${(value.kvlistValue.values ?? []).map((entry) => `${entry.key ?? ""}: ${formatValue(entry.value, true)}`).join(", ")}}`;
  if (isNested && value.stringValue !== undefined) return JSON.stringify(value.stringValue);
  return String(value.stringValue ?? value.intValue ?? value.doubleValue ?? value.boolValue ?? value.bytesValue ?? "null");
}

/**
 * Returns a heading and a list of the defined `fields` and the attributes, or nothing if there are none.
 * @param {string} title @param {Record<string, Node | string | undefined>} fields @param {Attributed} owner
 */
function createSection(title, fields, { attributes = [] } = {}) {
  const entries = Object.entries(fields).concat(attributes.map(({ key = "", value }) => /** @type {[string, string]} */ ([key, formatValue(value)])));
  const items = entries.flatMap(([key, value]) => (value === undefined ? [] : [createElement("dt", {}, key), createElement("dd", {}, value)]));
  return items.length > 0 ? [createElement("h3", {}, title), createElement("dl", {}, items)] : [];
}

/** @param {import("./span_tree.js").SpanRow} row */
export function createSpanDetails({ span, resource, scope, duration }) {
  return createElement("div", {},
    createSection(span.name ?? "(no name)", {
      "Span ID": span.spanId,
      "Parent ID": span.parentSpanId,
      Kind: SPAN_KINDS[span.kind ?? 0] ?? String(span.kind),
      Status: STATUS_CODES[span.status?.code ?? 0] ?? String(span.status?.code),
      Message: span.status?.message,
      "Start (UTC)": formatTimestamp(span.startTimeUnixNano),
      "End (UTC)": formatTimestamp(span.endTimeUnixNano),
      Duration: formatDuration(duration),
    }),
    createSection("Attributes", {}, span),
    (span.events ?? []).flatMap((event) => createSection(`Event: ${event.name ?? ""}`, { "Time (UTC)": formatTimestamp(event.timeUnixNano) }, event)),
    (span.links ?? []).flatMap((link) => createSection("Link", { Trace: link.traceId && createTraceLink(link.traceId), "Span ID": link.spanId }, link)),
    createSection("Resource", {}, resource),
    createSection("Scope", { Name: scope.name, Version: scope.version }, scope));
}
