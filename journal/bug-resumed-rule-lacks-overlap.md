# An overlap that is applied during a suspension is lost (open)

- **Found by:** an independent tester (a model) of the core. Release 0.3.0 has it too.
- **Symptom:** suspend, apply a version with `--overlap`, resume before it is due. The old version has no overlap windows.
- **Cause:** `endVersions` records no end for a suspended rule, and `adjustExtensions` restores only a change of interval.
- **Fix:** none was attempted, for lack of time.
- **Test:** `TestResumedRuleHasPendingOverlap`, expected to fail.
