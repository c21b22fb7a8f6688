// The services with recent errors. Every error span is stored, so an ad hoc metric counts them without a rule.
import { fetchTraceMetrics } from "./api.js";
import { createBadge, createCard, createElement } from "./dom.js";
import { formatCount, formatRounded, formatTime } from "./format.js";
import { Table } from "./table.js";
import { formatServiceSearch } from "./traceql.js";

const QUERY = "{ status = error } | count_over_time() by (resource.service.name)";
// The range ends with the hold and a flush, whose spans are not stored yet. About 2 minutes precede those.
const RANGE_SECONDS = 135;
// The next query waits in proportion to the bytes that the last one read, so a large cluster gets few.
const SCAN_BYTES_PER_SECOND = 1 << 20;
const MAX_REFRESH_DELAY_SECONDS = 120;
// After a failed query, and with a team's token, which gets no byte count, the delay is this multiple of its duration.
const BACKOFF_FACTOR = 10;

/**
 * The last query's outcome. It outlives the view, so returning to the overview causes no further scan.
 * @type {{start: number, end: number, expiryTime: number, result: MetricsResponse | Error} | undefined}
 */
let latest;

/** @param {AbortSignal} signal @param {number} start @param {number} end */
async function queryErrorCounts(signal, start, end) {
  const startTime = Date.now();
  if (latest && startTime < latest.expiryTime) return latest;
  const result = await fetchTraceMetrics(signal, { q: QUERY, start: String(start), end: String(end) })
    .then(({ document }) => document, (/** @type {Error} */ error) => error);
  const delaySeconds = result instanceof Error || result.metrics.inspectedBytes === "0"
    ? (BACKOFF_FACTOR * (Date.now() - startTime)) / 1000
    : Number(result.metrics.inspectedBytes) / SCAN_BYTES_PER_SECOND;
  const outcome = { start, end, result, expiryTime: Date.now() + 1000 * Math.min(delaySeconds, MAX_REFRESH_DELAY_SECONDS) };
  if (!signal.aborted) latest = outcome;
  return outcome;
}

/** @typedef {{service?: string, count: number, margin?: number, prefix: string}} ErrorRow */

/** @param {ErrorRow} row */
const renderCount = ({ count, margin, prefix }) => prefix + formatCount(Math.round(count)) + (margin ? ` ± ${formatRounded(margin)}` : "");

export function createErrorServices() {
  /** @type {Table<ErrorRow>} */
  const table = new Table([
    {
      title: "Service",
      getValue: (row) => row.service,
      renderCell: ({ service }) => createElement("a", { href: formatServiceSearch(service, true) }, service || "(no service)"),
    },
    { title: "Error spans", getValue: (row) => row.count, formatNumber: formatCount, renderCell: renderCount },
  ], 10);
  const summary = createElement("p", { class: "muted" }, "Loading…");
  const warning = createElement("p", { class: "notice" });
  table.element.hidden = true;
  /** @param {string} reason */
  const showUnknown = (reason) => {
    summary.replaceChildren(createBadge("unknown"), " ", reason);
    warning.textContent = "";
    table.element.hidden = true;
  };
  return {
    element: createCard("Services with errors", summary, warning, table.element),
    showUnknown,
    /** @param {AbortSignal} signal @param {ClusterStatus} status */
    async loadData(signal, { cluster_time: now, hold_seconds: holdSeconds }) {
      const { start, end, result } = await queryErrorCounts(signal, now - holdSeconds - RANGE_SECONDS, now);
      if (result instanceof Error) return showUnknown(result.message);
      const { series, accuracy, status, message } = result;
      const states = [...(status ? ["partial"] : []), ...(accuracy === "exact" ? [] : ["estimated"])];
      const rows = (series ?? []).filter(({ value }) => value).map(({ labels, value, margin }) => {
        const service = labels[0]?.missing ? undefined : labels[0]?.value.stringValue;
        return { service, count: value ?? 0, margin, prefix: states.length > 0 ? "≈ " : "" };
      });
      const period = `since ${formatTime(start)}, as stored at ${formatTime(end)} UTC. A span is stored about ${holdSeconds + 15} s after its end.`;
      summary.replaceChildren(...states.flatMap((state) => [createBadge(state), " "]), `${rows.length > 0 ? "Errors" : "No error was found"} ${period}`);
      warning.textContent = states.length > 0 ? (message ?? "") : "";
      table.element.hidden = rows.length === 0;
      table.setRows(rows.sort((left, right) => right.count - left.count));
    },
  };
}
