// The chart of one recording rule.
import { fetchRuleState, fetchRuleVersions, fetchStatus } from "./api.js";
import { drawLineChart } from "./chart.js";
import { COLOR_COUNT, createBadge, createCard, createElement, createLegendEntry, createParameterLinks, createSuspensionLabel, createTraceLink, formatRoute } from "./dom.js";
import { formatCount, formatDateTime, formatDuration, formatRounded, formatSeconds, formatTime, formatWindowState } from "./format.js";
import { renderProblems, updateList } from "./problems.js";
import { formatGroupKey, MAX_GROUP_COUNT, ResultCache } from "./result_cache.js";
import { Table } from "./table.js";

const RANGES = [["900", "15 min"], ["3600", "1 h"], ["21600", "6 h"], ["86400", "24 h"]];
const GROUP_PREFIX = "group.";

/** @typedef {{label: string, colorClass: string, results: RuleResult[]}} Series */
/** @typedef {{label: string, colorClass: string, newest: RuleResult, ageSeconds: number}} NewestPoint */

/** @typedef {(result: RuleResult) => string} RowFormatter */

/** Quotes label, and escapes its invisible characters other than the space. @param {string} label */
const quoteLabel = (label) =>
  JSON.stringify(label).replace(/(?! )[\s\p{C}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);

/** Quotes label only if it could look like another one. @param {string} label */
const quoteAmbiguousLabel = (label) => (/^$|^[ "]| $| {2}|(?! )[\s\p{C}]/u.test(label) ? quoteLabel(label) : label);

/** @param {string} quantile */
const formatQuantile = (quantile) => `p${Number((Number(quantile) * 100).toPrecision(12))}`;

/**
 * Returns the element of quantiles that is nearest to target, and the higher of two, as the server does for ranking.
 * @param {string[]} quantiles @param {number} target
 */
function findNearestQuantile(quantiles, target) {
  /** @param {string} quantile */
  const getDistance = (quantile) => Math.abs(Number(quantile) - target);
  return quantiles
    .toSorted((left, right) => getDistance(left) - getDistance(right) || Number(right) - Number(left)).at(0);
}

/** @param {RuleResult} result */
const listQuantiles = (result) => Object.keys(result.quantiles ?? {});

/** @param {RuleResult} result */
const isHistogram = (result) => !result.quantiles && result.value === undefined;

/**
 * Names the fields if there are several, because a group omits those that its spans lack.
 * @param {RuleResult["group"]} group @param {string[]} fields
 */
function formatGroup(group, fields = Object.keys(group)) {
  const labels = fields.filter((field) => Object.hasOwn(group, field))
    .map((field) => (fields.length > 1 ? `${field}=${quoteLabel(group[field])}` : quoteAmbiguousLabel(group[field])));
  return labels.join(" · ") || "(no labels)";
}

/** @param {ResultCache} cache @param {Map<string, Rule>} rulesByVersion @returns {RowFormatter} */
function createLabelFormatter({ topRows }, rulesByVersion) {
  const hasSeveralVersions = topRows.some((result) => result.rule_version !== topRows[0].rule_version);
  return (result) => formatGroup(result.group, rulesByVersion.get(result.rule_version)?.group_by)
    + (hasSeveralVersions ? ` (version ${result.rule_version.slice(0, 8)})` : "");
}

/** Returns one line, which expands to the earlier warnings. @param {ResultWarning[]} warnings Of one cause. */
function renderWarnings([latest, ...earlier]) {
  if (earlier.length === 0) return createElement("li", {}, latest.text);
  const summary = `${latest.text}; also in earlier windows, from ${formatDateTime(earlier.at(-1)?.start ?? 0)}`;
  return createElement("li", {}, createElement("details", {},
    createElement("summary", {}, summary), earlier.map(({ text }) => createElement("div", {}, text))));
}

/** @param {ClusterStatus} status */
function renderStallCauses({ problems, consequences, waiting_for }) {
  if (problems.length > 0) return renderProblems(problems, consequences, "Cluster problem: ");
  return (waiting_for ?? []).map((text) => createElement("li", {}, `The oldest open window waits for ${text}`));
}

/**
 * Returns one series per rule version and group, in descending order of the sum of their values.
 * @param {ResultCache} cache @param {RowFormatter} getValue @param {RowFormatter} formatLabel @returns {Series[]}
 */
function buildSeries(cache, getValue, formatLabel) {
  const sorted = cache.topRows.toSorted((left, right) => left.window_start - right.window_start);
  return [...Map.groupBy(sorted, formatGroupKey).values()]
    .map((rows) => ({ rows, total: rows.reduce((total, row) => total + (Number(getValue(row)) || 0), 0) }))
    .sort((left, right) => right.total - left.total)
    .map(({ rows }, index) => ({
      label: formatLabel(rows[0]),
      colorClass: `color-${index < COLOR_COUNT ? index : "other"}`,
      results: rows,
    }));
}

/**
 * Returns the groups in ascending order of age, and those of equal age in the order of the chart.
 * @param {RuleResult[]} rows @param {Series[]} seriesList @param {RowFormatter} formatLabel
 * @param {(result: RuleResult) => number} getAgeSeconds It returns 0 for a current result.
 * @returns {NewestPoint[]}
 */
function listNewestPoints(rows, seriesList, formatLabel, getAgeSeconds) {
  const indexes = new Map(seriesList.map((series, index) => [formatGroupKey(series.results[0]), index]));
  return rows
    .map((newest) => ({ newest, index: indexes.get(formatGroupKey(newest)) ?? seriesList.length }))
    .sort((left, right) => getAgeSeconds(left.newest) - getAgeSeconds(right.newest) || left.index - right.index)
    .map(({ newest, index }) => ({
      label: formatLabel(newest),
      colorClass: seriesList[index]?.colorClass ?? "color-other",
      newest,
      ageSeconds: getAgeSeconds(newest),
    }));
}

/** @param {NewestPoint} point */
function renderWindow({ newest, ageSeconds }) {
  const marker = ageSeconds > 0 ? [" ", createBadge("old"), ` ended ${formatSeconds(ageSeconds)} ago`] : [];
  return createElement("span", { title: formatDateTime(newest.window_start) }, formatTime(newest.window_start), marker);
}

/** @param {RuleResult} result */
const formatWarnings = (result) => (result.warnings ?? []).map((text) => `\n${text}`).join("");

/** @param {RuleResult} result */
function renderState(result) {
  const state = formatWindowState(result);
  const marker = result.warnings ? " ⚠" : "";
  return createElement("span", { title: state + formatWarnings(result) }, createBadge(state), marker);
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
  const targetQuantile = parameters.get("quantile") || "1";
  const groupParameters = Object.fromEntries([...parameters].filter(([key]) => key.startsWith(GROUP_PREFIX)));
  /** @type {RuleSet | undefined} */
  let ruleSet;
  const cache = new ResultCache({ ...groupParameters, rule: name, quantile: targetQuantile });
  /** @type {Map<string, Rule>} */
  const rulesByVersion = new Map();

  /** Each version has its own quantiles. @param {RuleResult} result */
  const selectQuantile = (result) => findNearestQuantile(listQuantiles(result), Number(targetQuantile)) ?? "";
  /** Returns the exact decimal text. The value of a histogram is its count. @param {RuleResult} result */
  const getValue = (result) => result.quantiles?.[selectQuantile(result)] ?? result.value ?? String(result.count);
  /** @param {RuleResult} result */
  const isFiniteResult = (result) => Number.isFinite(Number(getValue(result)));
  /** @param {RuleResult} result */
  const isDuration = (result) => !isHistogram(result) && rulesByVersion.get(result.rule_version)?.is_duration;
  /** @param {Series} series */
  const describeUnit = ({ results: [first] }) => {
    if (isHistogram(first)) return "Span count of the histogram";
    return isDuration(first) ? "Duration" : "Value";
  };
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
      tooltip: `${series.label}\n${formatDateTime(result.window_start)} (${formatWindowState(result)})\n${formatExactValue(result)} from ${formatCount(result.count)} spans${formatWarnings(result)}`,
    })),
  });

  /**
   * Draws one chart per unit, because versions with different units cannot share an axis.
   * @param {Series[]} seriesList @param {number} intervalSeconds @param {{start: number, end: number}} timeRange
   */
  const drawCharts = (seriesList, intervalSeconds, timeRange) => {
    const seriesByUnit = Map.groupBy(seriesList.filter(({ results }) => results.some(isFiniteResult)), describeUnit);
    return [...seriesByUnit].map(([unit, members]) => {
      const [first] = members[0].results;
      const formatValue = isDuration(first) ? formatDuration : formatRounded;
      const caption = seriesByUnit.size > 1 || isHistogram(first) ? [createElement("h2", {}, unit)] : [];
      const svg = drawLineChart(members.map(buildLine), intervalSeconds, formatValue, timeRange);
      return createElement("div", {}, caption, svg);
    });
  };

  /** @type {Table<NewestPoint>} */
  const table = new Table([
    { title: "Group", getValue: (series) => series.label, renderCell: (series) => createLegendEntry(series.colorClass, createElement("span", { title: JSON.stringify(series.newest.group) }, series.label)) },
    { title: "Value", getValue: ({ newest }) => getValue(newest), formatNumber: String, renderCell: ({ newest }) => renderValue(newest) },
    { title: "Spans", getValue: ({ newest }) => newest.count, formatNumber: formatCount },
    { title: "Window", getValue: ({ newest }) => formatDateTime(newest.window_start), renderCell: renderWindow },
    { title: "State", getValue: ({ newest }) => formatWindowState(newest), renderCell: ({ newest }) => renderState(newest) },
    { title: "Exemplar", getValue: ({ newest }) => newest.exemplar_trace_id, renderCell: ({ newest }) => (newest.exemplar_trace_id ? createTraceLink(newest.exemplar_trace_id) : "no stored span") },
  ]);
  const definition = createElement("p", { class: "definition" });
  const warnings = createElement("ul", { class: "notice" });
  const stallCauses = createElement("ul", { class: "notice bad" });
  const truncationNote = createElement("p", { class: "notice", hidden: "" },
    `The rule has ${formatCount(MAX_GROUP_COUNT)} groups or more, so some may be omitted. Enter a label above to find one.`);
  const groupInputs = createElement("span", { class: "inputs" });
  const quantileLinks = createElement("span");
  const chart = createElement("div");
  const toolbar = createElement("div", { class: "toolbar" }, groupInputs, quantileLinks, createParameterLinks("rule", parameters, "range", range, RANGES));
  const note = createElement("p", { class: "muted" },
    `The ${COLOR_COUNT} highest groups of each window, by window start in UTC. Solid: sealed and exact. Dashed: partial. Click a large point to open its exemplar trace.`);

  return {
    element: createElement("div", {}, createElement("h1", {}, name), definition, warnings, stallCauses,
      createElement("section", { class: "card" }, toolbar, chart, note), createCard("Newest point of each group", truncationNote, table.element)),
    async loadData(signal) {
      const status = await fetchStatus(signal);
      const { newestSet, unsealedStart } = await fetchRuleState(signal, name, ruleSet);
      ruleSet = newestSet;
      const rule = ruleSet?.rules?.find((candidate) => candidate.name === name);
      const intervalSeconds = rule?.interval_seconds ?? status.window_seconds;
      if (rule) rulesByVersion.set(rule.version, rule);
      definition.replaceChildren(...(rule
        ? [createElement("code", {}, rule.expr), createElement("span", { class: "muted" }, `team ${rule.team}, every ${formatSeconds(intervalSeconds)}`)]
        : [`The newest rule set has no rule "${name}".`]));
      if (rule?.suspension) definition.append(createSuspensionLabel(rule.suspension));

      const start = status.cluster_time - Number(range) - intervalSeconds;
      await cache.refreshRows(signal, start, status.sealed_before - intervalSeconds, unsealedStart).catch((error) => {
        if (error.cause === 503) stallCauses.replaceChildren(...renderStallCauses(status));
        throw error;
      });
      const settledStart = status.settled_before - (status.settled_before % intervalSeconds) - intervalSeconds;
      const currentRows = await cache.fetchCurrentRows(signal, settledStart);
      updateList(stallCauses, cache.isStalled ? renderStallCauses(status) : []);
      const results = cache.topRows;
      if (results.some((result) => !rulesByVersion.has(result.rule_version))) {
        for (const earlier of await fetchRuleVersions(signal, name)) rulesByVersion.set(earlier.version, earlier);
      }
      updateList(warnings, cache.groupWarnings().map(renderWarnings));
      truncationNote.hidden = !cache.isTruncated;

      const quantiles = [...new Set(results.flatMap(listQuantiles))].sort((left, right) => Number(left) - Number(right));
      const quantile = findNearestQuantile(quantiles, Number(targetQuantile)) ?? "";
      const quantileOptions = quantiles.map((text) => [text, formatQuantile(text)]);
      quantileLinks.replaceChildren(createParameterLinks("rule", parameters, "quantile", quantile, quantileOptions));
      const fields = [...(rule?.group_by ?? []), ...results.flatMap((result) => Object.keys(result.group))];
      for (const key of new Set([...fields.map((field) => GROUP_PREFIX + field), ...Object.keys(groupParameters)])) {
        if (!groupInputs.children.namedItem(key)) groupInputs.append(createGroupInput(parameters, key));
      }

      const formatGroupLabel = createLabelFormatter(cache, rulesByVersion);
      /** @type {RowFormatter} */
      const formatLabel = (result) => formatGroupLabel(result)
        + (result.quantiles && selectQuantile(result) !== quantile ? ` ${formatQuantile(selectQuantile(result))}` : "");
      /** A result is current until the next window of its version is settled. @param {RuleResult} result */
      const getAgeSeconds = (result) => {
        const interval = rulesByVersion.get(result.rule_version)?.interval_seconds ?? intervalSeconds;
        const windowEnd = result.window_start + interval;
        return windowEnd + interval <= status.settled_before ? status.cluster_time - windowEnd : 0;
      };
      const seriesList = buildSeries(cache, getValue, formatLabel);
      table.setRows(listNewestPoints(currentRows, seriesList, formatLabel, getAgeSeconds));
      chart.replaceChildren(results.some(isFiniteResult)
        ? createElement("div", {}, drawCharts(seriesList, intervalSeconds, { start, end: status.cluster_time }))
        : createElement("p", { class: "empty" }, "No finite results in this range. A span appears here about 45 s after it is sent."));
      return true;
    },
  };
}
