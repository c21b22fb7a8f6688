// The rules that one rule set added, changed or removed.
import { fetchRuleHistory } from "./api.js";
import { createBadge, createCard, createElement, formatRoute } from "./dom.js";
import { formatCount } from "./format.js";
import { Table } from "./table.js";

// These fields follow from the others, or describe the schedule.
const DERIVED_FIELDS = ["version", "is_duration", "group_by", "join_windows", "active_until"];

/** @param {RuleChange} change */
const getRule = (change) => /** @type {Rule} */ (change.after ?? change.before);

/** @param {RuleChange} change */
function getKind({ before, after }) {
  if (!before) return "added";
  return after ? "changed" : "removed";
}

/** Returns the lines of a diff. @param {RuleChange} change */
function listDifferences({ before, after }) {
  if (!before || !after) return [`${after ? "+" : "-"} ${getRule({ before, after }).expr}`];
  const [oldFields, newFields] = [before, after].map((rule) => new Map(Object.entries(rule)
    .map(([name, value]) => [name, typeof value === "string" ? value.trim() : JSON.stringify(value)])));
  return [...new Set([...oldFields.keys(), ...newFields.keys()])]
    .filter((name) => !DERIVED_FIELDS.includes(name) && oldFields.get(name) !== newFields.get(name))
    .flatMap((name) => [`- ${name}: ${oldFields.get(name) ?? "(none)"}`, `+ ${name}: ${newFields.get(name) ?? "(none)"}`]);
}

/** @param {RuleChange} change */
function renderName(change) {
  const { name, keep } = getRule(change);
  return keep ? name : createElement("a", { href: formatRoute("rule", { name }) }, name);
}

export function createRuleChanges() {
  /** @type {Table<RuleChange>} */
  const table = new Table([
    { title: "Rule", getValue: (change) => getRule(change).name, renderCell: renderName },
    { title: "Change", getValue: getKind, renderCell: (change) => createBadge(getKind(change)) },
    { title: "Team", getValue: (change) => getRule(change).team },
    {
      title: "Difference",
      getValue: (change) => listDifferences(change).join("\n"),
      renderCell: (change) => createElement("div", { class: "code diff" }, listDifferences(change).map((line) => createElement("div", { "data-sign": line[0] }, line))),
    },
  ], 10);
  const summary = createElement("p", { class: "muted" });
  let shownNumber = 0;
  return {
    element: createCard("Changed rules", summary, table.element),
    /** @param {AbortSignal} signal @param {number} number @param {number} newestNumber */
    async loadData(signal, number, newestNumber) {
      if (number === shownNumber) return;
      const entries = await fetchRuleHistory(signal, { limit: String(Math.max(newestNumber - number, 0) + 1) });
      // The history omits a set that only exists for the duration of a rollout.
      const entry = entries.filter((candidate) => candidate.number <= number).sort((left, right) => right.number - left.number).at(0);
      const counts = [...Map.groupBy(entry?.changes ?? [], getKind)].map(([kind, changes]) => `${formatCount(changes.length)} ${kind}`);
      summary.textContent = entry ? `Rule set ${entry.number}: ${counts.join(", ") || "no rule changed"}` : `The history lacks rule set ${number}.`;
      table.setRows(entry?.changes ?? []);
      shownNumber = number;
    },
  };
}
