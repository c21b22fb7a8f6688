# A restart with clocks that are ahead left false outages

**Found by** a developer (a model), as the cost of [the fix for client backlogs](bug-backlog-disputes-downtime.md), and reproduced in the simulation.

**Symptom.** Most nodes restart with clocks that are ahead. Until the correction, results count as stalled, and rule changes are late by the error. The windows that sealed meanwhile
kept an `outage` warning for good, so `rate` omitted them.

**Cause.** The clocks' lead counts as downtime, and their correction only moved the outages of unsealed windows.

**Fix.** The tick that sees the correction also corrects the stored outages, under the merge cursor that guards them.

**Cost.** One merge commit may be repeated. If the downtime was real, and most clocks wrongly step back while it is disputed, sealed windows now lose their warning too.

**Still open** until the correction. No fix is possible. Compare two histories, for any D above a minute:

1. The cluster is down for D, and its clocks are right. Its clients then deliver their queues in order, at the rate at which they fill.
2. It restarts at once with clocks that are D ahead. Its clients are current.

Clocks, disks and requests are identical. In 1, the newest results are D old and lack what clients dropped, so they must count as stalled, and a change must not take effect
before the clocks' time. So the same holds in 2. Moving the change after the correction would break the time that the command has printed. Refusing it would prevent every
suspension while queues are delivered. A later change of the same rule replaces it.

**Tests.** `TestCorrectionOfClocksRemovesFalseOutageFromSealedWindows`. `TestRestartWithWrongClocksStallsNoResultOrRuleChange` is expected to fail.
