# A client with a constant delay disputes downtime for good (open)

**Found by** an independent tester (a model) of [the fix for client backlogs](bug-backlog-disputes-downtime.md).

**Symptom.** After 70 s of downtime, with a lateness of 60 s and all requests 45 s late, empty PromQL results still got status 503 after 140 s. By the code that never ends.

**Cause.** `ComputeVote` counts a request that is over half the lateness late against the clocks, so windows keep settling by the old time.
Before that fix the same results were 74 s stale without a warning, which is worse, so the fix stays.

**No fix has been attempted.** `TestClientWithConstantDelayStopsDisputingDowntime` is expected to fail.
