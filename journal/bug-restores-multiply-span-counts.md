# Restores into other partition counts multiplied span counts

- **Found by** an independent tester (a model) who reviewed partition splits.
- **Symptom:** after a restore from 1 into 4 partitions, a backup and a restore into 1, a complete trace was `incomplete`, with `late_error` and 3 folded spans.
- **Cause:** a restore copies the span counts whole to each overlapping partition. The second restore put all four copies into one, and a status summed their rows.
- **Fix:** a status counts one row for each `FirstSeen` of a trace.
- **Test:** `TestSpanCountsSurviveRestoresIntoOtherPartitionCounts` in test/simulation.
