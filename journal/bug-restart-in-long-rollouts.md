# A collector that restarts during long rollouts had no keep rules

- **Found by** the developer who fixed [a restart without keep rules](bug-restart-without-keep-rules.md), while looking for the same mistake. An independent tester (a model) then showed it on real processes, and also with a `--max-rule-set` that has left the schedule.
- **Symptom:** a set's `--rollout` exceeds its `--activate-after` by so much that the previous set's windows seal first, and a second apply with a rollout follows. A collector that then restarts has no keep rules
  until its turn. It stores its own spans, but their traces' spans at other collectors are folded, and those traces are marked incomplete.
- **Cause:** the second apply removes the previous set from the schedule, and `LoadDueSets` finds no set that is due.
- **Fix:** a collector without a set loads the oldest scheduled one at once, unless that is the cluster's first. With `--max-rule-set` it reads that set by its number.
- **Cost:** it gets that set before its turn.
- **Test:** `TestCollectorThatRestartsInLongRolloutsHasKeepRules`, `TestCollectorLoadsMaxRuleSetThatHasLeftTheSchedule`.
