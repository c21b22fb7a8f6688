// Text forms of numbers, times and states. All times are in UTC, as in the commands.

const exactFormat = new Intl.NumberFormat("en-US");
const roundedFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {[number, string][]} */
const DURATION_UNITS = [[1, "ns"], [1e3, "µs"], [1e6, "ms"], [1e9, "s"], [60e9, "min"], [3600e9, "h"]];
/** @type {[number, string][]} */
const BYTE_UNITS = [[1, "B"], [2 ** 10, "KiB"], [2 ** 20, "MiB"], [2 ** 30, "GiB"], [2 ** 40, "TiB"]];

/** @param {number} value @param {[number, string][]} units */
function formatWithUnit(value, units) {
  const [size, name] = units.findLast(([unitSize]) => Math.abs(value) >= unitSize) ?? units[0];
  return `${roundedFormat.format(value / size)} ${name}`;
}

/** @param {number} count */
export const formatCount = (count) => exactFormat.format(count);

/** @param {number} value */
export const formatRounded = (value) => (Math.abs(value) < 1e15 ? compactFormat.format(value) : value.toExponential(2));

/** @param {number} nanoseconds */
export const formatDuration = (nanoseconds) => formatWithUnit(nanoseconds, DURATION_UNITS);

/** @param {number} seconds */
export const formatSeconds = (seconds) => (seconds === 0 ? "0 s" : formatDuration(seconds * 1e9));

/** @param {number} byteCount */
export const formatBytes = (byteCount) => formatWithUnit(byteCount, BYTE_UNITS);

/** @param {number} part @param {number} total */
export const formatShare = (part, total) => (total > 0 ? `${roundedFormat.format((100 * part) / total)}%` : "–");

/** @param {number} unixSeconds */
export const formatDateTime = (unixSeconds) => (unixSeconds > 0 ? new Date(unixSeconds * 1000).toISOString().slice(0, 19).replace("T", " ") : "–");

/** @param {number} unixSeconds */
export const formatTime = (unixSeconds) => formatDateTime(unixSeconds).slice(-8);

/** @param {string} unixNanoseconds */
export function formatTimestamp(unixNanoseconds = "0") {
  return unixNanoseconds.length > 9 ? `${formatDateTime(Number(unixNanoseconds.slice(0, -9)))}.${unixNanoseconds.slice(-9)}` : "–";
}

/** @param {ClusterWindow | RuleResult} row */
export const formatWindowState = (row) => (row.state === "partial" && row.settled ? "partial, settled" : row.state);
