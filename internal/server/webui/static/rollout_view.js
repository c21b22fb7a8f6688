// The rule sets, and the progress of the newest one by collector.
import { fetchRuleSets, fetchStatus } from "./api.js";
import { createBadge, createCard, createElement, formatRoute, markClusterOnly } from "./dom.js";
import { formatCount, formatDateTime, formatSeconds } from "./format.js";
import { createRuleChanges } from "./rule_changes.js";
import { Table } from "./table.js";

/** @param {URLSearchParams} parameters @returns {View} */
export function createRolloutView(parameters) {
  const changes = createRuleChanges();
  const summary = createElement("div", { class: "statistic" });
  const grid = createElement("div", { class: "collector-grid" });
  /** @type {Table<ClusterNode & {state: string}>} */
  const collectorTable = new Table([
    { title: "Collector", getValue: (node) => node.id },
    { title: "State", getValue: (node) => node.state, renderCell: (node) => createBadge(node.state) },
    { title: "Zone", getValue: (node) => node.zone },
    { title: "Rule set", getValue: (node) => node.rule_set || undefined, formatNumber: String },
  ], 10);
  /** @type {Table<RuleSet>} */
  const setTable = new Table([
    { title: "Rule set", getValue: (set) => set.number, renderCell: ({ number }) => createElement("a", { href: formatRoute("rollout", { set: String(number) }) }, String(number)) },
    { title: "Applied (UTC)", getValue: (set) => formatDateTime(set.applied_at) },
    { title: "Active from", getValue: (set) => formatDateTime(set.active_from) },
    { title: "Active until", getValue: (set) => formatDateTime(set.active_until ?? 0) },
    { title: "Rollout", getValue: (set) => set.rollout_seconds, formatNumber: formatSeconds },
    { title: "Rules", getValue: (set) => set.rule_count, formatNumber: formatCount },
  ], 10);
  const note = createElement("p", { class: "muted" }, "A collector that lacks an active rule set stores its spans raw, so results stay exact.");
  return {
    element: createElement("div", {}, createElement("h1", {}, "Rollout"),
      markClusterOnly(createCard("Progress", summary, grid, note)), changes.element,
      markClusterOnly(createCard("Collectors", collectorTable.element)), createCard("Rule sets", setTable.element)),
    async loadData(signal) {
      const [status, ruleSets] = await Promise.all([fetchStatus(signal), fetchRuleSets(signal)]);
      const newestNumber = ruleSets.at(-1)?.number ?? 0;
      const collectors = status.nodes.filter((node) => node.roles.includes("collector")).map((node) => {
        const liveState = node.rule_set >= newestNumber ? "current" : "outdated";
        return { ...node, state: node.live ? liveState : "down" };
      });
      const currentCount = collectors.filter((node) => node.state === "current").length;
      summary.textContent = newestNumber ? `${currentCount} of ${collectors.length} collectors hold rule set ${newestNumber}` : "No rule set has been applied";
      grid.replaceChildren(...collectors.map((node) => createElement("span", { "data-state": node.state, title: `${node.id}: ${node.state}` })));
      collectorTable.setRows(collectors.sort((left, right) => left.rule_set - right.rule_set));
      setTable.setRows(ruleSets.reverse());
      await changes.loadData(signal, Number(parameters.get("set")) || newestNumber, newestNumber);
      return true;
    },
  };
}
