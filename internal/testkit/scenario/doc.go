// Package scenario runs failure scenarios on a cluster of real processes. The demo and the tests share them.
//
//	go run ./cmd/spanfold demo --scenario rollout   # or crash, or cardinality
//	go test -v -parallel 3 ./test/scenarios         # the same code, all three at once
//
// Each scenario starts a cluster of real processes with 5 s windows, narrates its steps, and prints a PROVED line for
// each assertion. It takes 3 to 4 minutes, mostly the hold and the lateness. After a failure, the error names the
// directory with the nodes' logs and data. --keep-running leaves the cluster up after a success.
//
// Every trace of the load has spans at every collector, and a failed request is retried in two batches at other
// collectors. The exit status is 0 only if the history check finds no violation, the audits count every generated span
// once, and the assertions below hold.
//
// # Scenario rollout
//
// Five collectors, one of them pinned to rule set 1 by --max-rule-set. Each change adds, edits and removes a rule.
//
// The steps and their assertions are:
//   - Set 2 reaches the collectors over 40 s. One is killed and restarted meanwhile: Collectors on both sets feed one
//     window. No span is kept raw for lack of rules.
//   - Set 2 becomes active, and overlaps set 1 for a window: The audit shows rules_unavailable spans beside folded
//     ones.
//   - Set 3 is forced active at the start of a 10-minute rollout: More spans are rules_unavailable than the pinned
//     collector received.
//   - Set 4 rolls back to the first file: It has the rule versions of set 1, and collectors fold again.
//
// A collector needs a window's rules only after the 30 s hold, so set 3 has a long rollout to make collectors lag.
//
// # Scenario crash
//
// Four collectors. Under load, three of them kill themselves in turn, and each restarts 5 s later.
//
// At each failpoint, the collector has:
//   - reduce-before-commit: shipped its residuals, and not committed them.
//   - reduce-after-commit: committed them, and not acted on the reply.
//   - ingest-before-reply: synced a request on two nodes, and not replied.
//
// The fourth then dies at ingest-before-reply on the only request of a window. The client retries 96 of its 100 spans.
// That window's audit must show 100 unique spans, so the request was durable, and at least 96 duplicates.
//
// The nodes run with --enable-failpoints.
//
// # Scenario cardinality
//
// Eight collectors. Every span has a new customer ID, and the rule by customer ID has max_groups: 50. Measuring RSS
// needs Linux.
//
// The steps and their assertions are:
//   - The rule exceeds its budget: The status names it. At least 4 times as many spans are raw as cardinality as are
//     folded. No node's peak RSS exceeds 256 MiB.
//   - An error span arrives 20 s or 29 s after the rest of its trace landed on all eight collectors: The trace is
//     whole and complete.
//   - It arrives after 45 s: The same, or incomplete with late_error and the exact number of folded spans.
//   - Large spans fill each collector's --max-backlog-bytes of 2 MiB: Each refuses with a retryable status and a retry
//     delay, and later accepts the same request with no operator action.
package scenario
