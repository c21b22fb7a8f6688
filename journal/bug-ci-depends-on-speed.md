# Cluster tests failed on a saturated machine

**Found by** runs of `.ci/run`, in which six packages of cluster tests at once gave two cores a load average above 35. etcd calls timed out in clusters without a fault.

| Failure | Cause | Fix |
|---|---|---|
| `TestMonitoring` got rule set 3 instead of 2 | A raw budget's suspension preceded the test's own | It requires that the printed set is the first with its suspension |
| `TestReopenBackUpAndRestore` got a `complete` trace | The backup began so late that the trace had been idle for `--trace-memory`, which is the documented condition | It derives the expected status from those times |

Three packages now run at once. The total CPU time bounds the run, and the simulation takes whatever they leave.
It therefore ends last, after over 30 minutes, so its timeout and the linter's are 80 minutes instead of 45.

**Unexplained.** `TestPromisesHoldUnderFaults/seed-1` once failed CI on an unreleased branch. The remaining output shows no violation, no excess of a resource and no
error until the traffic had ended, but lacks the failing line. Five runs of that branch on one shared core passed, as did 24 of release 0.3.0. Nothing shows that main has the cause.
