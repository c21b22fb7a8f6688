# A client's backlog after downtime backdated rule changes and erased the outage

**Found by** an independent tester (a model) of the core, with `client_backlog_backdates_rule_change` and `client_backlog_erases_outage`. Release 0.3.0 has both.

**Symptoms.** While a client delivered its queue after 100 s of downtime, a deletion and a suspension took effect in the past: the rules counted 164 and 44 of 244 spans.
Three of seven windows of another downtime sealed without an `outage` warning, and an instant query returned a value from before the stop as current.

**Cause.** Queued spans vote against the clocks, so the cluster time returned to that of the stop. Rule changes took it for the present, and the outage was clipped to it.

**Fix.** The first requests of a backlog are identical to those of current clients after a short restart with clocks that are ahead. So the vote stays, and each decision takes the time
that is safe in both cases. Windows close by the earlier one. Rule changes, their rollout, outages and the staleness of results use the later one (`HasDisputedDowntime`). A correction of the clocks
moves the outage back by its size, and makes a set that is dated in the future due at once.

**Cost.** Results count as stalled during the dispute. If most nodes do start with clocks that are ahead, that has [a cost of its own](bug-restart-with-wrong-clocks.md). A restore is still refused until the vote is won, because a wrong gap would be permanent.

**Tests.** `TestClientBacklogBackdatesNoOutageOrRuleChange`, `TestCorrectionOfClocksLeavesOnlyTheRealDowntime`.
