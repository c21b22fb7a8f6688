# `by` combined the fields of two events

- **Found by** an independent tester (a model) of queries, with `by_mixes_fields_of_two_events`.
- **Symptom.** `{ status = error } | count_over_time() by (event:name, event.exception.type)` sealed the group (`retry`, `TimeoutError`), which no event had.
- **Cause.** A rule selected one event only if its filter or function read events. The reference evaluator had the same exception, so no comparison showed it.
- **Fix.** Two fields of events, or of links, always prefer the first one that has both. Stored rules keep their meaning. The cluster gives each affected rule a new version from its next window.
- **Cost.** Such a rule is grouped one span at a time. Rule sets have format 4.
- **Tests.** `TestCorrectedSemantics` and `TestStoredRuleKeepsSeparateEventFields`.
