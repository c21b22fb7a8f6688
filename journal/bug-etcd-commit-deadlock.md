# A meta node deadlocked, and a zone's return then stopped the cluster

**Fixed.** Found in [the second medium-size run](medium-size.md). No release has it, because watches are newer than 0.4.0.

## What happened

One zone was cut off, which left two voters. Twelve seconds later one of them stopped applying entries. It still stored and acknowledged them, so the cluster kept running on the other for 3 minutes.
Then the leader needed the second voter for a read, or the returning member's admission did, and the quorum was gone. Which of the two was not established. Collectors kept acknowledging spans, and nothing settled until the hung node was restarted by hand.

## Cause

A goroutine dump showed three goroutines in a cycle.

| Goroutine | Holds | Waits for |
|---|---|---|
| A transaction's end | The store's lock, shared | The watchers' lock, exclusive |
| A watch's progress notification | The watchers' lock, shared | The store's lock, shared, behind a waiting writer |
| The member's periodic checkpoint, in `KV().Commit` | | The store's lock, exclusive |

etcd itself takes that lock exclusively only in the goroutine that applies transactions, so its inverted order is harmless there. Our checkpoint is older, and harmless without progress requests. The watches send those many times a second.

## Fix

All three callers of `KV().Commit` now commit the backend, which waits for a running transaction through another lock. `TestDatabaseCommitsDuringProgressNotificationsAndTransactions` hung in 4 of 4 runs before, and passes in 3 s.

A member that applies no committed entry for 60 s now restarts its process. The tests cover only that decision. In one run of a build that blocked the backend, the member restarted after 60 s, and rejoined in 0.3 s.

**Open:** the backend can be replaced by a snapshot between the two calls of a commit, which would end the process; that was not seen.

**Wrong guess:** that the returning zone's 500 collectors had overloaded etcd.
