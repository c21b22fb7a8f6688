// The chart of one recording rule.
import { fetchNewestRuleSet, fetchResults, fetchRuleVersions, fetchStatus } from "./api.js";
import { drawLineChart } from "./chart.js";
import { COLOR_COUNT, createBadge, createCard, createElement, createLegendEntry, createParameterLinks, createSuspensionLabel, createTraceLink, formatRoute } from "./dom.js";
import { formatCount, formatDateTime, formatDuration, formatRounded, formatSeconds, formatTime, formatWindowState } from "./format.js";
import { Table } from "./table.js";

const RANGES = [["900", "15 min"], ["3600", "1 h"], ["21600", "6 h"], ["86400", "24 h"]];
const GROUP_PREFIX = "group.";

/** @typedef {{label: string, colorClass: string, results: RuleResult[], newest: RuleResult}} Series */

/** Reports whether the values of the rule are durations in nanoseconds. @param {string} expression */
function hasDurationValues(expression) {
  const withoutStrings = expression.replace(/"(\\.|[^"\\])*"|`[^`]*`/g, "");
  return /\|\s*(sum|min|max|avg|quantile)_over_time\s*\(\s*((span:)?duration|event:timeSinceStart)\s*[,)]/.test(withoutStrings);
}

/**
 * Returns one series per rule version and group, in descending order of the sum of their values.
 * @param {RuleResult[]} results @param {(result: RuleResult) => string} getValue @returns {Series[]}
 */
function buildSeries(results, getValue) {
  const hasSeveralVersions = results.some((result) => result.rule_version !== results[0].rule_version);
  const sorted = results.toSorted((left, right) => left.window_start - right.window_start);
  return [...Map.groupBy(sorted, (result) => result.rule_version + JSON.stringify(result.group)).values()]
    .map((rows) => ({ rows, total: rows.reduce((total, row) => total + (Number(getValue(row)) || 0), 0) }))
    .sort((left, right) => right.total - left.total)
    .map(({ rows }, index) => ({
      label: (Object.values(rows[0].group).join(" · ") || "(no labels)") + (hasSeveralVersions ? ` (version ${rows[0].rule_version.slice(0, 8)})` : ""),
      colorClass: `color-${index < COLOR_COUNT ? index : "other"}`,
      results: rows,
      newest: rows[rows.length - 1],
    }));
}

/** Returns an input that selects the groups with one label. @param {URLSearchParams} parameters @param {string} name */
function createGroupInput(parameters, name) {
  const field = name.slice(GROUP_PREFIX.length);
  const input = createElement("input", { type: "search", name, placeholder: `${field} =`, "aria-label": field, title: field, value: parameters.get(name) ?? "" });
  input.onchange = () => {
    const changed = new URLSearchParams(parameters);
    if (input.value) changed.set(name, input.value);
    else changed.delete(name);
    location.hash = formatRoute("rule", changed);
  };
  return input;
}

/** @param {URLSearchParams} parameters @returns {View} */
export function createRuleView(parameters) {
  const name = parameters.get("name") ?? "";
  const range = parameters.get("range") ?? "3600";
  const groupParameters = Object.fromEntries([...parameters].filter(([key]) => key.startsWith(GROUP_PREFIX)));
  /** @type {RuleSet | undefined} */
  let ruleSet;
  /** @type {RuleResult[]} */
  let results = [];
  // The results of windows that start before this time are final, so a refresh does not fetch them again.
  let finalBefore = 0;
  let quantile = "";
  /** @type {Map<string, boolean>} */
  const isDurationByVersion = new Map();

  /** Returns the exact decimal text. The value of a histogram is its count. @param {RuleResult} result */
  const getValue = (result) => (result.quantiles ? (result.quantiles[quantile] ?? "NaN") : (result.value ?? String(result.count)));
  /** @param {RuleResult} result */
  const isFiniteResult = (result) => Number.isFinite(Number(getValue(result)));
  /** @param {RuleResult} result */
  const isDuration = (result) => isDurationByVersion.get(result.rule_version);
  /** @param {RuleResult} result */
  const formatExactValue = (result) => getValue(result) + (isDuration(result) ? " ns" : "");
  /** @param {RuleResult} result */
  const renderValue = (result) =>
    createElement("span", { title: formatExactValue(result) }, isDuration(result) && isFiniteResult(result) ? formatDuration(Number(getValue(result))) : getValue(result));
  /** @param {Series} series @returns {import("./chart.js").Line} */
  const buildLine = (series) => ({
    colorClass: series.colorClass,
    points: series.results.filter(isFiniteResult).map((result) => ({
      time: result.window_start,
      value: Number(getValue(result)),
      isPartial: result.state === "partial",
      href: result.exemplar_trace_id && formatRoute("trace", { id: result.exemplar_trace_id }),
      tooltip: `${series.label}\n${formatDateTime(result.window_start)} (${formatWindowState(result)})\n${formatExactValue(result)} from ${formatCount(result.count)} spans`,
    })),
  });

  /** @type {Table<Series>} */
  const table = new Table([
    { title: "Group", getValue: (series) => series.label, renderCell: (series) => createLegendEntry(series.colorClass, createElement("span", { title: JSON.stringify(series.newest.group) }, series.label)) },
    { title: "Value", getValue: ({ newest }) => getValue(newest), formatNumber: String, renderCell: ({ newest }) => renderValue(newest) },
    { title: "Spans", getValue: ({ newest }) => newest.count, formatNumber: formatCount },
    { title: "Window", getValue: ({ newest }) => formatDateTime(newest.window_start), renderCell: ({ newest }) => formatTime(newest.window_start) },
    { title: "State", getValue: ({ newest }) => formatWindowState(newest), renderCell: ({ newest }) => createBadge(formatWindowState(newest)) },
    { title: "Exemplar", getValue: ({ newest }) => newest.exemplar_trace_id, renderCell: ({ newest }) => (newest.exemplar_trace_id ? createTraceLink(newest.exemplar_trace_id) : "no stored span") },
  ]);
  const definition = createElement("p", { class: "definition" });
  const groupInputs = createElement("span", { class: "inputs" });
  const quantileLinks = createElement("span");
  const chart = createElement("div");
  const toolbar = createElement("div", { class: "toolbar" }, groupInputs, quantileLinks, createParameterLinks("rule", parameters, "range", range, RANGES));
  const note = createElement("p", { class: "muted" },
    `The ${COLOR_COUNT} highest groups of each window, by window start in UTC. Solid: sealed and exact. Dashed: partial. Click a large point to open its exemplar trace.`);

  return {
    element: createElement("div", {}, createElement("h1", {}, name), definition,
      createElement("section", { class: "card" }, toolbar, chart, note), createCard("Newest point of each group", table.element)),
    async loadData(signal) {
      const status = await fetchStatus(signal);
      ruleSet = await fetchNewestRuleSet(signal, ruleSet);
      const rule = ruleSet?.rules?.find((candidate) => candidate.name === name);
      const intervalSeconds = rule?.interval_seconds ?? status.window_seconds;
      if (rule) isDurationByVersion.set(rule.version, hasDurationValues(rule.expr));
      definition.replaceChildren(...(rule
        ? [createElement("code", {}, rule.expr), createElement("span", { class: "muted" }, `team ${rule.team}, every ${formatSeconds(intervalSeconds)}`)]
        : [`The newest rule set has no rule "${name}".`]));
      if (rule?.suspension) definition.append(createSuspensionLabel(rule.suspension));

      const start = status.cluster_time - Number(range) - intervalSeconds;
      const fetched = await fetchResults(signal, { ...groupParameters, rule: name, start: String(Math.max(start, finalBefore)), top: String(COLOR_COUNT) });
      if (fetched.some((result) => !isDurationByVersion.has(result.rule_version))) {
        for (const { version, expr } of await fetchRuleVersions(signal, name)) isDurationByVersion.set(version, hasDurationValues(expr));
      }
      results = results.filter((result) => result.window_start >= start && result.window_start < finalBefore).concat(fetched);
      finalBefore = results.reduce((time, result) => (result.state === "partial" ? Math.min(time, result.window_start) : time), status.sealed_before - intervalSeconds);

      const quantiles = [...new Set(results.flatMap((result) => Object.keys(result.quantiles ?? {})))].sort((left, right) => Number(left) - Number(right));
      quantile = parameters.get("quantile") ?? quantiles.at(-1) ?? "";
      const isHistogram = results.some((result) => !result.quantiles && result.value === undefined);
      quantileLinks.replaceChildren(isHistogram ? "Span count of the histogram" : "",
        createParameterLinks("rule", parameters, "quantile", quantile, quantiles.map((text) => [text, `p${Number((Number(text) * 100).toPrecision(12))}`])));
      for (const key of new Set([...Object.keys(groupParameters), ...results.flatMap((result) => Object.keys(result.group).map((field) => GROUP_PREFIX + field))])) {
        if (!groupInputs.children.namedItem(key)) groupInputs.append(createGroupInput(parameters, key));
      }

      const seriesList = buildSeries(results, getValue);
      table.setRows(seriesList);
      chart.replaceChildren(results.some(isFiniteResult)
        ? drawLineChart(seriesList.map(buildLine), intervalSeconds, results.every(isDuration) ? formatDuration : formatRounded)
        : createElement("p", { class: "empty" }, "No finite results in this range. A span appears here about 45 s after it is sent."));
      return true;
    },
  };
}
