# Ending a stream without copying it

## Problem

A 10 s pause of one of three collectors at 160,000 spans/s ended two streams of about 350 MB each. Per-process counters
showed what followed: the survivors copied both to two workers, the resumed collector copied them again and lost the
commit, and that went on for 15 s. In the 6 s after the pause, object writes alone took 4.7 of 24 CPU-seconds, and about 3 more
went to buffers and transfers. The same copying had [collapsed the first run at 2M spans/s](scale.md).

## Options

| Option | Outcome |
|---|---|
| Close later | Not built: it moves the cost to a longer pause, and no cut is released meanwhile |
| Reuse buffers, or limit the copy's rate | Not built: the writes remain, and a slower close delays every window |
| Fix the length, and leave the records on the replicas | Chosen |

Every record up to the latest cut is already on both disks. Only the tail may be on one, so only the tail becomes an object.
The stream then counts as ended for cuts, and as open for drain, removal and redundancy.

The price is that redundancy returns when the stream is reduced, after about 45 s, and not after the copy. So a backlog of
up to 32 MiB is still copied, which covers a collector at 3,333 spans/s. So is any stream at shutdown or after 90 s.

## Measurements

First attempts at the two healthy collectors in the 15 s from the pause's start, with all nodes on 4 cores; one run each.

| Change | Spans/s | p99 | Refused | Error trace readable, worst |
|---|---|---|---|---|
| None | 190,000 | 8.0 s | 11,651 | 78 s |
| Finalization alone | 190,000 | 7.3 s | 7,218 | 62 s |
| [Throttled reads and waiting for a stream](overload.md) alone | 175,000 | 1.22 s | 0 | 64 s |
| Both | 175,000; 205,000 | 0.21; 0.32 s | 0 | 54; 53 s |

**Wrong guess:** the copy was the largest item of the profile, so it was taken for the cause. Removing it alone changed
the latency little.

**A mistake:** status called the cluster redundant once a paused replica answered again, although its stream was only
finalized. The independent check found that; 600 simulation seeds had not.

A repeat at 190,000 spans/s gave 371 ms for the pause, and 82 to 108 ms for four other faults. [The measurements](measurements-0.1.0.md#scale-and-sizing) have them at 266,000.
