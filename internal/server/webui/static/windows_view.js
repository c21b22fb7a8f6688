// Windows with their audits, and what each waits for.
import { fetchStatus, fetchWindows } from "./api.js";
import { createBadge, createCard, createElement } from "./dom.js";
import { formatCount, formatDateTime, formatTime, formatWindowState } from "./format.js";
import { Table } from "./table.js";

const SEALED_WINDOW_COUNT = 360;

/** @param {ClusterWindow} row */
const formatWait = (row) =>
  row.waiting_for?.join("; ").replace(/(?<=until )\d\S+Z/, (timestamp) => formatTime(Date.parse(timestamp) / 1000));

/** @param {ClusterWindow} row */
const formatReasons = (row) => Object.entries(row.audit.raw_by_reason).map(([reason, count]) => `${reason} ${formatCount(count)}`).join(", ") || undefined;

/** @returns {View} */
export function createWindowsView() {
  /** @type {Table<ClusterWindow>} */
  const table = new Table([
    { title: "Start (UTC)", getValue: (row) => formatDateTime(row.window_start) },
    { title: "State", getValue: (row) => formatWindowState(row), renderCell: (row) => createBadge(formatWindowState(row)) },
    { title: "Rule set", getValue: (row) => row.rule_set || undefined, formatNumber: String },
    { title: "Unique", getValue: (row) => row.audit.unique, formatNumber: formatCount },
    { title: "Folded", getValue: (row) => row.audit.folded, formatNumber: formatCount },
    { title: "Raw", getValue: (row) => row.audit.raw, formatNumber: formatCount },
    { title: "Duplicate", getValue: (row) => row.audit.duplicate, formatNumber: formatCount },
    { title: "Rejected", getValue: (row) => row.rejected_span_count, formatNumber: formatCount },
    { title: "Raw by reason", getValue: formatReasons },
    { title: "Waiting for", getValue: formatWait },
  ], 50);
  const note = createElement("p", { class: "muted" }, "A window seals when it accepts no more spans and its audit balances: unique = folded + raw.");
  return {
    element: createElement("div", {}, createElement("h1", {}, "Windows"), createCard("Audit", note, table.element)),
    async loadData(signal) {
      const status = await fetchStatus(signal);
      table.setRows((await fetchWindows(signal, status.sealed_before - SEALED_WINDOW_COUNT * status.window_seconds)).reverse());
      return true;
    },
  };
}
