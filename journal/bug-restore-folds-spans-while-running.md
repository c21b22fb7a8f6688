# A restore folded or hid the backup's traces while it ran

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** In a restore that outlasted the hold, 25 of 60 error traces of the backup lost a span that the new cluster had acknowledged. Until a restore ended, searches and lookups also omitted its traces without a warning.
- **Cause:** `commitReservation` activates the rules before any archive object is restored, and `mergeRestoredRows` cannot undo a fold. Package `query` never called `IsRestoring`.
- **Fix:** The coordinator releases no cut but the cluster's first during a restore. Searches carry a warning and fail if empty, and the lookup of an absent trace returns 503. Not covered, and without a test: spans in that first cut, and a full disk, which resumes the releases because the restore needs space to finish.
- **Failed attempt:** Holding every cut deadlocked, because `FinishRestore` waits for the first one to be stored.
- **Cost:** Until the restore ends, even an interrupted one, new spans are neither stored nor sealed. They occupy disk and memory, so a busy cluster can refuse spans. This was not measured under high load.
- **Test:** `TestUnfinishedRestoreFoldsNoSpanOfErrorTrace` and `TestTraceQueriesReportUnfinishedRestore`.
