// The rules, with groups and bytes by rule and team.
import { fetchNewestRuleSet, fetchStatus, fetchUsage } from "./api.js";
import { createBadge, createCard, createElement, createParameterLinks, createSuspensionLabel, formatRoute } from "./dom.js";
import { formatBytes, formatCount, formatDateTime } from "./format.js";
import { Table } from "./table.js";

// The usage has its own refresh interval, because an open tab must not cause a scan of every window.
const MAX_USAGE_AGE_SECONDS = 300;

/** @typedef {{name: string, team: string, expr?: string, keep?: boolean, suspension?: string} & Partial<ResultSize>} RuleRow */

/** @type {import("./table.js").Column<{team: string} & Partial<ResultSize>>[]} */
const TEAM_COLUMNS = [
  { title: "Team", getValue: (row) => row.team, renderCell: ({ team }) => createElement("a", { href: formatRoute("rules", { team }) }, team) },
  { title: "Groups", getValue: (row) => row.group_count, formatNumber: formatCount },
  { title: "Bytes", getValue: (row) => row.bytes, formatNumber: formatBytes },
];

/** @param {Partial<ResultSize>} left @param {Partial<ResultSize>} right */
const compareBytesDescending = (left, right) => (right.bytes ?? 0) - (left.bytes ?? 0);

/** @param {RuleRow} row */
function renderRuleName({ name, expr, keep, suspension }) {
  const label = keep ? name : createElement("a", { href: formatRoute("rule", { name }) }, name);
  const cell = createElement("span", { title: expr ?? "" }, label);
  if (keep) cell.append(" ", createBadge("keep"));
  if (!expr) cell.append(" ", createBadge("earlier version"));
  if (suspension) cell.append(" ", createSuspensionLabel(suspension));
  return cell;
}

/** @param {URLSearchParams} parameters @returns {View} */
export function createRulesView(parameters) {
  const team = parameters.get("team");
  const toolbar = createElement("div", { class: "toolbar" });
  /** @type {import("./table.js").Column<RuleRow>[]} */
  const ruleColumns = [{ title: "Rule", getValue: (row) => `${row.name} ${row.expr ?? ""}${row.suspension ? " suspended" : ""}`, renderCell: renderRuleName }, ...TEAM_COLUMNS];
  const ruleTable = new Table(ruleColumns);
  const teamTable = new Table(TEAM_COLUMNS);
  /** @type {RuleSet | undefined} */
  let ruleSet;
  /** @type {Usage | undefined} */
  let usage;
  let [usageTime, usageState] = [0, ""];
  return {
    element: createElement("div", {}, createElement("h1", {}, team ? `Rules of ${team}` : "Rules"), toolbar,
      createElement("div", { class: "columns" }, createCard("By rule", ruleTable.element), createCard("By team", teamTable.element))),
    async loadData(signal) {
      const status = await fetchStatus(signal);
      ruleSet = await fetchNewestRuleSet(signal, ruleSet);
      if (!ruleSet) {
        toolbar.replaceChildren("No rule set has been applied. Run", createElement("code", {}, "spanfold rules apply PATH"));
        return true;
      }
      /** @type {Map<string, RuleRow>} */
      const rowsByVersion = new Map(ruleSet.rules?.map((rule) => [rule.version, rule]));
      const showRules = () => ruleTable.setRows([...rowsByVersion.values()].filter((row) => !team || row.team === team).sort(compareBytesDescending));
      if (!usage) showRules();

      // Sealed windows are cheaper to measure, but a new cluster has none with results.
      const isNewCluster = ruleSet.number === 1 && status.sealed_before <= ruleSet.applied_at + status.window_seconds;
      const state = parameters.get("state") ?? (isNewCluster ? "partial" : "sealed");
      if (!usage?.rules.length || status.cluster_time - usageTime > MAX_USAGE_AGE_SECONDS) {
        usage = await fetchUsage(signal, state);
        [usageTime, usageState] = [status.cluster_time, state];
      }
      for (const row of usage.rules) rowsByVersion.set(row.rule_version, { name: row.rule, ...row, ...rowsByVersion.get(row.rule_version) });
      showRules();
      teamTable.setRows(usage.teams.filter((row) => row.group_count > 0).sort(compareBytesDescending));
      toolbar.replaceChildren(
        createElement("span", { class: "muted" }, `Result groups and uncompressed bytes in each rule's last window before ${formatDateTime(usage.end)} UTC.`),
        createParameterLinks("rules", parameters, "state", usageState, [["sealed", "Sealed"], ["partial", "Settled"]]),
      );
      return true;
    },
  };
}
