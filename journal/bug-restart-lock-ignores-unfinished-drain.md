# The restart lock ignored an unfinished drain

- **Met:** exact results and complete error traces in eight runs of five workers with 100 spans/s: a rollout of two groups, crashes of the lock's holder and of a waiter, three drains, no quorum, repeated signals, and stops of all nodes.
- **Missed:** the holders of an object that has lost both copies never rejoin. It is a known issue, because their reports do not distinguish that from a copy that can still be restored.
- **Not measured:** any pod or kubelet, and high load.

An independent tester (a model) stopped a worker, started its drain, and sent SIGTERM to another worker. That one stopped within a second, with 16 objects left on the first.
The drain stayed at 7 objects until the second worker returned, so both holders of those were down. The lock treated every unreachable, draining node as one that had left.
It now also requires that the coordinator's audits show nothing that depends on the node.

| Other defect | Fix |
|---|---|
| Only SIGKILL ended the wait for the lock | SIGINT ends it. A second SIGTERM does not, because a supervisor may repeat it |
| The liveness probe had no grace period, so Kubernetes would apply the pod's 62 minutes to a hung worker | The probe has 120 s |
| The number 268435456 in `extraArgs` became `2.68435456e+08` | Numbers are written as JSON |
| A failed renewal of role credentials failed all requests during the last fifth of their lifetime | They stay in use until they expire |

A wrong guess: an upload aborts the other uploads of its key, so it might corrupt one that is completing. In 48 pairs of concurrent uploads to SeaweedFS, 17 uploads failed, and every object was intact.
