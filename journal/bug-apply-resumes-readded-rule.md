# An apply that replaces a pending deletion and addition resumes the rule

- **Found by:** an independent tester (a model) of the core. Release 0.3.0 has it too.
- **Symptom:** suspend, delete in 10 minutes, add again in 20, apply a version now. The rule runs.
- **Cause:** `retainSuspensions` covered only names that the newest set lacks, and `inheritSuspensions` reads the newest set.
- **Fix:** every added or changed rule that cancels the pending deletion of a suspended rule inherits its suspension.
- **Cost:** an apply that only changes rules now also reads the scheduled sets.
- **Test:** `TestCancelledDeletionAndAdditionKeepSuspension` and `TestApplyRetainsPendingResumption`.
