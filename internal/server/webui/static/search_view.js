// A TraceQL search of the stored traces.
import { fetchSearch } from "./api.js";
import { createBadge, createCard, createElement, createParameterLinks, formatRoute, openRoute } from "./dom.js";
import { formatCount, formatDateTime, formatDuration } from "./format.js";
import { Suggestions } from "./suggestions.js";
import { Table } from "./table.js";
import { parseTraceparent } from "./traceql.js";
import { getViewState, setViewState } from "./view_state.js";

const RANGES = [["900", "15 min"], ["3600", "1 h"], ["21600", "6 h"], ["86400", "24 h"], ["604800", "7 d"]];
const TRACE_LIMIT = 50;
const EXAMPLES = [
  ["errors", "{ status = error }"],
  ["where errors began", "{ status = error } !< { status = error } | select(resource.service.name, statusMessage)"],
  ["slow traces", "{ trace:duration > 2s }"],
];

const STRING_PATTERN = /"(?:[^"\\]|\\.)*"|`[^`]*`/g;
const AGGREGATE_PATTERN = /^(?:count|sum|avg|min|max)\s*\(/;

/** Adds the braces to bare conditions, and a missing closing one. @param {string} text */
function completeQuery(text) {
  const syntax = text.replace(STRING_PATTERN, "");
  if (!syntax.includes("{")) return AGGREGATE_PATTERN.test(syntax) ? text : `{ ${text} }`;
  return syntax.lastIndexOf("}") > syntax.lastIndexOf("{") ? text : `${text} }`;
}

/** @param {SearchTrace} trace */
function renderMatches({ traceID, spanSets }) {
  const spans = spanSets.flatMap((set) => set.spans ?? []).slice(0, 3);
  const otherCount = spanSets.reduce((total, set) => total + set.matched, 0) - spans.length;
  const lines = spans.map(({ spanID, name, attributes = [] }) => createElement("div", {},
    createElement("a", { href: formatRoute("trace", { id: traceID, span: spanID }) }, name || spanID), " ",
    createElement("span", { class: "muted" }, attributes.map(({ key, value }) => `${key}=${Object.values(value)[0]}`).join(" "))));
  return createElement("div", {}, lines, createElement("div", { class: "muted" }, otherCount > 0 ? `and ${formatCount(otherCount)} more` : ""));
}

/** @param {SearchTrace} trace */
const formatRoot = (trace) => `${trace.rootServiceName} ${trace.rootTraceName}`;

/** @param {URLSearchParams} parameters @param {AbortSignal} routeSignal @returns {View} */
export function createSearchView(parameters, routeSignal) {
  const query = parameters.get("q");
  const range = parameters.get("range") ?? "3600";
  // Back repeats the search that was shown, although newer traces have arrived.
  const end = Number(parameters.get("end") ?? getViewState("end") ?? Math.ceil(Date.now() / 1000));
  const timeRange = { start: String(Math.max(end - Number(range), 1)), end: String(end) };
  const input = createElement("textarea", {
    name: "q", class: "code", rows: 2, spellcheck: "false", autocapitalize: "off", "aria-label": "TraceQL query",
    placeholder: "TraceQL, a trace ID or a traceparent",
  }, query ?? "");
  const form = createElement("form", { class: "search-form" }, input, createElement("button", {}, "Search"));
  const formatSearch = (changes = {}) => formatRoute("search", { ...Object.fromEntries(parameters), q: completeQuery(input.value.trim()), ...changes });
  form.onsubmit = (event) => {
    event.preventDefault();
    const text = input.value.trim();
    const id = parseTraceparent(text) ?? /^[\da-f]{8,32}$/i.exec(text)?.[0];
    if (!id && !parameters.has("end") && completeQuery(text) === query) setViewState("end", undefined);
    openRoute(id ? formatRoute("trace", { id }) : formatSearch());
  };
  input.onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    form.requestSubmit();
  };
  const examples = EXAMPLES.map(([label, q]) => createElement("a", { href: formatRoute("search", { q, range }) }, label));
  const rangeLinks = createParameterLinks("search", parameters, "range", range, RANGES);
  rangeLinks.querySelectorAll("a").forEach((link, index) => {
    link.onclick = () => { // The input may differ from the submitted query.
      if (input.value.trim()) link.href = formatSearch({ range: RANGES[index][0] });
    };
  });
  const toolbar = createElement("div", { class: "toolbar" }, createElement("span", { class: "inputs muted" }, "Try:", examples), rangeLinks);
  /** @type {Table<SearchTrace>} */
  const table = new Table([
    { title: "Trace", getValue: formatRoot, renderCell: (trace) => createElement("a", { href: formatRoute("trace", { id: trace.traceID }) }, formatRoot(trace)) },
    { title: "Matching spans", getValue: (trace) => renderMatches(trace).textContent ?? "", renderCell: renderMatches },
    { title: "Start (UTC)", getValue: (trace) => formatDateTime(Number(trace.startTimeUnixNano) / 1e9) },
    { title: "Duration", getValue: (trace) => trace.durationMs, formatNumber: (value) => (value ? formatDuration(value * 1e6) : "< 1 ms") },
  ]);
  const summary = createElement("p", { class: "search-summary" });
  const warning = createElement("p", { class: "notice" });
  const results = createCard("Traces", summary, warning, table.element);
  results.hidden = true;
  const note = createElement("p", { class: "muted" },
    "A search finds stored traces: every one with an error, and a sample of the others. It finds a trace about 45 s after its end.");
  const suggestions = new Suggestions(input, timeRange, routeSignal);
  return {
    element: createElement("div", {}, createElement("h1", {}, "Search"),
      createElement("section", { class: "card" }, form, suggestions.element, toolbar, note), results),
    async loadData(signal) {
      if (query === null) return false;
      const response = await fetchSearch(signal, { ...timeRange, q: query, limit: String(TRACE_LIMIT) });
      const { traces, metrics } = response.document;
      const isPartial = metrics.completedJobs < metrics.totalJobs;
      const count = traces.length === TRACE_LIMIT ? `The newest ${TRACE_LIMIT} traces` : `${traces.length || "No"} stored trace${traces.length === 1 ? "" : "s"}`;
      summary.replaceChildren(...(isPartial ? [createBadge("partial"), " "] : []),
        `${count} from ${formatDateTime(Number(timeRange.start))} to ${formatDateTime(end)} UTC`);
      warning.textContent = response.warning;
      results.hidden = false;
      table.element.hidden = traces.length === 0;
      table.setRows(traces);
      if (traces.length > 0) setViewState("end", end);
      return false;
    },
    retriesFailedLoad: false,
  };
}
