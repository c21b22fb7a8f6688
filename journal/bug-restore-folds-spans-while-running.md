# A restore folds or hides the backup's traces while it runs (open)

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** In a restore that outlasted the hold, 25 of 60 error traces of the backup lost a span that the new cluster had acknowledged. Until a restore ends, searches and lookups also omit its traces without a warning.
- **Cause:** `commitReservation` activates the rules before any archive object is restored, and `mergeRestoredRows` cannot undo a fold. Package `query` never calls `IsRestoring`.
- **Fix:** None was attempted. Folding could wait for all archive entries, and `FindSearchStall` and `explainAbsence` could name the restore.
- **Test:** `TestUnfinishedRestoreFoldsNoSpanOfErrorTrace` and `TestTraceQueriesReportUnfinishedRestore`, expected to fail.
