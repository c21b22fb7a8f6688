# A quota dropped a gateway's queue after an outage

**Found by** an independent tester (a model), on six node processes. A team sent half of its quota through a modeled gateway that it shared. All collectors were down for 60 s.
The gateway then sent its queue at once, and `partial_success` rejected 15,100 of the team's 30,000 queued spans.

**Cause.** The buckets allowed a burst of at most 15 s, and forgot the quota that the outage had left unused. A shared request's excess is not retried.

| Option | Result |
|---|---|
| A burst of 5 minutes for all requests | No quota would hold in its first minutes |
| A retryable error for delayed requests | One team's excess would keep the gateway's queue full |
| No quota for delayed requests | None would hold behind a gateway that samples traces |
| **Unused quota becomes credit, for delayed shared requests only** | Chosen |

A request is delayed if a third of its spans are, so neither one host with a slow clock nor an SDK's batch uses the credit. A limited team has none, and neither has a new quota. A new coordinator grants all of it, unless it finds the team limited.

**Result.** The same run dropped no span. Neither did one at 83% of the quota, in which all nodes were killed.

**A second fault.** At first the delay was that of the newest span. Another tester (a model) then used a real OpenTelemetry Collector with `sending_queue.batch`, which merges its queue with new spans into one request.
Each outage of 12 s dropped 2 to 6 s of the spans of teams at 80% to 95% of their quotas. Lowering the delay to 3 s did not cure it. With the share of delayed spans, outages of 3, 6, 12 and 25 s dropped none.

**Cost.** Behind a gateway that always delays spans by 5 s, a team can exceed its quota by the last 5 minutes of unused quota. A queue of more than that still loses spans.

**Tests.** `TestQueueOfGatewayIsAdmittedAfterOutage`, `TestMergedQueueOfGatewayCausesNoRefusal`, `TestDelayedSpansExceedTheQuotaOnlyByTheCredit` and `TestOnlyDelayedRequestsOfSeveralTeamsExceedTheBurst`.
