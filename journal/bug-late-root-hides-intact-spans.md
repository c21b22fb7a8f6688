# After an accepted loss, a late root hid its trace's intact spans

**Found by** an independent tester (a model) of earlier fixes, with `late_root_hides_intact_spans`.

**Symptom.** Lookups returned 20 of 20 stored error spans before their roots arrived, and none afterwards.

**Cause.** [The search for spans whose summary was lost](bug-lost-summary-hides-trace.md) ended at any root, but a root usually arrives last.

**Fix.** Only a root that started more than `--trace-memory` after the end of the loss ends that search. A trace's status uses the same margin.

**Failed attempt.** Without the margin the script still failed, because its roots start after their children.

**Cost.** The lookup of any trace that started before that time opens each older block of its partition, until those expire, and
fails while one of them is unavailable.

**Test.** `TestLateRootKeepsIntactSpansAfterLossOfSummary`.
