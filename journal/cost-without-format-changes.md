# The cost per span after the changes that touch no format

| Target | Result |
|---|---|
| Half of the CPU time of commit 10e299f | **Missed:** 0.83 with light collectors, and 0.93 with busy ones. The prototypes of these steps had suggested 0.7 |
| A collector at 3,333 spans/s under 200 MiB | Met: 131 MiB, against 112 |
| Acknowledgment p99 under 0.5 s with 600 collectors | Met in one run on separate machines, without a fault: 0.36 s |
| Three checked pairs of each workload | Missed: one or two. Other processes then overloaded the machine, and the remaining runs failed or were stopped |
| A lower idle cost | Missed: 1.3 ms/s per collector, against 1.1 |

## Method

Commit 6808415 against 10e299f, which also compares all other changes between them. Each pair ran simultaneously for 90 s, on 32 shared Xeon cores with a load average of 25 to 45, in three zones without TLS.
The workloads are those of the Makefile, with 12 collectors in the fleet shape and 100,000 spans/s in the dense one. Each version ran under its own benchmark and checker, because today's expects the sums of histograms.
The steady state is the last 40 s. The whole run lasts until the last seal, so a third of it is idle. Compaction is not included.

## Results

Each cell has the first pair and then the second. An asterisk marks a run whose check timed out.

| Workload | Steady µs per span: before | After | Ratio | Whole run: before | After | Peak MiB of a collector: before; after | Bytes between zones: before; after |
|---|---|---|---|---|---|---|---|
| Fleet | 14.8, 15.0 | 12.4, 12.4 | 0.84, 0.82 | 17.1, 17.2 | 15.0, 15.0 | 112; 131 | 158; 149 |
| Capture | 14.6, 14.0 | 11.5, 11.7 | 0.79, 0.84 | 17.4, 17.0 | 15.1, 15.1 | 114; 128 | 149; 133 |
| Uneven | 16.3, 16.4* | 13.7, 14.0 | 0.84, 0.85 | 18.4 | 16.3, 16.3 | 207; 247 | 150; 145 |
| Dense | 11.2, 11.0 | 10.4, 10.3* | 0.93, 0.94 | 11.9, 11.6 | 11.3 | 281; 304 | 131; 127 |
| Tiny requests | 34.8, 35.1 | 32.7, 34.1 | 0.94, 0.97 | 44.2, 41.6 | 42.4, 44.4 | 101; 110 | 147; 141 |
| 12 kB of unique text | 299, 308 | 302, 310* | 1.01, 1.01 | 326, 328 | 330 | 229; 270 | 8,770; 8,830 |

**The worst run.** In the first dense pair the machine ran out of CPU time. The new version refused 1% of the attempts, with a p99 of 2.3 s; the old one refused none, with 0.7 s.
In the second pair both had a p99 of about 0.13 s and no refusal. The cause of the difference is unknown. Collapsing huge pages, which locks the address space, was not excluded.

The fleet's bytes between zones, by method: `append_stream` 67, `put_object` 64, `read_object` 10, `get_digests` 5, `get_verdicts` 1.

## An overloaded machine

[Later experiments](overload-comparison.md) found that huge pages caused this, and they were removed.

A last attempt ran 23 clusters at once on one 32-core machine with one disk, which was far too many. It measures no cost, and every check of the results passed. But **the new version mostly degraded more than the old**:

| Workload | Failed attempts: before | After | p99, s: before; after |
|---|---|---|---|
| Fleet | 1,030 | 15,831 | 8.6; 23 |
| Fleet, with an interval of 70 ms; the old compiler profile; no huge pages | | 13,847; 90,074; 1,202 | 23; 41; 9.5 |
| Fleet, with TLS and 24 partitions | 2,355 | 154,182 | 12; 82 |
| Capture | 253 | 743 | 7.1; 11 |
| Uneven, twice | 1,794; 1,792 | 3,963; 2,489 | 19, 18; 33, 25 |
| Dense, twice | 787,468; 738,808 | 714,640; 850,274 | About 120 in all |
| Tiny requests | 2,115 | 72,511 | 14; 54 |
| Unique text, twice | 100,248; 102,738 | 142,595; 138,079 | 33, 35; 68, 70 |

The cause is unknown, and may be any change between the two commits. The interval is not needed for it. The one run without huge pages was as good as the old version, but two runs of nearly equal
executables differ sixfold. On a machine with about one runnable thread per core, 32 calls that collapse huge pages took 50 ms in all, and delayed an `mmap` by at most 3 ms. That was not measured under overload.
The next experiment is one cluster short of CPU time, and one short of disk time, each with and without `GODEBUG=disablethp=1`.

## Each change by itself

| Change | Gain | Entry |
|---|---|---|
| A commit interval of 210 ms | 11% with light collectors; nothing with busy ones | [Commit interval](commit-interval.md) |
| Validating only new attributes | About 3% | [Attribute lookup](attribute-lookup.md) |
| Huge pages | 3 to 5% | [Huge pages](huge-pages.md) |
| Keeping connections | With TLS and 8 partitions per worker, 12% of the collectors' samples and most of 24% of the workers'; nothing in the table above | [Peer connections](peer-connections.md) |
| A new profile for the compiler | Not measured by itself | |

Tiny requests gain little from the interval: their median acknowledgment is 49 ms, so the short interval mostly applies. Probably a pool of HTTP connections at a high rate reuses one right after each reply, like a client that waits.

## What stands in the way

A profile of the fleet's collectors with TLS, kernel included, is flat: no function has over 6% of the samples, and the kernel has 11%.

| Step | Share | What would remove it |
|---|---|---|
| Parse, with keep rules | 21% | Dictionaries that outlast a record |
| Decoding each record twice | 11% | Reduce from memory |
| Rules and residuals | About 13% | Sharing keys and sorted values between rules |
| gunzip | About 7% | Nothing within the library |
| Encoding and compressing the record | 6% | Incremental records |
| Copying between the socket, TLS, framing and the request's buffer | About 3% | Reading frames without the library |
| Scheduler and monitor thread; allocation and collection | 5%; 3% | |

With unique text, S2 takes 41% of the collectors' samples: one compression and two decompressions. With tiny requests, the sockets' system calls take 16%, and gunzip's tables 7%.

An idle collector spends 45% of its samples on waking: the scheduler and the monitor thread. It has about a dozen timers a second, four of them for the new link checks. Aligning them would save about 0.1 µs per span, and was not tried.

On workers, store regrows its buffers whenever a garbage collection has emptied their pool. In the run with 600 collectors, growing slices took 6% of their CPU time.

**The wrong guess** was that the prototypes' gains would survive their constraints. The parser's came from vector instructions and from comparing no text. The interval's was for 280 ms. Their gunzip and timer slack were rejected.
