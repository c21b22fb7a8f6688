# Sealing stayed 242 s behind after an outage of etcd (explained)

- **Found by** an independent tester (a model), in one of two runs. Two of three meta nodes were down for 200 s. Three minutes later the oldest window waited for "hold", and status had no problem.
- **A wrong guess** blamed the cut records. In nine simulated runs whose coordinator survived the outage, sealing was 55 s behind, as usual.
- **Cause,** inferred from the same symptoms. If the coordinator restarts too, its uptime lacks the outage, which then looks like a [step of the clocks](clock-steps.md). Only later requests confirm that.
  Without them, six runs were 233 to 245 s behind. Windows still closed at their usual rate, so the oldest one was nearly always in its hold. With requests, three runs were 57 to 64 s behind.
- **Fix.** The window's `waiting_for` now names the step. The delay stays: it keeps wrong clocks from closing windows, and ends with 5 s of requests. It now [occurs only if no worker outlasts the outage](bug-metadata-outage-as-downtime.md).
- **Test.** `TestSealingAfterOutageWaitsOnlyForRequests`.
