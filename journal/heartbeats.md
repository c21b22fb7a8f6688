# Liveness from heartbeats

| Target | Result |
|---|---|
| A dead worker is detected within about 3 s, also the coordinator | **Met** for a killed one: 0.7 to 0.9 s, and 1 to 2 s for the coordinator. A silent host takes 3 to 4 s |
| A killed worker pauses evaluation for at most 10 s | **Met**: 7.7 s in one run with 600 collectors on separate machines. On one machine, with 42M to 47M spans in the partition: 6.0, 5.1 and 5.3 s |
| Overloaded and paused workers keep their partitions, and recover | **Met** in one run: no reload, and a final store lag of 41 s, against a limit of 75 and 323 to 344 before |
| The tick stays at 1 s while nodes are silent | **Met** in the simulator |
| The bytes that polls save, and what each change gains by itself | **Not measured.** The runs include the [fast load](recovery-experiments-0.4.0.md) and the [reducer assignment](reducer-assignment.md) |

## The problem

Three polls that each took over 1.5 s made a node unreachable, and timeouts of data calls made a link broken. Both measure load, and both moved partitions, which added load.
An overloaded cluster [recovered only without those moves](recovery-experiments-0.4.0.md). Yet a real failure took 3 to 8 s to detect, and 5 s more for the coordinator.

## Options

| Option | Result |
|---|---|
| Longer timeouts | The experiment's 290 polls end the livelock, and leave a dead worker's partitions for minutes |
| One heartbeat timeout of 3 s | Rejected on paper. The overload test pauses each worker for 10 s, so each would lose its partitions, and get them back |
| **Ask the kernel too** | Chosen. With `TCP_USER_TIMEOUT` and keepalive probes on the heartbeat's connection, a host that is gone fails it in 2.5 s, and a process without CPU time does not. That gets 12 s, a little more than a failover costs |
| Those socket options on every connection | Rejected on paper: 57,000 keepalive packets per second at 600 collectors, and a full receive window aborts the connection of a slow node |
| Heartbeats between all nodes that call each other | Rejected on paper: it doubles 28,800 connections. A link gets them only after a call has failed or waited 2 s |
| Trust the coordinator's list of dead nodes on all links | Rejected: it turns one broken link into an outage of that node. The list only shortens a link's own test to 250 ms |
| Progress frames during a long call | Not needed, once heartbeats end such a call |

A node that answers heartbeats can still be useless. The rules for that are in the [architecture](../docs/internals/architecture.md#liveness), and each has a guard against a common cause:

- The lag of a worker's metadata counts in cuts, which stop while etcd is down for everyone.
- A stall counts only during ticks, and only if few workers have one. Its timeout doubles, because a task that takes over a minute on any worker would otherwise never finish.

## Measurements

All on a shared 32-core machine with a load average of 20 to 70, so the times are pessimistic. In the overload run, the collectors admitted only about 150,000 of the peak's 240,000 spans/s, on average.

| Seconds until the partitions have moved | Simulator | Processes in network namespaces, to the second |
|---|---|---|
| Killed worker; coordinator | 1.0; 2.2 | 1 to 2; 2 |
| Cut-off worker; coordinator | 3.0; 3.0 | 3 to 4; 3 |
| Paused worker | 13 | 13 to 14 |
| Without etcd; with a stalled disk | 17; 35 | Not run |

The pause of evaluation was measured from a SIGKILL just as a flush fell due until that flush was evaluated, at 83,000 spans/s, with the workers on two cores. Without a fault that takes 2.8 to 4.6 s.
The loads took 3.7, 1.2 and 1.7 s. The script that took 58 s with 100M spans, until a query counted a later span, took 19, 19 and 26 s with 20M, 52M and 82M. Its generators were starved, so it did not reach 100M.

With 600 collectors and 24 workers on separate machines, profiles of the coordinator and three other workers have, in all, 0.05 cores in heartbeats, 0.04 in polls and 0.02 in ticks.

## Polls

A tick used to wait 1.5 s for a slow node, and then discard its answer, so a node that always took 2 s was never heard. Now the answer counts in a later tick, with the start time of its own poll,
which is all that the hold's proof needs. Its wall clock and its refusals' ages are used only if the poll took under 1.5 s, as before.

## What remains

- Behind a proxy that acknowledges packets itself, such as a sidecar, and on other systems than Linux, a silent host takes 12 s.
- A host that its hypervisor stops for 2.5 s is dead.
- A new coordinator knows the workers' liveness at once, but needs another 2.5 s for the collectors that were cut off with its predecessor.
- A handler is not told that its caller has left, so it must bound its own wait.

## Wrong guesses

- The first draft dated a new term by the time at which the worker's snapshot was last confirmed. With a watch that can precede the previous commit, which would shorten a hold. It now uses the time at which the worker first sees the record.
- A worker that reaches no other used to commit two ticks before it resigned, as a side effect of slow detection. Without them a sole worker would commit nothing, so that is now explicit.
