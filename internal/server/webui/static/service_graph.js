// The service graph, from the rules of examples/tempo.yaml.
import { fetchNewestRuleSet, fetchResults } from "./api.js";
import { createBadge, createCard, createElement, createSVGElement } from "./dom.js";
import { formatCount, formatRounded, formatShare, formatTime, formatWindowState } from "./format.js";
import { Table } from "./table.js";
import { formatServiceSearch } from "./traceql.js";

const [REQUEST_RULE, FAILURE_RULE] = ["traces_service_graph_request", "traces_service_graph_request_failed"];
const MAX_ROW_COUNT = 1000;
const MAX_DRAWN_EDGE_COUNT = 30;
// A wider graph scrolls.
const MIN_SCALE = 0.75;
const NODE = { width: 140, height: 28, columnWidth: 190, gap: 50, rowHeight: 44, maxLabelLength: 17 };

/**
 * @typedef {object} Edge
 * @property {string} client
 * @property {string} server
 * @property {boolean} isDatabase The server has no spans of its own.
 * @property {number} [requestCount] A count is undefined if it is unknown.
 * @property {number} [failureCount]
 */

/** Returns the rows of one window and version. @param {AbortSignal} signal @param {Rule | undefined} rule @param {number} start */
async function fetchWindow(signal, rule, start) {
  if (!rule || rule.suspension) return { rows: [], warnings: [], isComplete: false };
  const { rows, warnings } = await fetchResults(signal, { rule: rule.name, start: String(start), end: String(start + 1), top: String(MAX_ROW_COUNT) });
  const version = rows.some((row) => row.rule_version === rule.version) ? rule.version : rows[0]?.rule_version;
  const selected = rows.filter((row) => row.rule_version === version && row.window_start === start);
  return { rows: selected, warnings, isComplete: rows.length < MAX_ROW_COUNT };
}

/** Returns the failing edges first, and then the busiest. @param {RuleResult[]} requests @param {RuleResult[]} failures @param {boolean} hasAllFailures */
function buildEdges(requests, failures, hasAllFailures) {
  /** @type {Map<string, Edge>} */
  const edges = new Map();
  for (const [rows, field] of /** @type {const} */ ([[requests, "requestCount"], [failures, "failureCount"]])) {
    for (const { group: { client = "", server = "", connection_type: type }, count } of rows) {
      const key = JSON.stringify([client, server]);
      const edge = edges.get(key) ?? { client, server, isDatabase: type === "database", failureCount: hasAllFailures ? 0 : undefined };
      edge[field] = (edge[field] ?? 0) + count;
      edges.set(key, edge);
    }
  }
  return [...edges.values()].sort((left, right) =>
    (right.failureCount ?? 0) - (left.failureCount ?? 0) || (right.requestCount ?? 0) - (left.requestCount ?? 0));
}

/** Returns the columns of services. Each follows its callers, except in a cycle. @param {Edge[]} edges */
function arrangeColumns(edges) {
  const remaining = new Set(edges.flatMap((edge) => [edge.client, edge.server]));
  const columns = [];
  while (remaining.size > 0) {
    const uncalled = [...remaining].filter((name) => !edges.some(({ client, server }) => server === name && client !== name && remaining.has(client)));
    const column = uncalled.length > 0 ? uncalled : [...remaining].slice(0, 1);
    for (const name of column) remaining.delete(name);
    columns.push(column);
  }
  return columns;
}

/** @param {Edge} edge */
const formatEdgeSearch = ({ client, server, isDatabase, failureCount }) => formatServiceSearch(isDatabase ? client : server, Boolean(failureCount));

/**
 * An edge that does not end in the next column runs between two rows, so that it passes behind no service.
 * @param {{x: number, y: number}} from @param {{x: number, y: number}} to
 */
function formatEdgePath(from, to) {
  const [startX, bend, gapY] = [from.x + NODE.width, NODE.gap / 2, to.y + NODE.rowHeight / 2];
  const curves = to.x - from.x === NODE.columnWidth
    ? `C${startX + bend} ${from.y} ${to.x - bend} ${to.y}`
    : `C${startX + bend} ${from.y} ${startX + bend} ${gapY} ${to.x > from.x ? startX + NODE.gap : startX} ${gapY}`
      + `H${to.x > from.x ? to.x - NODE.gap : to.x}C${to.x - bend} ${gapY} ${to.x - bend} ${to.y}`;
  return `M${startX} ${from.y}${curves} ${to.x} ${to.y}l-6 -4m6 4l-6 4`;
}

/** @param {Edge[]} edges */
function drawGraph(edges) {
  const columns = arrangeColumns(edges);
  const positions = Object.fromEntries(columns.flatMap((column, columnIndex) => column.map((name, index) =>
    [name, { x: NODE.gap / 2 + columnIndex * NODE.columnWidth, y: (index + 0.5) * NODE.rowHeight }])));
  const paths = edges.toReversed().map(({ client, server, requestCount, failureCount }) => {
    const title = `${client} → ${server}: ${requestCount ?? "unknown"} calls, ${failureCount ?? "unknown"} failed`;
    return createSVGElement("path", { class: failureCount ? "edge bad" : "edge", d: formatEdgePath(positions[client], positions[server]) }, createSVGElement("title", {}, title));
  });
  const nodes = Object.entries(positions).map(([name, { x, y }]) => {
    const incoming = edges.find((edge) => edge.server === name); // It has the most failures.
    const label = name.length > NODE.maxLabelLength ? `${name.slice(0, NODE.maxLabelLength - 1)}…` : name;
    const href = incoming ? formatEdgeSearch(incoming) : formatServiceSearch(name, false);
    const attributes = { class: incoming?.failureCount ? "node bad" : "node", ...(name === "user" && !incoming ? {} : { href }) };
    return createSVGElement("a", attributes, createSVGElement("title", {}, name),
      createSVGElement("rect", { x, y: y - NODE.height / 2, width: NODE.width, height: NODE.height, rx: 6 }),
      createSVGElement("text", { x: x + NODE.width / 2, y: y + 4, "text-anchor": "middle" }, label));
  });
  const [width, height] = [columns.length * NODE.columnWidth, Math.max(...columns.map((column) => column.length)) * NODE.rowHeight + 2];
  const svg = createSVGElement("svg", { viewBox: `0 0 ${width} ${height}` }, paths, nodes);
  svg.style.width = `clamp(${MIN_SCALE * width}px, 100%, ${width}px)`;
  return svg;
}

/** The card is hidden while the newest rule set lacks the rules. */
export function createServiceGraph() {
  let [intervalSeconds, shownStart] = [1, 0];
  /** @type {RuleSet | undefined} */
  let ruleSet;
  /** @type {Table<Edge>} */
  const table = new Table([
    { title: "Call", getValue: (edge) => `${edge.client} → ${edge.server}`, renderCell: (edge) => createElement("a", { href: formatEdgeSearch(edge) }, `${edge.client} → ${edge.server}`) },
    { title: "Calls/s", getValue: (edge) => edge.requestCount, formatNumber: (count) => formatRounded(count / intervalSeconds) },
    { title: "Failed", getValue: (edge) => edge.failureCount, formatNumber: formatCount },
    { title: "Failed share", getValue: ({ requestCount, failureCount }) => (requestCount && failureCount !== undefined ? failureCount / requestCount : undefined), formatNumber: (share) => formatShare(share, 1) },
  ], 5);
  const summary = createElement("p", { class: "muted" });
  const notice = createElement("ul", { class: "notice" });
  const graph = createElement("div", { class: "graph" });
  const content = createElement("div", {}, notice, graph, table.element);
  const element = createCard("Service graph", summary, content);
  element.hidden = true;
  /** @param {string} reason */
  const showUnknown = (reason) => {
    summary.replaceChildren(createBadge("unknown"), " ", reason);
    [content.hidden, shownStart] = [true, 0];
  };
  /** @param {AbortSignal} signal @param {ClusterStatus} status */
  const showNewestWindow = async (signal, status) => {
    ruleSet = await fetchNewestRuleSet(signal, ruleSet);
    const [requestRule, failureRule] = [REQUEST_RULE, FAILURE_RULE].map((name) => ruleSet?.rules?.find((rule) => rule.name === name));
    element.hidden = !requestRule;
    if (!requestRule) return;
    if (requestRule.suspension) return showUnknown(`The rule ${REQUEST_RULE} is suspended.`);
    intervalSeconds = requestRule.interval_seconds;
    const start = status.join_settled_before - (status.join_settled_before % intervalSeconds) - intervalSeconds;
    if (start === shownStart) return;
    const [requests, failures] = await Promise.all([requestRule, failureRule?.interval_seconds === intervalSeconds ? failureRule : undefined]
      .map((rule) => fetchWindow(signal, rule, start)));
    const edges = buildEdges(requests.rows, failures.rows, failures.isComplete);
    const notes = [...requests.warnings, ...failures.warnings].map(({ text }) => text).concat(requests.rows[0]?.warnings ?? []);
    if (!requests.isComplete) notes.push(`Only the ${formatCount(MAX_ROW_COUNT)} busiest calls have a rate.`);
    if (!failures.isComplete) notes.push(`Failures may be missing, because ${FAILURE_RULE} is absent, suspended, too large or has another interval.`);
    notice.replaceChildren(...[...new Set(notes)].map((text) => createElement("li", {}, text)));
    const state = requests.rows.slice(0, 1).flatMap((row) => [createBadge(formatWindowState(row)), " "]);
    const drawn = edges.length > MAX_DRAWN_EDGE_COUNT ? ` The graph has ${MAX_DRAWN_EDGE_COUNT} of ${formatCount(edges.length)} edges: the failing, then the busiest.` : "";
    summary.replaceChildren(...state, `${edges.length > 0 ? "Calls" : "No calls were recorded"} from ${formatTime(start)} to ${formatTime(start + intervalSeconds)} UTC.${drawn}`);
    graph.replaceChildren(edges.length > 0 ? drawGraph(edges.slice(0, MAX_DRAWN_EDGE_COUNT)) : "");
    table.element.hidden = edges.length === 0;
    table.setRows(edges);
    [content.hidden, shownStart] = [false, notes.length > 0 ? 0 : start];
  };
  return {
    element,
    showUnknown,
    /** @type {(signal: AbortSignal, status: ClusterStatus) => Promise<void>} */
    loadData: (signal, status) => showNewestWindow(signal, status).catch((error) => showUnknown(error.message)),
  };
}
