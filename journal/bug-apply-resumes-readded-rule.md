# An apply that replaces a pending deletion and addition resumes the rule (open)

- **Found by:** an independent tester (a model) of the core. Release 0.3.0 has it too.
- **Symptom:** suspend, delete in 10 minutes, add again in 20, apply a version now. The rule runs.
- **Cause:** `retainSuspensions` covers only names that the newest set lacks, and `inheritSuspensions` reads the newest set.
- **Fix:** none was attempted, for lack of time. A changed rule should inherit from the set that precedes its activation.
- **Test:** `TestCancelledDeletionAndAdditionKeepSuspension`, expected to fail.
