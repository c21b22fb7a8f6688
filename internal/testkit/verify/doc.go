// Package verify checks a cluster's promises from the outside. A History records what clients send and
// receive, and Check compares it with the replies of the native API, using package reference.
//
// A caller records every attempt, waits until History.IsSealed is true, and calls Check:
//
//	history := verify.NewHistory(verify.Options{})
//	history.RecordAttempt(attempt)                         // For each export attempt, retries included.
//	err := history.WaitUntilSealed(ctx, client)
//	report, err := verify.Check(ctx, history, client)      // err: the check could not run.
//	err = report.Err()                                     // Not nil if a promise was violated.
//
// The package imports no scanning, rule, matching, aggregation or pipeline code of the product.
//
// The options are:
//   - Concurrency: 1: Simulators: no goroutines, and API calls in a fixed order. Poll IsSealed in virtual time.
//   - ClockTolerance: Runs in which node clocks differ from the client's.
//   - Spool: Large runs: requests go to a file. Memory still grows with the span count and the selected rules' matches.
//   - MaxRuleCount, TraceFraction, Seed: Large runs: all audits, a seeded subset of rules with every function, and a
//     seeded sample of traces.
//   - AllowUnsealed: Check only what is sealed so far.
//
// # Promises and checks
//
// A violation is reported under the name of its check. TestEachCheckReportsItsDefects injects defects into a correct
// cluster's replies to show that each check can fail.
//
//   - P1: every acknowledged span is stored raw or folded, once. Check: audit. What is compared: In each sealed window,
//     unique equals the unique acknowledged spans and folded + raw. raw equals the sum of its reasons and the spans in
//     trace replies. duplicate covers the acknowledged extra copies.
//   - P2: an error within 30 s keeps the whole trace. Check: kept_trace. What is compared: Every acknowledged span is
//     stored if the reply to the error came within 30 s of the trace's first send.
//   - P2: a trace is never silently partial. Check: trace_status. What is compared: A complete trace has every span
//     acknowledged before as_of. An incomplete one has only true reasons and the right folded_span_count. None is
//     pending after the seal. keep_reason applies.
//   - P3: sealed results are exact. Check: result. What is compared: Every sealed row of every active rule version
//     equals the reference as text. No row is missing, extra or repeated. A suspended rule has none. For a rule
//     across spans, the spans of a trace with one in doubt may count in any row of their window, and partial rows are not checked.
//   - P3: unsealed windows are labeled. Check: sealed, partial_result. What is compared: Window states agree with
//     sealed_before. A partial count never exceeds the sealed one. A settled count falls short by at most the window's
//     spans that were in doubt or acknowledged over 10 s after its end.
//   - P4: nothing is dropped silently. Check: reply, audit, result. What is compared: A reply rejects exactly the spans
//     that are invalid or outside its stated bounds. All other spans are counted.
//   - Sealed data never changes. Check: immutable. What is compared: Each sealed row, row count and audit observed
//     during the run equals the final one.
//   - A span in doubt counts in every rule or in none. Check: in_doubt. What is compared: One subset of those spans
//     explains all rows, audits and traces together.
//   - Error spans, keep rules and the sample keep traces. Check: kept_trace. What is compared: Every error span is
//     stored. A sampled trace is whole, as is one that matches a keep rule within 30 s.
//   - 3% of healthy traces are stored. Check: sample_rate. What is compared: The count is within 6 standard deviations
//     plus 6 traces.
//   - A stored span loses no field. Check: trace_content. What is compared: Each span, with its scope and resource,
//     equals a copy that was sent, and is returned once. Invalid UTF-8 is ignored.
//   - Out-of-window spans are stored and in no result. Check: kept_trace, audit, result. What is compared: They are in
//     their trace and in rejected_span_count. An error among them keeps its trace.
//   - Every window is listed and has rules. Check: audit, rule_sets. What is compared: Windows and rule sets have no
//     gaps, and a window names a set that is active for it.
//   - An exemplar is a kept trace. Check: exemplar. What is compared: The trace is kept and has a span in the row. A
//     row with an error span has such a span as its exemplar.
//
// A span's identity is (trace ID, span ID, kind, start, end, whether it is an error). Any retryable failure leaves a
// request's spans in doubt.
//
// # What a client history cannot show
//
//   - That an acknowledgment follows an fsync on two nodes. A violation appears only when a run also loses a disk.
//   - Retention, memory bounds and backpressure at a disk limit. The reasons expired and data_loss are always
//     violations.
//   - Whether sample, rules_unavailable or cardinality was the right reason for one given span.
//   - Whether a keep rule applied during its rollout. Only a keep rule that is in every rule set must keep a trace, and
//     only in a run with no rules_unavailable span.
//   - Which of two different spans with the same identity counts. The checks assume that copies are equal.
package verify
