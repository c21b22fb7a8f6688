// Package load sends a workload.Fleet to OTLP endpoints in open loop: each request starts at its due time,
// whatever happened to earlier requests, and its latency is measured from that time.
//
// After a retryable failure, the spans go to the next collector as two smaller requests. --timeout, --max-attempts,
// --retry-delay, --max-in-flight, --connections and --ejection-timeout configure the client.
//
// The n-th grpc:// and the n-th http:// endpoint are taken to be one collector. If only one transport is given, all
// requests use it. To spread a run over processes, give each the same flags and --start, with --shard-count N and its
// own --shard-index. Shards take blocks in rotation.
//
// The command prints a summary (--output json for scripts), and exits with 1 if any span was not acknowledged.
//
// # Record format, version 1
//
// --record FILE writes JSON lines. The first has version, start_unix_nanos and config. Each other line is one attempt:
//
//   - block, request, part: Which spans. part is 0 for the whole request, 1 for its even spans, 2 for its odd spans.
//   - endpoint, span_count: Destination and size.
//   - due_unix_nanos, sent_unix_nanos, replied_unix_nanos: Times by the sender's clock.
//   - outcome: acknowledged; refused (retryable, with a retry delay); in_doubt (any other retryable failure); rejected
//     (not retryable).
//   - rejected_span_count, message: The partial success or the error, if any.
//   - retry_count, is_retried, is_duplicate: Earlier attempts of this copy; whether another follows; whether it is a
//     planned second copy. Omitted if 0 or false.
//
// load.ReadRecord and harness.RecordAttempts turn a record into the checker's history. The checker treats refused spans
// as in doubt.
//
// # Ledger format, version 1
//
// --ledger FILE writes one JSON object that lists only exceptions, and replaces it every minute. Without failures it
// has about 1 KB, for any amount of traffic.
//
//   - version, start_unix_nanos, config, shard_index: Which traffic.
//   - span_count: Unique spans that have a final outcome.
//   - failures: Final attempts that were not acknowledged in full, in the record's format.
//   - block_latency_nanos: By block index, the longest time from a due time to a final reply, if it exceeds 1 s.
package load
