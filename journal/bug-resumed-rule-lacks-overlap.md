# An overlap that is applied during a suspension is lost

- **Found by:** an independent tester (a model) of the core. Release 0.3.0 has it too.
- **Symptom:** suspend, apply a version or a deletion with `--overlap`, resume before it is due. The old version has no overlap windows.
- **Cause:** `endVersions` recorded no end for a suspended rule, and `adjustExtensions` restored only a change of interval.
- **Fix:** `recordSuspendedOverlap` stores the overlap's end for the suspended version, and a resumption before the change continues it.
  So it does for a deletion, which ends the suspension when the next set starts, and not with the overlap (`omitOverlaps`).
- **Cost:** one listed end per rule, as for a running rule.
- **Test:** `TestResumedRuleHasPendingOverlap`, `TestOverlapStartsNoWindowOfSuspendedRule`, `TestResumedRuleHasOverlapOfPendingDeletion` and `TestOverlapOfDeletionProlongsNoSuspension`.
