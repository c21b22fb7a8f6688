// Each step's delay, the slowest nodes, and the spare capacity.
import { fetchPipeline } from "./api.js";
import { createBadge, createCard, createElement } from "./dom.js";
import { formatBytes, formatCount, formatRounded, formatSeconds } from "./format.js";
import { getNodeState } from "./overview_view.js";
import { Table } from "./table.js";

/** @type {Record<string, string>} */
const STEP_DESCRIPTIONS = {
  flush: "allows the evaluation",
  decide: "finds duplicates and the traces to keep",
  reduce: "evaluates the rules",
  merge: "combines the results",
  store: "writes the kept traces",
};
// Above this share, a resource has no room for a failure. Status warns about memory from the same share.
const HIGH_USE_PERCENT = 75;

/** @param {number} percent */
const formatPercent = (percent) => `${percent}%`;

/** @param {string} title @param {number | undefined} usedPercent @param {string} note */
function createCapacityCard(title, usedPercent, note) {
  const value = usedPercent === undefined ? "unknown" : `${Math.max(Math.floor(100 - usedPercent), 0)}% spare`;
  const meter = usedPercent === undefined ? [] : [createElement("meter", { max: 100, high: HIGH_USE_PERCENT, value: usedPercent, "aria-label": "Used" })];
  return createCard(title, createElement("div", { class: "statistic" }, value), meter, createElement("div", { class: "muted" }, note));
}

/** The most loaded worker limits the cluster. @param {string} title @param {PipelineWorker[]} workers @param {"cpu_percent" | "memory_percent"} field @param {string} unknownNote */
function createWorkerCapacityCard(title, workers, field, unknownNote) {
  const measured = workers.filter((worker) => worker[field] !== undefined).sort((left, right) => (right[field] ?? 0) - (left[field] ?? 0));
  const [highest, median] = [measured.at(0), measured.at(measured.length / 2)];
  return createCapacityCard(title, highest?.[field], highest ? `${highest.id} uses the most, ${highest[field]}%; the median is ${median?.[field]}%` : unknownNote);
}

/** @param {Pipeline} pipeline */
function createCapacityCards({ workers, storage, spans_per_second: rate, max_spans_per_second: maxRate }) {
  const storageNote = storage && `${formatBytes(storage.stored_bytes)} of ${formatBytes(storage.capacity_bytes)}; the retention needs ${formatBytes(storage.required_bytes)}`;
  return [
    createWorkerCapacityCard("Worker CPU", workers, "cpu_percent", "no worker is live"),
    createWorkerCapacityCard("Worker memory", workers, "memory_percent", "no worker knows its limit"),
    createCapacityCard("Partitions", (100 * rate) / maxRate, `${formatRounded(rate)} spans/s of the ${formatRounded(maxRate)} that they are sized for`),
    createCapacityCard("Disks", storage && (100 * Math.max(storage.stored_bytes, storage.required_bytes)) / storage.capacity_bytes, storageNote ?? "a worker has not reported its disk"),
  ];
}

/** @returns {View} */
export function createPipelineView() {
  /** @type {Table<PipelineStep>} */
  const steps = new Table([
    { title: "Step", getValue: (step) => step.name, renderCell: ({ name }) => createElement("span", {}, name, " ", createElement("span", { class: "muted wide-only" }, STEP_DESCRIPTIONS[name] ?? "")) },
    { title: "Median", getValue: (step) => step.median_seconds, formatNumber: formatSeconds },
    { title: "Longest", getValue: (step) => step.max_seconds, formatNumber: formatSeconds },
    { title: "At", getValue: (step) => step.slowest_worker },
  ]);
  /** @type {Table<PipelineWorker>} */
  const workers = new Table([
    { title: "Worker", getValue: (worker) => worker.id },
    { title: "State", getValue: (worker) => worker.state, renderCell: (worker) => createBadge(worker.state) },
    { title: "Paused", getValue: (worker) => worker.paused_percent, formatNumber: (percent) => (percent ? `≥ ${percent}%` : "0%") },
    { title: "CPU", getValue: (worker) => worker.cpu_percent, formatNumber: formatPercent },
    { title: "Memory", getValue: (worker) => worker.memory_percent, formatNumber: formatPercent },
    { title: "Partitions", getValue: (worker) => worker.partition_count, formatNumber: formatCount },
    ...["decide", "reduce", "merge", "store"].map((title) =>
      ({ title, getValue: (/** @type {PipelineWorker} */ worker) => worker.delay_seconds?.[title], formatNumber: formatSeconds })),
    { title: "Zone", getValue: (worker) => worker.zone },
  ], 10);
  /** @type {Table<ClusterNode>} */
  const collectors = new Table([
    { title: "Collector", getValue: (node) => node.id },
    { title: "State", getValue: getNodeState, renderCell: (node) => createBadge(getNodeState(node)) },
    { title: "Backlog", getValue: (node) => node.backlog_bytes, formatNumber: formatBytes },
    { title: "Zone", getValue: (node) => node.zone },
  ]);
  const states = createElement("p", { class: "worker-states inputs" });
  const capacity = createElement("div", { class: "statistics" });
  const unmeasured = createElement("p", { class: "notice" });
  const collectorNote = createElement("p", { class: "muted" });
  const stepNote = createElement("p", { class: "muted" }, "The time from the start of the newest flush until the workers had finished each step, so it includes the steps that it waits for.");
  return {
    element: createElement("div", {}, createElement("h1", {}, "Pipeline"), states, capacity,
      createCard("Delay of each step", stepNote, unmeasured, steps.element),
      createCard("Workers, slowest first", workers.element), createCard("Collectors, furthest behind first", collectorNote, collectors.element)),
    async loadData(signal) {
      const pipeline = await fetchPipeline(signal).catch((error) => {
        states.replaceChildren("Workers:", createBadge("unknown"));
        throw error;
      });
      states.replaceChildren("Workers:", ...[...Map.groupBy(pipeline.workers, (worker) => worker.state)]
        .map(([state, members]) => createElement("span", { class: "badge", "data-state": state }, `${members.length} ${state}`)));
      capacity.replaceChildren(...createCapacityCards(pipeline));
      const count = pipeline.unmeasured_worker_count;
      unmeasured.textContent = count > 0 ? `Partial: ${count} of ${pipeline.workers.length} workers did not report their delays, which may be longer.` : "";
      steps.setRows(pipeline.steps);
      workers.setRows(pipeline.workers);
      collectorNote.textContent = `${formatCount(pipeline.accepting_count)} of ${formatCount(pipeline.collector_count)} accept spans. The overview lists all. A backlog includes the spans in the hold.`;
      collectors.setRows(pipeline.collectors);
      return true;
    },
  };
}
