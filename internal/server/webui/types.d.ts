// The fields that the page reads from the messages of internal/api and from OTLP/JSON.

interface ClusterNode {
  id: string;
  roles: string[];
  address: string;
  zone?: string;
  live: boolean;
  draining?: boolean;
  accepting?: boolean;
  rule_set: number;
  backlog_bytes: number;
  disk?: string;
  disk_free_bytes?: number;
}

interface ClusterStatus {
  /** Present if the token reads only those teams. */
  teams?: string[];
  coordinator: string;
  cluster_time: number;
  window_seconds: number;
  settled_before: number;
  sealed_before: number;
  hold_seconds: number;
  join_settled_before: number;
  problems: string[];
  consequences?: string;
  warnings?: string[];
  waiting_for?: string[];
  rejected_spans_by_service?: Record<string, number>;
  redundant: boolean;
  copies_verified_at?: number;
  storage?: { stored_bytes: number; capacity_bytes: number; required_bytes: number };
  nodes: ClusterNode[];
}

interface PipelineStep {
  name: string;
  median_seconds: number;
  max_seconds: number;
  slowest_worker: string;
}

interface PipelineWorker {
  id: string;
  zone?: string;
  state: string;
  partition_count: number;
  delay_seconds?: Record<string, number>;
  cpu_percent?: number;
  paused_percent?: number;
  memory_percent?: number;
}

interface Pipeline {
  steps: PipelineStep[];
  workers: PipelineWorker[];
  unmeasured_worker_count: number;
  collectors: ClusterNode[];
  collector_count: number;
  accepting_count: number;
  spans_per_second: number;
  max_spans_per_second: number;
  storage?: ClusterStatus["storage"];
}

interface ClusterWindow {
  window_start: number;
  state: string;
  settled: boolean;
  waiting_for?: string[];
  rule_set: number;
  rejected_span_count: number;
  audit: { unique: number; folded: number; raw: number; duplicate: number; raw_by_reason: Record<string, number> };
}

interface Rule {
  name: string;
  version: string;
  team: string;
  keep?: boolean;
  suspension?: string;
  is_duration?: boolean;
  group_by?: string[];
  expr: string;
  interval_seconds: number;
}

interface RuleChange {
  before?: Rule;
  after?: Rule;
}

interface RuleSet {
  number: number;
  applied_at: number;
  rollout_seconds: number;
  active_from: number;
  active_until?: number;
  rule_count: number;
  rules?: Rule[];
}

interface RuleResult {
  rule_version: string;
  window_start: number;
  state: string;
  settled?: boolean;
  group: Record<string, string>;
  count: number;
  value?: string;
  quantiles?: Record<string, string>;
  buckets?: number[];
  exemplar_trace_id?: string;
  warnings?: string[];
}

interface ResultWarning {
  text: string;
  cause: string;
  start?: number;
}

interface ResultSize {
  group_count: number;
  bytes: number;
}

interface TeamUsage extends ResultSize {
  team: string;
  rule_cost: number;
  received_spans: number;
  refused_spans: number;
  rejected_spans: number;
  stored_bytes: number;
  block_bytes?: number;
  max_spans_per_second: number;
  is_limited: boolean;
  shares: Partial<Record<"received_spans" | "stored_bytes" | "block_bytes" | "group_count" | "rule_cost", number>>;
}

interface Usage {
  end: number;
  period_seconds: number;
  rules: (ResultSize & { rule: string; rule_version: string; team: string })[];
  teams: TeamUsage[];
}

/** 64-bit integers are decimal strings, and so are doubles that are not finite. */
interface AnyValue {
  stringValue?: string;
  boolValue?: boolean;
  intValue?: string;
  doubleValue?: number | string;
  bytesValue?: string;
  arrayValue?: { values?: AnyValue[] };
  kvlistValue?: { values?: KeyValue[] };
}

interface KeyValue {
  key?: string;
  value?: AnyValue;
}

interface Attributed {
  attributes?: KeyValue[];
}

interface Scope extends Attributed {
  name?: string;
  version?: string;
}

interface Span extends Attributed {
  spanId?: string;
  parentSpanId?: string;
  name?: string;
  kind?: number;
  startTimeUnixNano?: string;
  endTimeUnixNano?: string;
  status?: { code?: number; message?: string };
  events?: (Attributed & { name?: string; timeUnixNano?: string })[];
  links?: (Attributed & { traceId?: string; spanId?: string })[];
}

interface ResourceSpans {
  resource?: Attributed;
  scopeSpans?: { scope?: Scope; spans?: Span[] }[];
}

interface Trace {
  status: string;
  reasons: string[];
  keep_reason: string;
  folded_span_count: number;
  pending_span_count?: number;
  verified_since?: number;
  as_of: number;
  trace: { resourceSpans: ResourceSpans[] };
}

interface TempoResponse<Document> {
  document: Document;
  warning: string;
}

interface ScanMetrics {
  inspectedBytes: string;
  completedJobs: number;
  totalJobs: number;
}

interface SearchTrace {
  traceID: string;
  rootServiceName: string;
  rootTraceName: string;
  startTimeUnixNano: string;
  durationMs: number;
  spanSets: { matched: number; spans?: { spanID: string; name: string; attributes?: Required<KeyValue>[] }[] }[];
}

interface SearchResponse {
  traces: SearchTrace[];
  metrics: ScanMetrics;
}

interface MetricsResponse {
  series?: { labels: (Required<KeyValue> & { missing?: boolean })[]; value?: number; margin?: number }[];
  metrics: ScanMetrics;
  accuracy: string;
  status?: string;
  message?: string;
}

/** One page of the application. */
interface View {
  element: HTMLElement;
  /** Fetches and shows the data. It resolves to true if the data must be refreshed periodically. */
  loadData(signal: AbortSignal): Promise<boolean>;
  /** False if loadData is too costly to repeat without the user. */
  retriesFailedLoad?: boolean;
  /** Like loadData, but refreshed independently, so a slow or failed query does not delay it. */
  loadHealth?(signal: AbortSignal): Promise<boolean>;
}
