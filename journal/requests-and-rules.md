# Requests, rules and a collector's fixed costs

| Target | Before (3c4feb0d) | After |
|---|---|---|
| Request handling in 0.25 µs per span | 2.2 with TLS, of which gunzip is 0.7 | **Missed:** under 0.1 less |
| Rule evaluation in 0.3 µs | 1.3 to 1.9 in a collector | **Missed:** 0.83 of that in `BenchmarkFlush`, and 0.99 with the capture |
| The cause of a busy collector's doubled memory | 426 to 529 MiB | Found. 317 to 327 MiB, but 426 to 455 with the later [long dictionaries](long-dictionaries.md) |
| A collector at 3,333 spans/s under 200 MiB | 116 to 143 | Met on one machine: 142 to 151 with long dictionaries. **Not measured** in a large cluster, where the largest had 190 to 230 before both changes |
| 14,000 rules in 20 or 30 µs | 35 to 38 | **Missed:** 35 and 38, in one run each. `BenchmarkManyMatches` takes 0.92 of its time |
| 85% of the goodput at three times the capacity; with 8,000 connections | 71 to 82%; 39 to 49% | **Missed:** 60 to 69%; 40 to 43%, of 143,000 spans/s. That run offered 3.1 times the capacity, and lasted for two minutes instead of one |
| 1M spans/s on 8 cores | 0.9 to 1.0M for a minute, then about 0.7M | **Missed:** 0.85 to 0.89M after the first 30 s, in one run of two minutes |

**Not measured:** the rate of a client that waits for each reply, whose detection and intervals did not change, and the workers' gain from the stack's growth.

## Method

Profiles are from `perf record -e cpu-clock -g`, on a 32-core Xeon virtual machine with a load average of 5 to 75. Compared versions ran at the same time, and benchmarks shared one core.
Two equal clusters differ by about 4%, so a small change is judged by its own step in the profile. The last three rows above are from `experiments/collector-throughput.sh` on an AMD EPYC machine without other work, and their results were not checked.

## Where the time goes

CPU µs per span of the collectors at 3c4feb0d, with the kernel. The fleet has 6 collectors at 3,333 spans/s with TLS, and the dense shape 3 at 33,333 without it.

| Step | Fleet | Dense | What it consists of in the fleet |
|---|---|---|---|
| Reading and framing | 1.19 | 0.72 | Three copies 0.22, system calls 0.18, AES 0.13, headers 0.18, allocation 0.08 |
| Writing responses; polling | 0.24; 0.10 | 0.21; 0.05 | The kernel has 0.20 of both |
| gunzip | 0.70 | 0.71 | 4 ns per byte, on 30% of the requests |
| Rules and residuals | 1.34 | 1.47 | Traversal 0.50, grouping 0.27, folding 0.23, encoding 0.28 |
| Scheduler; monitor thread | 0.26; 0.18 | 0.16; 0.07 | About 20 wakeups per second |
| Garbage collection; stack growth | 0.31; 0.08 | 0.13; 0.04 | Page faults are under 0.05 in the whole process |
| Parsing, streams, decoding and calls | 6.8 | 5.5 | |

**The limit of 0.25 µs is below the kernel's part,** which is 0.38 here. With AES and the library's gunzip, no server can take less than 1.2.
Rules take about 100 steps of a loop over rows per span, at 2 to 3 ns, 2.5 evaluations of a distinct value at 75 ns, and 0.41 groups at 600 ns. No source line has 6% of their time.

## What each change gains

| Change | Gain by itself |
|---|---|
| The key vectors of the fields that the previous batch read often are built in one pass over the codes | 5% of the rules' time |
| Values with the same targets in an index share one route | 6% |
| A resource field's vector is built by runs, and the scan of a union's marks is unrolled | 2% together |
| Exemplars have a score in their row, are found without branches, and are stored in 32 bytes without a pointer | 14,000 rules: this step fell from 2.9 to 2.0 µs. 1,400 rules: nothing |
| A union marks its rows, and then scans the marks | 1.1 to 0.4; nothing |
| Quantile values are sorted from the low digit, and short lists without branches | 2.7 to 1.7; about 0.01 |
| DATA frames are read into pooled buffers, and a wait without a timeout has no `select` | 0.02 µs each, and 16 KiB per connection |
| A new goroutine grows its stack once, while that has one frame | 0.10 to 0.02 µs |
| A heap of up to 128 MiB may have 25% of garbage instead of 50% | The peak fell from 153–175 to 142–151 MiB. The cost of collecting was not resolved |

The three steps with 14,000 rules are from two consecutive profiles, in which the unchanged steps differ by up to a tenth. All changes together, applied to 3c4feb0d, in three simultaneous pairs of 40 s:

| Collectors' CPU µs per span | Before | After |
|---|---|---|
| Fleet, with TLS | 13.1, 11.9, 13.5 | 12.4, 11.8, 13.1 |
| Capture | 10.3, 9.9, 10.1 | 10.1, 9.5, 10.0 |
| Tiny requests | 31.3, 29.2, 30.2 | 30.5, 29.2, 29.5 |

That is 2 to 3%, which is within the noise of one pair, although no pair is worse. The last pair of the first two rows was sealed and checked, without a violation.

A new compiler profile, taken at 509fd084, gave 11.6 and 10.8 µs in the fleet shape, against 11.5 and 11.6 with the old one, in four simultaneous runs. That is no resolved gain.

## Memory

[Parallel reduce](parallel-reduce.md) caused the doubling. At 33,333 spans/s it had three workers by its estimate, each with an evaluator of 25 MiB and a batch of 14, and copies of two rounds of records, which were 78 MiB.
A worker now gets 500 ms of work instead of 250, and a chunk has at most 6 MiB instead of 12. By those estimates a busy collector's flush takes up to 0.25 s longer.

## One collector on 8 cores

At 1M spans/s the process uses 7.2 cores. Once the second pass begins, one flush exceeds its interval, and the limiter admits only 45% of its limit until reduce is idle. The rate fell to 0.3M for 15 s, with 5.4 to 6.8 cores in use, and recovered over a minute.
The refusals hardly shortened a flush, because reduce cannot use all cores. They were allowed from 80% of the cores on, measured as the average of the maximum of two varying samples, which is too high.
Now the two are averaged separately, and the threshold is 90%.

| Thousand spans/s in each 30 s | 1 | 2 | 3 | 4 | Highest lag of reduce, s |
|---|---|---|---|---|---|
| f6afa983, before long dictionaries | 928 | 978 | 730 | 961 | 46 |
| 522ed0b3 | 894 | 832 | 695 | 857 | 44 |
| The new threshold | 933 | 886 | 846 | 861 | 51 |

These are single runs of different commits. The direct control had 746, 723, 512 and 719, but its CPUs waited for the host's for 6% of the time, so **the gain is not established.** The target needs about 15% less CPU time per span.

## Overload

At 7,600 requests/s, the request path takes 36% of the core, or 47 µs per request, and most of them are refused. The kernel has 9% of the core, finding the sender in gzip data 8%, and headers 4%.
The target leaves 15%. One core admitted 101,000 of 450,000 spans/s at 522ed0b3, and 93,000 in the last run, beside more other clusters. Whether the new threshold has a part in that is unknown.
Without the sender's name the light senders [lose their guarantee](bug-light-sender-behind-proxy.md), and nothing else is large.

## What failed

| Tried | Result |
|---|---|
| Advising huge pages for 128 MiB of the heap at the start, without a collapse (`huge-page-advice.diff`) | 74 to 80 MiB of huge pages, and no gain in two runs: 244 against 245 ms/s, and 145 against 142 |
| A vector of each numeric attribute, for comparisons with constants and for arguments (`number-vectors.diff`) | 758 against 740 ns per span. The costly conditions have arithmetic |
| Prefetching the values that a loop will evaluate (`value-prefetch.diff`) | 778 against 766 |
| The loop of `findRoutes` as a function without calls | Under 1% |
| Not shrinking stacks | Nothing beyond the growth at the start |
| Batches of a third, and of three times, the growth with 14,000 rules | 30.2 and 28.7 µs, against 29.9. The evaluator's memory limits them to 12,000 rows |

## Not built

- A faster gunzip, which is the largest single item. One of our own [was rejected](hot-path-0.4.0.md), and `github.com/intel/fastgo` could not be downloaded.
- Stricter detection of waiting clients. False detections and probes add a fifth to the fleet's commits, or about 0.2 µs, but each remedy delays a client that does wait.
- Numbering group keys once per table, so that rules neither hash nor sort them. By the profile that saves 4 µs with 14,000 rules, and adds a lookup for a rule with millions of groups.
