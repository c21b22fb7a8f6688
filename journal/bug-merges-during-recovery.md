# Compaction delayed the recovery from an overload

`TestCapacityOfWorkersIsExceeded` failed for seed 0 from commit 7a6c989c on, and later passed without a named fix. An independent tester (a model) examined why.

**Cause.** Compaction merged the objects of the peak while the pipeline was catching up, on the same saturated core. The seed's schedule decides when, and commit 7a6c989c only changed that schedule.
Commit 19a582e8 then postponed merges during a backlog, but only until merge had caught up. Store can be 150 s behind at that time.

| Merges wait | Failures in 8 seeds of 3 variants | Worst delay of settling; of store, in the last 30 s |
|---|---|---|
| Never | 2, both of seed 0, with exactly the figures of the failing commits | 40.5 s; 77 s |
| While merge is behind | 1: seed 5 of `paused` | 25.5 s; 84.5 s |
| Also while the partition's store is behind | 0 | 24 s; 58 s |

**Fix.** The last row. In seed 5, store is current about 60 s earlier. The limits are 30 s and 75 s, and the test is unchanged. Merges still wait at most 10 minutes.
