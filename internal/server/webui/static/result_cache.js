// The results of one rule in a moving time range. A refresh fetches only the windows that may have changed.
import { fetchResults } from "./api.js";
import { COLOR_COUNT } from "./dom.js";

export const MAX_GROUP_COUNT = 1000;

/** @param {RuleResult} result */
export const formatGroupKey = (result) => result.rule_version + JSON.stringify(result.group);

/** @param {RuleResult[]} rows @param {(row: RuleResult) => string} getKey @param {number} limit */
function reachesLimit(rows, getKey, limit) {
  return [...Map.groupBy(rows, getKey).values()].some((keyRows) => keyRows.length >= limit);
}

/**
 * Returns the topRows that are the newest of their group, unless newestRows has a newer one. The server truncates
 * the newestRows of a version by descending window, so an omitted group has no row after their oldest window.
 * @param {RuleResult[]} topRows @param {RuleResult[]} newestRows
 */
function selectRecentTopRows(topRows, newestRows) {
  const oldestStarts = new Map([...Map.groupBy(newestRows, (row) => row.rule_version)]
    .map(([version, rows]) => [version, Math.min(...rows.map((row) => row.window_start))]));
  return topRows.filter((row) => row.window_start >= (oldestStarts.get(row.rule_version) ?? Infinity));
}

export class ResultCache {
  /** @type {RuleResult[]} The COLOR_COUNT highest groups of each window. */
  topRows = [];
  /** @type {RuleResult[]} The newest row of each group, whatever its rank in that window. */
  newestRows = [];
  /** True if newestRows may lack groups, because a version has MAX_GROUP_COUNT or more. */
  isTruncated = false;
  /** True if the newest windows are missing or incomplete because of the cluster's current state. */
  isStalled = false;
  /** @type {{warning: ResultWarning, end: number}[]} Newest first. Each is about windows that start before end. */
  #warnings = [];
  /** The results of windows that start before this time are final. */
  #finalBefore = 0;
  #parameters;

  /** @param {Record<string, string>} parameters They select the rule and its groups. */
  constructor(parameters) {
    this.#parameters = parameters;
  }

  /**
   * Selects the windows from start on, of which those before sealedBefore are sealed. A failure changes nothing.
   * @param {AbortSignal} signal @param {number} start @param {number} sealedBefore
   * @param {number} unsealedStart An earlier version may have an unsealed window from this time on.
   */
  async refreshRows(signal, start, sealedBefore, unsealedStart) {
    const fetchStart = Math.max(start, this.#finalBefore);
    const openStart = Math.max(fetchStart, sealedBefore);
    /** @param {Record<string, string>} selection */
    const fetchRows = (selection) => fetchResults(signal, { ...this.#parameters, start: `${fetchStart}`, ...selection });
    // Sealed windows have their own request, because their warnings must outlast the next refresh.
    const [sealed, open] = await Promise.all([
      fetchStart < openStart ? fetchRows({ top: `${COLOR_COUNT}`, end: `${openStart}` }) : { rows: [], warnings: [] },
      fetchRows({ top: `${COLOR_COUNT}`, start: `${openStart}` }).catch((error) => {
        if (signal.aborted || this.#finalBefore > 0) throw error;
        return { rows: [], warnings: [], error }; // During a stall, the first load still shows the sealed windows.
      }),
    ]);
    if ("error" in open && sealed.rows.length === 0) throw open.error;
    const fetched = [...sealed.rows, ...open.rows];
    const mayOmitGroups = reachesLimit(fetched, (row) => `${row.rule_version} ${row.window_start}`, COLOR_COUNT);
    const newest = mayOmitGroups ? (await fetchRows({ newest: `${MAX_GROUP_COUNT}` })).rows : fetched;

    /** @param {RuleResult} row */
    const isRetained = (row) => row.window_start >= start && row.window_start < fetchStart;
    // A group that a truncated response omits may have a newer row than the retained one.
    const isTruncated = mayOmitGroups && reachesLimit(newest, (row) => row.rule_version, MAX_GROUP_COUNT);
    this.topRows = [...this.topRows.filter(isRetained), ...fetched];
    const otherRows = isTruncated ? selectRecentTopRows(this.topRows, newest) : this.newestRows.filter(isRetained);
    const candidates = [...otherRows, ...newest];
    candidates.sort((left, right) => left.window_start - right.window_start);
    this.newestRows = [...new Map(candidates.map((row) => [formatGroupKey(row), row])).values()];
    this.isTruncated ||= isTruncated;
    // An earlier version of the rule may have a longer interval, and so an open window that starts earlier.
    this.#finalBefore = fetched.filter((row) => row.state === "partial")
      .reduce((time, row) => Math.min(time, row.window_start), Math.min(openStart, unsealedStart));
    const openWarnings = "error" in open
      ? [{ cause: "stall", text: `The newest windows are missing. ${open.error}` }]
      : open.warnings;
    this.isStalled = openWarnings.some(({ cause }) => ["stall", "outage", "refusal", "missing_collectors"].includes(cause));
    const sealedEnd = this.#finalBefore > fetchStart ? this.#finalBefore : Infinity;
    this.#warnings = [
      ...openWarnings.map((warning) => ({ warning, end: Infinity })),
      ...sealed.warnings.map((warning) => ({ warning, end: sealedEnd })),
      ...this.#warnings.filter(({ end }) => end > start && end <= fetchStart),
    ];
  }

  /**
   * Returns newestRows, with each unsettled row replaced by its group's row in the newest settled window, if it has one.
   * An unsettled window may have only begun, so its value is too low.
   * @param {AbortSignal} signal @param {number} settledStart The start of that window.
   */
  async fetchCurrentRows(signal, settledStart) {
    /** @param {RuleResult} row */
    const isUnsettled = (row) => row.state === "partial" && !row.settled;
    if (!this.newestRows.some(isUnsettled)) return this.newestRows;
    const selection = { start: `${settledStart}`, end: `${settledStart + 1}`, newest: `${MAX_GROUP_COUNT}` };
    const { rows } = await fetchResults(signal, { ...this.#parameters, ...selection });
    const settledRows = new Map(rows.map((row) => [formatGroupKey(row), row]));
    return this.newestRows.map((row) => (isUnsettled(row) && settledRows.get(formatGroupKey(row))) || row);
  }

  /**
   * Returns the warnings of each cause, latest first. Each response describes only its own windows,
   * so a lasting cause has one warning per refresh. Of those with the same start, the newest is current.
   */
  groupWarnings() {
    const byCause = Map.groupBy(this.#warnings.map(({ warning }) => warning), ({ cause }) => cause);
    return [...byCause.values()].map((warnings) => [...Map.groupBy(warnings, ({ start }) => start).values()]
      .map(([newest]) => newest)
      .sort((left, right) => (right.start ?? 0) - (left.start ?? 0)));
  }
}
