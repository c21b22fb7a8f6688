# A cut-off collector passed its health checks

**Found by** an independent tester (a model) of the clients: `cut_off_collector_stays_ready`.

**Symptom.** It refused every request, but `/readyz` and `grpc.health.v1` passed for 20 minutes, so a balancer kept sending it clients, which dropped spans.

**Cause.** A stream refuses records once a commit has run for 3 s. Only the append knew that. The health checks waited for the stream to be abandoned, which takes a poll.

**Fix.** `Appender.CheckCapacity`, from which the health checks, the connections' ends and the coordinator's view derive, has the same condition.
An idle collector that is cut off refuses nothing, and passes until about 5 s after its first request.

**Cost.** One more mutex acquisition per request.

**Test.** `TestIsolatedCollectorFailsItsHealthChecks`.
