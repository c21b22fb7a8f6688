# A trace ID with a large share of all spans

| Target | Result |
|---|---|
| A trace with a fifth of the spans does not set everyone's pace | **Not measured at full size.** The hot partition's capacity rose from about 400,000 to about 1M spans/s on one machine. The reference size needs 420,000, 5M spans/s need 1M, and 12M are **missed** |

## The problem

A client that reuses one ID sends all those spans to one partition. Such a trace soon has an error, so all of them are stored. An ID of zeros is rejected.

Profile of the workers with 150,000 spans/s, half of them in one error trace, on a busy machine:

| Step of the hot partition | µs per span | Capacity, spans/s |
|---|---|---|
| Store, which builds one block at a time | 2.0, and 2.4 with the attribute index | 400,000 |
| Decide, under one mutex | 0.21 | 4.7M |
| Merge and reduce | Not affected: they do not divide by trace | |

Store is the largest effect. Once it is a minute behind, the flow-control window closes for all partitions, and every result is late.

## Options

| Option | Why not |
|---|---|
| Spread the trace's spans over all partitions | Duplicates, lookups, forwarding and expiry all rely on one partition per trace |
| Several blocks in one commit | Forwarding identifies a block by its commit's revision |
| Several builds on the partition's own worker | It has 3 cores, and the memory for 2 builds |
| Let results ignore a late store | The outputs would grow without a bound, and sealing needs store's counts |
| **Other workers build the next blocks, and the partition commits them in order** | Chosen. No format or commit changes, and a failed build is repeated locally |

Only a partition with 3 times the mean input of the others does so, so a general backlog causes no extra copies. The builders are in its zone.

## Measurements

240,000 spans/s, half of them in one trace, with 5 workers on one busy machine. Each figure is the time from the start of the hot partition's first commit of a flush to the end of its last, for about 1.25M spans.

| Variant | Seconds |
|---|---|
| Local builds | 3.1, 2.7, 3.2 |
| Only full blocks are planned, and each is committed at once | 2.1 (1.1M spans), 3.4 (1.65M), 1.6 (0.9M), 2.3 |
| All blocks are planned before the first commit waits (kept) | 1.3, 1.2 |

The first variant blocked on its first build, and planned the others only afterward. These runs are **not checked**, because the checker cannot read a trace above 1M spans. A run with a trace of 790,000 small spans used remote builds, and passed its check.

## What remains

- Decide keeps 17 bytes per span for the lateness, so 400,000 spans/s need 4.5 GB on one worker (computed). At 2.4M they exceed its memory, and collectors then refuse spans.
- The partition still reads, sends and writes every stored span, and compacts its blocks on one core.
