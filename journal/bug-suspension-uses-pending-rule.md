# Suspension acted on the pending rule set

**Found by** an independent tester (a model) of the pipeline, with `resume_activates_pending_rule.py` and `raw_budget_omits_running_version.py`.
A resumption activated a version that was due in an hour. A rule that still ran after its deletion could be neither suspended nor abandoned.

**Cause.** A suspension was an edit of the newest set, whose whole definition was copied into the interim sets.

**Fix.** It is applied by name to each set in effect or pending. A name is valid while any set has an open window of it, and status lists
a suspended rule until its deletion takes effect. A rollback that restores a deleted rule no longer restores its old suspension, which the tester had suspected.

**Cost.** A suspension reads every set with an open window. It cancels the rule's overlap, also a pending one.

**Tests.** `TestSuspensionKeepsPendingChangesPending`, `TestDeletedRuleCanBeAbandonedUntilItsWindowCloses`, `TestRollbackRestoresDeletedRuleWithoutSuspension`.
