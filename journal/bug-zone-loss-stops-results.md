# The loss of a zone killed workers and stopped all results

**Found by** the project's own [run of the whole brief](whole-brief.md). The fixes below [were not enough](full-size-0.4.0.md). [Other mechanisms](full-size-failures.md) have replaced most of them, and fixed it.

**Symptom.** With 600 collectors at 2M spans/s, a zone's partition of 3 minutes killed five workers for memory. Sealing had not recovered after 40 minutes.

**Causes and fixes.** The causes are inferred from logs and code, not from a heap profile. Each reaction to the failure added load.

| Cause | Fix | Test |
|---|---|---|
| The workers got the backlog of every failed collector | Above four per worker, the surviving replica reduces it in place | `TestCollectorsReduceTheBacklogsOfALargeZone` |
| Partitions accumulated on the surviving workers | A soft memory limit, which placement respects | `TestPartitionMovesOnlyToWorkerWithMemory` |
| Decide grew without limit while a stream was missing | Collectors refuse [before it fills that memory](bug-stall-exhausts-worker-memory.md) | `TestMemoryIsBoundedDuringAStall` |
| Partitions moved while others loaded, and after one old snapshot | Balancing waits for the load, and an unready worker has five polls | `TestOnlyFailuresMovePartitionsAtOnce`, since [planned moves](planned-moves.md) |
| Streams became slow, and were taken over, while a partition loaded | That time is not charged | `TestSlowStreamIsNotChargedWhilePartitionLoads` |
| A slow stream that missed one poll made every span raw | It must be silent or unreadable for 20 s | `TestSlowStreamThatMissesOnePollKeepsReleasesConfirmed` |
| The coordinator resigned whenever two workers failed | It first asks other workers whether they reach them | `TestCoordinatorResignsOnlyIfAnotherWorkerReachesMore` |
| Timeouts from overload excluded workers | A worker must have a quarter of the broken links | `TestScatteredBrokenLinksExcludeNoWorker` |
| 200 digest fetches timed out 8 at a time, for 75 s | 256 at a time | None |

The fixes come from an unreleased branch, which ran the whole brief for 45 minutes with exact results. That branch also had standby workers, a faster replay, four reducers
per worker and staggered flushes. Those were left out as speed work, so its result does not hold for this code.

**Cost.** If no worker has the memory for a failed worker's partitions, no window settles until one is restarted or added. Status says so.
A missing pair now ends in a refusal of all spans instead of exhausted workers.

**A regression.** Placement first compared 50 bytes per span, garbage included, with the soft limit. An independent tester (a model) of the fix showed that a low `GOMEMLIMIT`
then prevented a failover that fits, and calculated the same for the manual's sizing. It now compares 32 bytes with the hard limit (`TestDocumentedSizeAllowsFailover`).
That figure is the former one without its garbage, and was not measured.
The refusal shared it, and another tester showed that a worker then exceeded its limit first. A threshold of 56 bytes failed too, and the refusal now [measures the memory](bug-stall-exhausts-worker-memory.md).
That measurement gave 21 bytes per span for traces of 25 spans, and 47 for traces of 2, so placement underestimates short traces.
