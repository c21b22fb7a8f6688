// The tree order and relative times of a trace's spans.

const STATUS_CODE_ERROR = 2;
const [KIND_SERVER, KIND_CLIENT] = [2, 3];

/**
 * @typedef {object} SpanRow
 * @property {Span} span
 * @property {Attributed} resource
 * @property {Scope} scope
 * @property {string} service
 * @property {boolean} isError
 * @property {bigint} start Unix nanoseconds, which exceed the precision of a number.
 * @property {number} offset Nanoseconds since the start of the earliest span.
 * @property {number} duration Nanoseconds. A negative duration counts as 0, as in rules.
 * @property {number} depth
 * @property {boolean} isParentMissing
 */

/** Returns the spans in order of start time. @param {ResourceSpans[]} resourceSpans */
function listSpans(resourceSpans) {
  /** @type {SpanRow[]} */
  const rows = [];
  for (const { resource = {}, scopeSpans = [] } of resourceSpans) {
    const service = resource.attributes?.find(({ key }) => key === "service.name")?.value?.stringValue ?? "(no service)";
    for (const { scope = {}, spans = [] } of scopeSpans) {
      for (const span of spans) {
        const start = BigInt(span.startTimeUnixNano ?? 0);
        const duration = Math.max(Number(BigInt(span.endTimeUnixNano ?? 0) - start), 0);
        rows.push({ span, resource, scope, service, isError: span.status?.code === STATUS_CODE_ERROR, start, offset: 0, duration, depth: 0, isParentMissing: false });
      }
    }
  }
  rows.sort((left, right) => Number(left.start > right.start) - Number(left.start < right.start));
  for (const row of rows) row.offset = Number(row.start - rows[0].start);
  return rows;
}

/**
 * Returns every span once, in depth-first order. It uses no recursion, and accepts missing parents,
 * repeated span IDs and parent cycles. If a client span and a server span share an ID, as in Zipkin,
 * the server span is the client's child, and the parent of the spans that name that ID.
 * @param {ResourceSpans[]} resourceSpans
 */
export function buildSpanRows(resourceSpans) {
  const rows = listSpans(resourceSpans);
  const [clientIDs, serverIDs] = [KIND_CLIENT, KIND_SERVER]
    .map((kind) => new Set(rows.filter(({ span }) => span.kind === kind).map(({ span }) => span.spanId)));
  /** @param {SpanRow} row */
  const getID = ({ span }) =>
    (span.kind === KIND_CLIENT && serverIDs.has(span.spanId) ? `client ${span.spanId}` : span.spanId);
  /** @param {SpanRow} row */
  const getParentID = ({ span }) =>
    (span.kind === KIND_SERVER && clientIDs.has(span.spanId) ? `client ${span.spanId}` : span.parentSpanId);
  const spanIDs = new Set(rows.map(getID));
  const childrenByParentID = Map.groupBy(rows, getParentID);
  for (const row of rows) row.isParentMissing = /[^0]/.test(getParentID(row) ?? "") && !spanIDs.has(getParentID(row));
  /** @type {Set<SpanRow>} */
  const ordered = new Set();
  // The roots come first. The only spans that they do not reach are in or below a cycle.
  for (const root of rows.filter((row) => !spanIDs.has(getParentID(row))).concat(rows)) {
    const stack = [{ row: root, depth: 0 }];
    for (let entry = stack.pop(); entry; entry = stack.pop()) {
      const { row, depth } = entry;
      if (ordered.has(row)) continue;
      row.depth = depth;
      ordered.add(row);
      const spanID = getID(row) ?? "";
      for (const child of childrenByParentID.get(spanID)?.reverse() ?? []) stack.push({ row: child, depth: depth + 1 });
      childrenByParentID.delete(spanID);
    }
  }
  return [...ordered];
}
