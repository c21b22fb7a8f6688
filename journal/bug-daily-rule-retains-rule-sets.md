# One daily rule makes every node hold all rule sets of a day

- **Found by:** an independent tester (a model) of the core. Release 0.3.0 has it too.
- **Symptom:** with 1,400 rules, of which one has `interval: 24h`, and 500 changes, a restarted collector answered 503 for 24 s and needed 593 MiB. Each set added 15 ms to an apply.
- **Cause:** the schedule retains a set for its longest interval. The cache, each apply, the raw budgets and queries decoded each set from the start of its chain of deltas,
  and retained a copy of all its rules. The cache also parsed each copy, and indexed all loaded sets for each new one. Each poll carried the whole schedule.
- **Fix:** `SetReader` decodes a chain once, and `SetParser` parses a version once, so sets share their unchanged rules. Interim sets are deltas too.
  `BuildPollView` omits the sets that no window or rollout needs, so a collector loads few.
  After 1,440 changes, a collector restarts in 1 s with 45 MiB. With each change in its own window, an apply takes 0.7 s after 1,162 of them.
- **Not done:** removing those sets from the stored schedule. A later change of a rule, an abandonment and the history rely on its consecutive numbers and on the ends in them.
- **Cost:** a worker holds 8 bytes per rule and set, which is 16 MiB for 1,400 rules and one change a minute. An apply still grows by 0.6 ms per set of the day.
  The sets of release 0.3.0 are whole, so each is decoded in full until it leaves the schedule.
- **Tests:** `TestScheduledSetsShareUnchangedRules`, `TestOperationsReadEachSetAtMostTwice`, `TestInterimSetsAreDeltas` and `TestPollViewOmitsOnlyUnneededSets`.
