# Huge pages made an overloaded collector slower

| Target | Result |
|---|---|
| No more refusals under overload than commit 10e299f | Missed with huge pages for the heap and the code, so they are removed. Met without them for a collector on its own core. Not resolved for 15 nodes on one core |
| The mechanism | Not measured |

## Problem

On an oversubscribed machine, the version after the [cost changes](cost-without-format-changes.md) refused far more attempts than 10e299f. The suspects were [huge pages](huge-pages.md),
the overload detectors with the longer interval or the new reduce, and the flow-control throttle.

## Method

`experiments/overload-comparison.sh` runs six clusters on 16 cores for 40 s, with 1,400 rules and one attempt per request. Results are not checked. Two variants ran at a time, alternately with the other two and
exchanging their cores, on a 32-core AMD EPYC virtual machine with Linux 6.18 and the mode `madvise`. In all but the first run, its CPUs waited for the host's for 10 to 18% of the time.
One run of "huge pages" and `disablethp=1` exceeded its timeout of 80 s, and has no result.

## Results

Percent of the offered spans that were acknowledged, in each run. The three rates are about 0.8, 1.5 and 3 times the capacity of a core.

| Case | 10e299f | Huge pages | Huge pages, interval of 70 ms | `GODEBUG=disablethp=1` |
|---|---|---|---|---|
| One collector on one core, 85,000 spans/s | 100, 100, 100 | **33, 85** | **98, 54, 50** | 100, 100 |
| The same, 165,000 | 55, 59, 52 | **40, 27** | **32, 36, 34** | 62, 64 |
| The same, 330,000 | 19, 16, 20 | **9, 9** | **7, 8, 16** | 19, 17 |
| 165,000, with `GOMEMLIMIT=200MiB` | 29, 30, 42 | 28, 37 | 30, 17, 31 | 37, 31 |
| 15 nodes on one core, 100,000 | 63, 80, 84 | 70, 65 | 54, 57, 81 | 75, 94 |
| 15 nodes and 12 busy loops on one core, 40,000 | 87, 100, 100 | 99, 99 | 84, 98, 98 | 100, 100 |

At 85,000 spans/s the acknowledgment's p99 was 0.2 to 0.5 s without huge pages, and 1.2 to 5.6 s with them.

The regression is real, and the switch for huge pages alone removes it. That excludes the interval and the new reduce. The throttle starts at a backlog of two minutes, which these runs cannot reach.

The probable mechanism: a collapse copies 2 MiB while it locks the address space, on the collector's only core. In a virtual machine the new page may also lack the host's memory.
A growing heap needs up to 128 of them in a row. The queue detector sees that delay as overload, and derives its limit from the low rate during it.

## Decision

The code is removed, which gives up 3 to 5% of the CPU time. It is in `experiments/huge-pages.diff`. An option would let users trade that for refusals below capacity, which nobody should.
Spacing the collapses was not tried. The large tables of decide still request huge pages, without a collapse; the last column includes them.

After the removal, one simultaneous pair gave these percentages, in the order of the table: 96, 38, 17, 33, 52 and 76 for 10e299f, and 95, 47, 17, 32, 50 and 61 for the new version.
The last case is worse, but it varies from 76 to 100 for 10e299f alone. No test asserts a rate, so the script is the check.

**The wrong guess** was that a collapse is cheap, because 32 of them took 50 ms on another machine.

Both versions acknowledge only about 60,000 spans/s of 330,000, against 95,000 of 165,000, and about 55,000 under the memory limit, with a p99 above 20 s. That was not investigated.

## Cost without huge pages

The Makefile's fleet shape with 12 collectors and its dense shape with 100,000 spans/s, for 90 s, each version under its own benchmark. The versions alternated, with a start every minute,
so consecutive runs overlapped by 30 s of traffic, on separate cores: 4 for a fleet run and 6 for a dense one. All checks passed, and no attempt failed.
The virtual CPUs waited for the host's for 15% of the time that they ran, which probably explains the ranges.

| | Steady µs per span | Whole run | Acknowledgment p99, ms | Peak MiB of a collector |
|---|---|---|---|---|
| Fleet, 10e299f | 19.2, 15.9, 18.9 | 23.1, 19.2, 21.0 | 143, 114, 125 | 117, 114, 116 |
| Fleet, new | 13.8, 14.5, 15.0 | 18.8, 18.0, 19.1 | 244, 230, 239 | 123, 119, 123 |
| Dense, 10e299f | 12.5, 10.9, 12.2 | 13.6, 12.0, 12.7 | 190, 93, 100 | 289, 276, 288 |
| Dense, new | 10.1, 10.6, 11.0 | 12.1, 11.8, 12.4 | 249, 98, 120 | 276, 269, 285 |

The ratios of the steady medians are 0.77 and 0.87. The dense ranges overlap.
