# A flag that `settings set` had replaced kept a worker from starting

- **Found by** an independent tester (a model), by reading, and then with real processes.
- **Symptom:** Workers had `--remote-write-partial`. `settings set --lateness 1h --remote-write-partial=false --remote-write-counters=false` succeeded, and each worker exited at its next start.
- **Cause:** A starting worker checked its flags against the current lateness and hold without the cluster-wide values that replace them.
- **Fix:** It runs the same check as the command.
- **Test:** `TestWorkerStartsWithAnExportFlagThatTheClusterOverrides`.
