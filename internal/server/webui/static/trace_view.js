// One trace: its status and its waterfall.
import { fetchTrace } from "./api.js";
import { createBadge, createElement } from "./dom.js";
import { formatCount, formatDateTime } from "./format.js";
import { buildSpanRows } from "./span_tree.js";
import { parseTraceparent } from "./traceql.js";
import { getViewState } from "./view_state.js";
import { Waterfall } from "./waterfall.js";

/** @type {Record<string, string>} */
const EXPLANATIONS = {
  pending: "Spans are still in the hold. This page refreshes until they are decided.",
  late_error: "Spans were folded before the error span arrived.",
  late_keep: "Spans were folded before a span matched a keep rule.",
  not_kept: "Only single spans were kept; the others were folded.",
  root_missing: "Every stored span has a parent ID.",
  old_root: "The root began so long before the trace was first seen that folded spans may have been forgotten.",
  folded_earlier: "The trace was not kept when it had spans more than --trace-memory earlier.",
  unverified: "The cluster cannot check whether spans were folded or lost.",
  expired: "Retention has deleted spans.",
  data_loss: "An operator forced the close of a stream that had no copy left.",
  backup_gap: "Spans may have been acknowledged too late for a restored backup.",
};

// A status 404 with another message, such as a proxy's, says nothing about the trace.
const NOT_STORED_PREFIX = /^trace \w+ is not stored: /;
const NOT_STORED_NOTE = "This is normal for a healthy trace. Spanfold stores every trace with an error, and a sample of the others. "
  + "The spans of the rest are folded: they count in every rule, but cannot be opened.";

/** @param {URLSearchParams} parameters @returns {View} */
export function createTraceView(parameters) {
  const idText = parameters.get("id") ?? "";
  const id = parseTraceparent(idText) ?? idText;
  const summary = createElement("p", { class: "trace-summary" });
  const reasons = createElement("ul", { class: "notice" });
  const container = createElement("div", { class: "columns" });
  let shownSpanCount = 0;
  return {
    element: createElement("div", {}, createElement("h1", {}, `Trace ${id}`), summary, reasons, container),
    async loadData(signal) {
      const trace = await fetchTrace(signal, id).catch((error) => {
        if (error.cause !== 404 || !NOT_STORED_PREFIX.test(error.serverMessage)) throw error;
        summary.replaceChildren(createBadge("not stored"), " ", error.serverMessage.replace(NOT_STORED_PREFIX, ""));
        reasons.replaceChildren();
        container.replaceChildren(createElement("p", { class: "card" }, NOT_STORED_NOTE));
        shownSpanCount = 0;
      });
      if (!trace) return true; // A span that keeps the trace may still arrive.
      const rows = buildSpanRows(trace.trace.resourceSpans);
      const pendingCount = trace.pending_span_count ?? 0;
      const pendingText = pendingCount > 0 ? `${formatCount(pendingCount)} pending, ` : "";
      const isPending = trace.status === "pending";
      const foldedCount = trace.reasons.includes("folded_earlier") ? "an unknown number" : formatCount(trace.folded_span_count);
      const verifiedSince = trace.verified_since ? ` · verified since ${formatDateTime(trace.verified_since)} UTC` : "";
      summary.replaceChildren(createBadge(trace.status),
        ` as of ${formatDateTime(trace.as_of)} UTC · keep reason: ${trace.keep_reason || "none"} · spans: ${pendingText}${formatCount(rows.length - pendingCount)} stored, ${foldedCount} folded${verifiedSince}`);
      reasons.replaceChildren(...(isPending ? ["pending"] : trace.reasons).map((reason) => createElement("li", {}, `${reason}: ${EXPLANATIONS[reason] ?? ""}`)));
      if (rows.length === 0) container.replaceChildren();
      else if (rows.length !== shownSpanCount) new Waterfall(container, rows, getViewState("span") ?? { id: parameters.get("span") });
      shownSpanCount = rows.length;
      return isPending;
    },
  };
}
