// What each team sends and costs.
import { fetchUsage } from "./api.js";
import { createBadge, createCard, createElement, createParameterLinks, formatRoute } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatRounded, formatSeconds, formatShare } from "./format.js";
import { Table } from "./table.js";

// Each request for a new window scans it, so an open tab asks less often than it refreshes.
const MAX_USAGE_AGE_MILLISECONDS = 60_000;

/** @param {TeamUsage} row */
function renderTeam({ team, is_limited }) {
  const cell = createElement("span", {}, team ? createElement("a", { href: formatRoute("rules", { team }) }, team) : "(no team)");
  if (is_limited) cell.append(" ", createBadge("refusing"));
  return cell;
}

/** @param {URLSearchParams} parameters @returns {View} */
export function createUsageView(parameters) {
  const period = parameters.get("period") ?? "10m";
  let [periodSeconds, loadTime] = [0, -Infinity];
  /**
   * @param {string} title @param {keyof TeamUsage["shares"]} key @param {(value: number) => string} formatNumber
   * @returns {import("./table.js").Column<TeamUsage>}
   */
  const createShareColumn = (title, key, formatNumber, needsPeriod = false) => {
    const getValue = (/** @type {TeamUsage} */ row) => (needsPeriod && !periodSeconds ? undefined : row[key]);
    const renderCell = (/** @type {TeamUsage} */ row) => {
      const [value, share] = [getValue(row), row.shares[key]]; // A team's token gets only the share of the received spans.
      if (value === undefined) return "–";
      return createElement("span", {}, formatNumber(value), createElement("span", { class: "muted" }, share ? ` (${formatShare(share, 1)})` : ""));
    };
    return { title, getValue, formatNumber, renderCell };
  };
  /** @type {Table<TeamUsage>} */
  const table = new Table([
    { title: "Team", getValue: (row) => row.team, renderCell: renderTeam },
    createShareColumn("Received spans", "received_spans", formatCount, true),
    { title: "Spans/s", getValue: (row) => (periodSeconds ? row.received_spans / periodSeconds : undefined), formatNumber: formatRounded },
    { title: "Quota", getValue: (row) => row.max_spans_per_second || undefined, formatNumber: formatRounded },
    { title: "Refused spans", getValue: (row) => (periodSeconds ? row.refused_spans : undefined), formatNumber: formatCount },
    { title: "Without retry", getValue: (row) => (periodSeconds ? row.rejected_spans : undefined), formatNumber: formatCount },
    createShareColumn("Stored bytes", "stored_bytes", formatBytes, true),
    createShareColumn("On disk", "block_bytes", formatBytes, true),
    createShareColumn("Groups", "group_count", formatCount),
    createShareColumn("Rule cost", "rule_cost", formatRounded),
  ], 50);
  const note = createElement("span", { class: "muted" });
  const links = createParameterLinks("usage", parameters, "period", period, [["1m", "1 min"], ["10m", "10 min"], ["1h", "1 h"]]);
  return {
    element: createElement("div", {}, createElement("h1", {}, "Usage"), createElement("div", { class: "toolbar" }, note, links), createCard("By team", table.element)),
    async loadData(signal) {
      if (performance.now() - loadTime < MAX_USAGE_AGE_MILLISECONDS) return true;
      const usage = await fetchUsage(signal, "partial", period);
      [periodSeconds, loadTime] = [usage.period_seconds, performance.now()];
      table.setRows(usage.teams.sort((left, right) => right.received_spans - left.received_spans || right.rule_cost - left.rule_cost));
      const spanNote = periodSeconds
        ? `Spans and bytes cover the last ${formatSeconds(periodSeconds)}. Stored bytes are uncompressed, and those on disk estimated.`
        : "Spans and bytes need teams (spanfold teams apply) and a coordinator.";
      note.textContent = `${spanNote} Groups and rule cost (matched spans per second) cover each rule's last window before ${formatDateTime(usage.end)} UTC. ` +
        "Percentages are shares of the cluster.";
      return true;
    },
  };
}
