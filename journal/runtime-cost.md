# Where the CPU time went

> Partly superseded: [batched reads](batched-reads.md) replace the commit interval.

The baseline cost 57 µs per span on 2 cores, and 96 to 100 on a 32-core virtual machine, against a roofline of 5. The
guess was rule evaluation. A profile with kernel stacks (`perf record -g`) said otherwise: at 10,000 spans/s, 59% of the
collectors' time was in system calls, and 24% in Go's monitor thread alone, which Go's own profiler does not show.

CPU µs per span of the whole default cluster, one run each, side by side on the 32-core machine, seconds 42 to 62:

| Change, by itself | 10,000 spans/s |
|---|---|
| None (with segment reuse) | 92.9 |
| GOGC scaled to the load | 91.1, with 120 MiB more memory |
| GOMAXPROCS follows the cores in use | 73.8; acknowledgment p99 rose from 32 to 90 ms |
| [A commit interval of 40 ms](log-cost.md) | 71.2 |
| Timer slack of 4 ms | 65.6 |
| All four | 41.1 |

At 300,000 spans/s all four took 32.1 to 20.2. The GOGC change is within the noise at this rate. It stays because it
also lowers the garbage allowance of large heaps to 50%, which is what bounds a worker's memory.

Measuring from second 75 instead, and after the work on [the rule index](rule-index.md) and
[the fold](exact-aggregates.md), gave 27.2 and (at 200,000 spans/s) 12.8. Much of that step is the later start: on this
kind of machine the first touch of a page is very expensive, and it was a quarter of the workers' time.

## Against the roofline

From `make bench BENCH_FLAGS='--profile ...'` at 200,000 spans/s with 8 collectors. This run had an additional rule with
11.6M groups per minute, which accounts for most of the residual and merge rows.

| Step | Roofline, µs | Measured | What remains |
|---|---|---|---|
| Receive | 0.8 | 3.5 | gRPC, net/http and TCP per 50-span request; gunzip is 0.6. The roofline left these out. |
| Validate | 0.4 | 0.7 | |
| Log | 0.9 | 1.6 | S2 takes 0.9 on these spans, which compress to 143 bytes, not 87. |
| Decide | 0.2 | 0.6 | One cache miss per span and per trace. |
| Read and scan again | 1.1 | 0.9 | |
| Rules | 0.7 | 2.2 | A flat profile: 13 trie nodes and 15 fields per span. |
| Residuals and merge | 0.3 | 3.1 | About 1.0 without the large rule, by the kernel profile. |
| Store, with object writes | 0.6 | 1.8 | Kept spans are compressed twice: S2 to ship, zstd to store. |
| Scheduler, garbage collector, etcd, calls, polls | 0 | 1.6 | |
| Not seen by Go's profiler | 0 | 2.0 | |
| Total | 5.0 | 17.9 | |

The target of twice the roofline is missed. No single item is left whose removal would close the gap. Not tried: a
hand-written HTTP/2 server (up to 1.5 µs, against the rule to use well-kept libraries), and storing the collectors'
blocks without merging them (0.9 µs, but lookups would then read one block per collector).

## The variants

One run each at 10,000 spans/s for 80 s with a 20 s window, all at once on the 32-core machine beside the fault tests.
[The measurements](measurements-0.1.0.md#scale-and-sizing) have the table. The worst is one span per request, at 166 µs: that is the cost of a request in the gRPC and
HTTP libraries and the kernel, and was left as it is.

## Tried and not kept

Two runs each at 70,000 spans/s, in the workers' CPU µs per span. Without either change: 2.75 and 2.93.

| Change | Result |
|---|---|
| S2 instead of zstd for new trace blocks | 2.36 and 2.44, for about 25% more bytes until compaction. Part of the gain only moves work past the end of a short benchmark |
| Dropping written objects from the page cache | 2.78 and 2.89: nothing |

## Refreshing the compiler's profile

The later features cost [about 5% at 10,000 spans/s](baseline.md). The guess was the stale profile. **It was wrong.** Twelve
clusters ran at once, each on 2 cores with its generator:

| Build | Spans per CPU-second |
|---|---|
| `61e4337` | 35,191; 34,149; 36,519; 38,023 |
| `c642e08` | 36,123; 35,026; 34,364; 34,286 |
| The same with a new profile (`21ff544`) | 33,296; 33,445; 33,975; 34,404 |

The new profile gains nothing here, and may lose 3%; the ranges just overlap. The cause of the loss was not found.
An idle default cluster uses 2.5% of a core, over half of it in etcd and its connections, which is a fifth of such a run.
