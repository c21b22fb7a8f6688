# Cancelling a pending deletion resumed a suspended rule

**Found by** an independent tester (a model) of [the fix for suspensions](bug-suspension-uses-pending-rule.md), with `rollback_resumes_suspended_rule`.

**Symptom.** A suspended rule ran again when a rollback or an apply cancelled its pending deletion.

**Cause.** A rule inherited its suspension only from the newest set, which already lacked it.

**Fix.** An added rule also inherits from the sets that are in effect or pending when the change activates.

**Cost.** A change that adds a rule reads those sets.

**Test.** `TestCancelledDeletionKeepsSuspension`.
