# One log for all replicas of a node

At 3,333 spans/s per collector, a kernel profile of 6cbe4fe gave 2.3 µs per span to the streams' fdatasync, 0.6 to their
writes, 1.8 to calls between nodes and 2.6 to the scheduler. Each cycle, a collector synced its own stream and, in another
file and at another time, its predecessor's. The target was 45% of that cost.

## Measurements

`BenchmarkCommitCycle` runs a ring of three processes with the real streams and transport. Each appends 20 KB every 50 ms
to reused files. The figures are process CPU µs per node and cycle, one run of 240 cycles each. The two versions ran at
the same time on a 2-core virtual machine with a load average of 35 or more, so only a row's ratio means much, and the
latencies mostly show the load.

| Cycles | A file per stream (23ff1b7) | Shared log (4a382b1) | Ratio | fdatasyncs | Append p50, ms |
|---|---|---|---|---|---|
| Aligned | 537; 578 | 400; 390 | 75%; 67% | 2 to 1.02; 1.05 | 12 to 10; 18 to 11 |
| Aligned, TLS | 894; 733 | 609; 586 | 68%; 80% | 2 to 1.02; 1.30 | 16 to 10; 51 to 29 |
| Aligned, 5 to 9 ms more per fdatasync | 831 | 578 | 70% | 2 to 1.00 | 26 to 19 |
| Unaligned | 776 | 694 | 89% | 2 to 1.99 | 11 to 8 |

The collectors of 6cbe4fe were unaligned. So alignment and the shared log together take 776 µs to about 395, or 51%,
though those two runs were not simultaneous. **A cycle misses the target.** Per span it is met only with the longer
interval of 70 ms, and that is a computation, not a measurement.

Bytes written to disk per cycle fell from 48,200 to between 41,800 and 43,900, for 40,016 bytes of records. Padding a
commit to the end of its page, by itself (the unaligned row), gives 44,900.

What remains, by `perf`: fdatasync 24%, sending 15%, the monitor thread 14%, the scheduler 12%, receiving 6%, the write 6%.

## Decisions

- **When to sync.** A node sends its batch to its peer at once, and only the fdatasync waits, so no delay travels along the
  ring. Waiting for every open stream would always time out, because standbys are idle. A schedule on the wall clock would
  make a wrong clock cost latency in every cycle. Instead, a stream waits at most 8 ms for those that shared its previous
  round. A dead neighbor then costs one wait. A history of 16 rounds was considered, and would have cost five.
- **Finding extents after damage.** A fixed magic number could occur in a span, or in the stale part of a reused file.
  The marker is random, and is in the file's name.
- **A lagging stream** pins the other streams' bytes in its segments. Copying its records to the head of the log would be a
  second write path. Closing the stream already exists, so that happens beyond both 512 MiB and the unreduced bytes.
- **The costs.** A failed fdatasync freezes all streams of its commit. A restart reads every extent header. A read takes one
  system call per extent, and the index 32 bytes of memory. A closed stream's files wait 25 s for reuse.

## Tried or considered, and not kept

| Change | Result |
|---|---|
| Together: calling the peer from the writer's goroutine, no read that ends in `EAGAIN`, a 32 KiB read buffer, and no timer for an event that is set | 368 and 365 µs against 400 and 390: 7% of a cycle, or about 0.15 µs per span. The experiment had no hedging, which would have to move into the waiting requests, and no TLS. It is the next thing to build |
| One wakeup for the loops of each second | Polls, the disk probe and the other loops took about 0.1 µs per span in a cluster's profile, without their wakeups. Not built |
| Reusing a file without renaming it | It saves one directory sync in 200 commits. Not built |

## The deliberate defect

With `acknowledge-after-earlier-fsync`, a peer acknowledges a record when the fdatasync that was running at its arrival ends.
Power loss alone cannot expose that, because the owner has a copy. The simulation therefore cuts all power at the instant of
an acknowledgment, and empties that collector's disk. The checker reports a missing span at the second seed.
