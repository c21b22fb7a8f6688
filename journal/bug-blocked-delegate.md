# A blocked delegate kept its tasks for a minute

An independent tester (a model) gave a [delegate](slow-hosts.md) without a partition each fault that an owner had, in the simulator. These are the worst settling delays in seconds, with 11 without a fault.

| Fault | Of an owner | Of a delegate |
|---|---|---|
| Killed, or cut off | 11 | 11.5 |
| Paused | 16 | 11 |
| Without the metadata | 20 | 11 |
| Stalled disk | 14 | 14 |
| Each fsync takes 1 s; 3 s | 20; 16 | 17; 14 |
| **Its merge does not commit** | 23 | **71, and now 22** |

**Cause.** The detector of blocked workers omitted delegated tasks, so only the timeout for stalls applied.

**Fix.** A delegate whose task lags for 10 ticks in which it does not compute is no delegate for 10 minutes. Each task causes that once in 10 minutes, so one that is blocked on any worker does not move forever.
The tests are `TestFailedDelegateLosesItsTasksInTime` and `TestBlockedTaskChangesItsDelegateOnce`.

`TestPromisesHoldWhileDelegatesChangeUnderFaults` changes the delegates every few seconds during random faults, with joins, splits, large rules and exports. Before the fix, 80 runs of it found no violation.
