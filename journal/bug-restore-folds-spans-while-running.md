# A restore folded or hid the backup's traces while it ran

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** In a restore that outlasted the hold, 25 of 60 error traces of the backup lost a span that the new cluster had acknowledged. Until a restore ended, searches and lookups also omitted its traces without a warning.
- **Cause:** `commitReservation` activates the rules before any archive object is restored, and `mergeRestoredRows` cannot undo a fold. That function also skipped a trace that had entered memory between two of its rows. Package `query` never called `IsRestoring`.
- **Fix:** Until decide has loaded the backup's whole archive, its verdict for a span that it would fold is `rules_unavailable`. The cluster thus continues as it did before the restore. The command sends the archive of all partitions first, so folding and the expiry of single spans resume long before the restore ends. Searches carry a warning and fail if empty, and the lookup of an absent trace returns 503.
- **Failed attempt:** The coordinator [held all cuts](bug-interrupted-restore-refuses-spans.md) during a restore. It had to release the first one, and all of them once any disk was full, so it still folded spans.
- **Cost:** Every span is stored raw until the archive is restored, and stays for the span retention. If an interruption before then lasts until the workers are full, the restore may need more disk space to finish.
- **Test:** `TestUnfinishedRestoreFoldsNoSpanOfErrorTrace`, `TestTraceInMemoryGetsAllRestoredRows`, `TestRestoreSendsArchiveOfAllPartitionsFirst` and `TestTraceQueriesReportUnfinishedRestore`.
