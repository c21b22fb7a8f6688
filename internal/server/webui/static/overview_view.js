// Cluster health, the services with errors, throughput and the share of spans that is stored raw.
import { fetchStatus, fetchWindows } from "./api.js";
import { drawStackedBars } from "./chart.js";
import { createBadge, createCard, createElement, createLegendEntry, createStatistic, markClusterOnly } from "./dom.js";
import { createErrorServices } from "./error_services.js";
import { formatBytes, formatCount, formatDateTime, formatRounded, formatSeconds, formatShare, formatTime, formatWindowState } from "./format.js";
import { renderProblems, updateList } from "./problems.js";
import { createServiceGraph } from "./service_graph.js";
import { Table } from "./table.js";

const WINDOW_COUNT = 60;
// The range must exceed the time that a window needs to settle.
const MINIMUM_RANGE_SECONDS = 300;
// No request fails while a tab is hidden, suspended or asking for a token, so a status also expires by its age.
const MAX_STATUS_AGE_MILLISECONDS = 25_000;

/** @param {ClusterNode} node */
export function getNodeState(node) {
  if (!node.live) return "down";
  if (node.draining) return "draining";
  if (!node.roles.includes("collector")) return "live";
  return node.accepting ? "accepting" : "refusing";
}

/** @param {ClusterNode} node */
const isHealthy = (node) => ["live", "accepting"].includes(getNodeState(node)) && !node.disk;

/** @param {ClusterWindow[]} windows @param {(audit: ClusterWindow["audit"]) => number} getCount */
const sumAudits = (windows, getCount) => windows.reduce((total, { audit }) => total + getCount(audit), 0);

/** @param {ClusterNode} node */
function renderDisk(node) {
  if (!node.live) return "–";
  const badge = node.disk ? [createBadge(node.disk), " "] : [];
  return createElement("span", {}, badge, formatBytes(node.disk_free_bytes ?? 0));
}

/** @param {ClusterStatus} status */
function createHealthStatistics({ teams, nodes, problems, redundant, storage, cluster_time, copies_verified_at }) {
  if (teams) return [createStatistic("Teams", teams.join(", "), "this token reads their traces, rules and results")];
  const isDegraded = !redundant || problems.length > 0 || nodes.some((node) => getNodeState(node) === "refusing");
  const notes = [`${nodes.filter((node) => node.live).length} of ${nodes.length} nodes live`];
  notes.push(redundant ? "redundant" : "not redundant");
  if (copies_verified_at) notes.push(`copies verified within ${formatSeconds(cluster_time - copies_verified_at)}`);
  const cluster = createStatistic("Cluster", createBadge(isDegraded ? "degraded" : "healthy"), notes.join(", "));
  if (!storage) return [cluster, createStatistic("Storage", "–", "a worker has not reported its disk")];
  const forecast = `the retention needs ${formatBytes(storage.required_bytes)}`;
  const note = `of ${formatBytes(storage.capacity_bytes)}; ${forecast}`;
  const badge = storage.required_bytes > storage.capacity_bytes ? [" ", createBadge("too small")] : [];
  return [cluster, createStatistic("Storage", createElement("span", {}, formatBytes(storage.stored_bytes), badge), note)];
}

/** @param {ClusterStatus} status */
const createSealingStatistic = (status) =>
  createStatistic("Sealed before", `${formatTime(status.sealed_before)} UTC`, `${formatSeconds(status.cluster_time - status.sealed_before)} ago; settled before ${formatTime(status.settled_before)}`);

/** @param {ClusterStatus} status @param {ClusterWindow[]} settledWindows */
function createStatistics(status, settledWindows) {
  const newest = settledWindows.at(-1);
  const releasedCount = sumAudits(settledWindows, (audit) => audit.folded + audit.raw); // The others are in the hold.
  const age = newest && formatSeconds(status.cluster_time - newest.window_start - status.window_seconds);
  const note = newest ? `in the newest settled window, which ended ${age} ago` : "no recent window is settled";
  return [
    createStatistic("Throughput", newest ? `${formatRounded(newest.audit.unique / status.window_seconds)} spans/s` : "–", note),
    createStatistic("Stored raw", formatShare(sumAudits(settledWindows, (audit) => audit.raw), releasedCount), `of ${formatCount(releasedCount)} spans in settled windows`),
    createSealingStatistic(status),
  ];
}

/** @param {ClusterWindow[]} windows @param {ClusterWindow[]} settledWindows @param {number} windowSeconds */
function createThroughputChart(windows, settledWindows, windowSeconds) {
  const reasons = [...new Set(windows.flatMap(({ audit }) => Object.keys(audit.raw_by_reason)))].sort();
  /** @type {{label: string, colorClass: string, getCount: (audit: ClusterWindow["audit"]) => number}[]} */
  const outcomes = [{ label: "folded", colorClass: "color-0", getCount: (audit) => audit.folded }];
  for (const reason of reasons) outcomes.push({ label: `raw: ${reason}`, colorClass: `reason-${reason}`, getCount: (audit) => audit.raw_by_reason[reason] ?? 0 });
  const bars = windows.map((row) => ({
    time: row.window_start,
    isPartial: row.state === "partial",
    isLowerBound: !row.settled,
    tooltip: [
      `${formatDateTime(row.window_start)} (${formatWindowState(row)})`,
      ...(row.settled ? [] : ["The total is unknown. Processed so far:"]),
      ...outcomes.map(({ label, getCount }) => `${label} ${formatCount(getCount(row.audit))}`),
    ].join("\n"),
    segments: [
      ...outcomes.map(({ colorClass, getCount }) => ({ colorClass, value: getCount(row.audit) / windowSeconds })),
      { colorClass: "color-other", value: Math.max(row.audit.unique - row.audit.folded - row.audit.raw, 0) / windowSeconds },
    ],
  }));
  const releasedCount = sumAudits(settledWindows, (audit) => audit.folded + audit.raw); // The others are in the hold.
  const legend = outcomes.map(({ label, colorClass, getCount }) => createLegendEntry(colorClass, `${label} ${formatShare(sumAudits(settledWindows, getCount), releasedCount)}`));
  const note = "Translucent bars are partial windows. Dashed ones are not settled, so their total is unknown.";
  return [
    drawStackedBars(bars, windowSeconds),
    createElement("div", { class: "legend" }, legend, createLegendEntry("color-other", "not processed yet"), createElement("span", { class: "muted" }, note)),
  ];
}

/** @returns {View} */
export function createOverviewView() {
  const problems = createElement("ul", { class: "notice bad" });
  const warnings = createElement("ul", { class: "notice" });
  const serviceCards = [createErrorServices(), createServiceGraph()];
  const health = createElement("div");
  const statistics = createElement("div");
  /** @type {ClusterNode[]} */
  let nodeRows = [];
  // The time at which the displayed status was received, or 0 if it is out of date.
  let statusTime = 0;
  let expiryTimer = 0;
  /** @param {ClusterNode} node */
  const getCurrentState = (node) => (statusTime ? getNodeState(node) : "unknown");
  const chart = createElement("div");
  let coordinator = "";
  /** @type {Table<ClusterNode>} */
  const nodes = new Table([
    { title: "Node", getValue: (node) => node.id },
    { title: "State", getValue: getCurrentState, renderCell: (node) => createBadge(getCurrentState(node)) },
    { title: "Roles", getValue: (node) => node.roles.join(", ") + (node.id === coordinator ? " (coordinator)" : "") },
    { title: "Address", getValue: (node) => node.address },
    { title: "Zone", getValue: (node) => node.zone },
    { title: "Backlog", getValue: (node) => node.backlog_bytes, formatNumber: formatBytes },
    { title: "Disk free", getValue: (node) => node.disk_free_bytes, formatNumber: formatBytes, renderCell: renderDisk },
  ]);
  /** @type {Table<[string, number]>} */
  const rejections = new Table([
    { title: "Service", getValue: ([service]) => service },
    { title: "Spans", getValue: ([, count]) => count, formatNumber: formatCount },
  ]);
  const rejectionCard = createCard("Spans rejected for their end time", rejections.element);
  rejectionCard.hidden = true;
  const showUnknownHealth = () => {
    statusTime = 0;
    const note = "no current status from the server, which may be down or lack a majority of the meta nodes";
    health.replaceChildren(createStatistic("Cluster", createBadge("unknown"), note));
    nodes.setRows(nodeRows);
    // These make statements about the present.
    for (const card of serviceCards) card.showUnknown("");
    problems.replaceChildren();
    warnings.replaceChildren();
    statistics.replaceChildren();
  };
  // It polls the wall clock, because a timer does not count the time for which the computer is suspended.
  const expireStatus = () => {
    clearTimeout(expiryTimer);
    if (Date.now() - statusTime > MAX_STATUS_AGE_MILLISECONDS) showUnknownHealth();
    else expiryTimer = setTimeout(expireStatus, 250);
  };
  let isLoadingCards = false;
  /** The cards show their own errors, and a slow one delays neither the health nor the chart. @param {AbortSignal} signal @param {ClusterStatus} status */
  const loadServiceCards = async (signal, status) => {
    if (isLoadingCards) return;
    isLoadingCards = true;
    await Promise.all(serviceCards.map((card) => card.loadData(signal, status))).finally(() => (isLoadingCards = false));
  };
  return {
    element: createElement("div", {}, createElement("h1", {}, "Overview"), problems, warnings,
      createElement("div", { class: "statistics" }, health, statistics),
      createElement("div", { class: "service-cards" }, serviceCards.map((card) => card.element)),
      markClusterOnly(createCard("Spans per second", chart)), markClusterOnly(createCard("Nodes", nodes.element)), rejectionCard),
    async loadHealth(signal) {
      const status = await fetchStatus(signal).catch((error) => {
        showUnknownHealth();
        throw error;
      });
      statusTime = Date.now();
      coordinator = status.coordinator;
      health.replaceChildren(...createHealthStatistics(status));
      updateList(problems, renderProblems(status.problems, status.consequences));
      updateList(warnings, renderProblems(status.warnings ?? []));
      nodeRows = status.nodes.toSorted((left, right) => Number(isHealthy(left)) - Number(isHealthy(right)));
      nodes.setRows(nodeRows);
      rejections.setRows(Object.entries(status.rejected_spans_by_service ?? {}).sort((left, right) => right[1] - left[1]));
      rejectionCard.hidden = !status.rejected_spans_by_service;
      expireStatus();
      void loadServiceCards(signal, status);
      return true;
    },
    async loadData(signal) {
      const status = await fetchStatus(signal);
      if (status.teams) {
        statistics.replaceChildren(createSealingStatistic(status));
        return true;
      }
      const start = status.cluster_time - Math.max(WINDOW_COUNT * status.window_seconds, MINIMUM_RANGE_SECONDS);
      const allWindows = await fetchWindows(signal, start).catch((error) => {
        statistics.replaceChildren();
        throw error;
      });
      const windows = allWindows.filter((row) => row.window_start <= status.cluster_time);
      const settledWindows = windows.filter((row) => row.settled);
      statistics.replaceChildren(...createStatistics(status, settledWindows));
      chart.replaceChildren(...(windows.length > 0 ? createThroughputChart(windows, settledWindows, status.window_seconds) : []));
      return true;
    },
  };
}
