# An imported latency policy kept less than its source

- **Found by** an independent tester (a model) of the clients, who read the Collector's source.
- **Symptom:** with `upper_threshold_ms: 2`, the Collector keeps a trace of 2.5 ms, and the imported keep rule did not. No note said so.
- **Cause:** the Collector truncates durations to milliseconds before it compares them, and the rule compared nanoseconds.
- **Fix:** a range becomes `duration >= lower + 1ms && duration < upper + 1ms`. A threshold alone stays `>`, as the Collector documents it.
- **Cost:** none. Rules that were imported earlier keep their text.
- **Test:** the `latency` cases of `internal/rules/collectorimport/convert_test.go`. The real Collector was not run for this.
