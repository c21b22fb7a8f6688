# Rule changes and restores used the time from before downtime

**Found by** two independent testers (models) of the operator's tools and of recovery, with `restore_gap_uses_stale_cluster_time.py` and
`apply_after_downtime_activates_early.py`. With only the workers started, a restore's gap ended at the time of the stop, and six windows
sealed with 0 of 2,276 spans. A rule whose removal had 70 s of delay ended at once.

**Cause.** The stored cluster time ignores downtime until most nodes run, so that a few wrong clocks close no window. Both commands
took it for the present, although for them a time that is too early is the dangerous one.

**Fix.** Both call `Environment.ReadCurrentTime`. While the coordinator awaits the clocks, it takes the time that the running nodes
propose, and lets the local clock add the minute that a proposal ignores. If there has been no tick since the node started, it waits 3 s
for one, and then takes the local clock. Refusing instead would have prevented the suspension of a rule that keeps the workers from running.
A restore is refused during a suspect clock step. `ClusterClock` no longer takes the first poll after a long gap, which has the time of
the last tick before it, for the present.

**Cost.** Without any coordinator, a query node whose clock is ahead delays a change, or extends a gap, by as much.

**Tests.** `TestRuleChangeAfterDowntimeUsesCurrentTime`, `TestGapOfRestoreAfterDowntimeEndsAtCurrentTime`, `TestClusterClockEstimatesTimeAfterEachPoll`.
