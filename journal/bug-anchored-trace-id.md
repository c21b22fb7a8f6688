# An anchored pattern missed trace IDs with leading zeros

- **Found by** an independent tester (a model) of the clients, with `anchored_trace_id_pattern_misses_zeros`.
- **Symptom.** `{ trace:id =~ "^aa.*|^bb.*" }` matched no span of the trace `00bb...`, in rules and searches.
- **Cause.** The pattern got the prefix `0*`, and only a `^` at its very start was removed.
- **Fix.** A pattern with any other assertion on the preceding character is tried without each number of leading zeros. Stored rules keep their meaning, and the cluster gives each affected one a new version.
- **Cost.** Such a pattern is not indexed. Rule sets of format 4 have the key `trims_trace_ids`.
- **Tests.** `TestCorrectedSemantics` and `TestUpgradeRevisesAnchoredTraceIDPatterns`.
