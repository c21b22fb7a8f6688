# A client with a constant delay disputed downtime for good

**Found by** an independent tester (a model) of [the fix for client backlogs](bug-backlog-disputes-downtime.md), with `delayed_client_keeps_results_stalled`.

**Symptom.** After 70 s of downtime, with a lateness of 60 s and all requests 45 s late, empty PromQL results got status 503 without end. So they did if the clients became idle during a dispute.

**Cause.** `ComputeVote` counted every request that was over half the lateness late against the clocks. Only a won vote ended a dispute.

**Fix.** Collectors count their requests by delay, and the coordinator stores a decaying histogram. After downtime, a request supports the clocks if it keeps half of the margin
that the median request had before. Nothing changes for current clients. An upgrade [needs an estimate](bug-upgrade-keeps-delayed-clients-stalled.md). A dispute lapses after a lateness without votes, and windows still close by the confirmed time.

**Cost.** One atomic addition per request, and 16 numbers in each collector's report. If clocks are ahead and the dispute lapses, queries use the wrong time until the next vote, as they do before the first.

**Still open**, if most requests become that late only with the downtime, or are late beyond the whole lateness.
No fix is possible. Take a delay D above half the lateness, and a downtime T between D and 2D:

1. The cluster is down for T, and its clocks are right. From then on the clients' requests are D late.
2. It is down for T - D, and its clocks are D ahead. The clients are current.

Clocks, disks and requests are identical. To end the stall in 1, the cluster must follow the clocks. In 2 it then settles each window before any of its spans exist, and answers alerts with empty results.
If it also closes windows by them, it rejects retries within the lateness, which breaks "wrong clocks lose nothing". The stall ends with the first 5 s in which most requests are current.

A late client that pauses a minute before the downtime, while others continue, is this case too: the histogram forgets it. A longer memory cannot tell its return from 2, in which it stays paused.

**Tests.** `TestClientWithConstantDelayConfirmsDowntime`, `TestDisputeOfDowntimeLapsesWithoutRequests`, `TestDowntimeVoteAllowsForTheUsualDelay`, `TestUpgradeEstimatesTheClientDelay`. `TestClientWithNewDelayConfirmsDowntime` is expected to fail.
