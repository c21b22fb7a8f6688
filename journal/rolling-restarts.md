# Rolling restarts, and the Helm chart

- **Met:** no search fails during a rolling restart of real processes. The chart installs, upgrades, keeps a scaled count and refuses unknown values on Kubernetes' API server.
- **Missed:** the guarantee ends with `restartLockTimeoutSeconds`.
- **Not measured:** any pod, kubelet, controller or autoscaler; Helm 3; restarts under ingest load; the verification time of full disks, which paces a restart.

## Problem

An independent tester (a model) restarted the chart's processes as Kubernetes would, and 60 of 131 searches got status 503. There are two causes.

1. A pod was ready before it had its copies again.
2. The core and worker groups are two StatefulSets, which Kubernetes updates at once. No readiness check stops each from deleting its first pod.

## Options for the second cause

| Option | Result |
|---|---|
| A disruption budget | It covers evictions only |
| One StatefulSet for all workers | Rejected on paper. It needs roles by ordinal, and every volume of the released worker group would have to be drained |
| `OnDelete` for the worker group, or a `partition` | Rejected on paper. An upgrade would need a second step, or a job with permissions in Kubernetes |
| A lock in etcd, which a node takes after SIGTERM | Chosen. It also covers `kubectl delete pod` and other supervisors |

The lock has no lease, because a lease would expire exactly when its holder is down. The holder's next registration voids it.
A stop of the whole cluster would wait for the timeout, so nodes also record their requests, and all stop once all have asked. Those that lose the quorum before they see that wait 30 s.

The lock is off by default: a supervisor that kills the node while it waits turns a clean stop into a crash.

## What each part gains

`make test-dist` runs the chart's arguments as processes, with a search for 60 stored traces every 50 ms. Each pod is down for 2 s.

| Run | Without | With |
|---|---|---|
| `rejoined`: three core pods without the lock, each of which loses its blocks | 108 of 181 searches fail, and blocks are lost for good | None fails, in 5 runs |
| The lock: three core pods, two workers and a collector | Two workers are down at once. No search failed in that run, so that pair probably shared no block | At most one is down, and no search fails, in 4 runs |

These tests take one to two minutes and tolerate no failed search, so CI runs only the unit tests of both decisions.

## The chart

Helm 4 applies on the server, so `replicas` conflicts after `kubectl scale`. Omitting the field would reset it to 1, and leave no value to set it with. The chart instead applies the live count until its own value changes.
The memory limit defaults to the request, because a fixed default would be below the requests in existing values.
Only collectors are autoscaled: a worker needs a drain, and a query node does not remove itself.
