# The final costs per span

| Per span | Target | Measured at 50d0ccff |
|---|---|---|
| CPU time at 3,333 spans/s per collector | Half of 0.4.0 | **Missed:** 0.96 to 1.02 in the steady state, and 1.01 to 1.06 until the last seal. Both are on one machine and without compaction |
| CPU time with busy collectors | Half | **Missed:** 1.02 to 1.05, and 1.03 to 1.06 |
| CPU time at the large size, relative to the reference size | 1.15 | **Not measured.** See [the earlier run](large-size.md) |
| Bytes between zones | 120 | Met: 105 and 100, from 157 and 130. With 6 collectors and compaction, 119 before the last seal and up to 9 after it |
| One collector on 8 cores | 1M spans/s | **Not measured.** [It was missed](cache-misses.md#overload-and-8-cores), with 0.65 to 0.99M |
| 1,000 rules that match every span, on 3 cores, with 20 groupings and arguments | 100,000 spans/s | Met in two runs of 90 s. **Missed** in the third, which refused 3% |
| The same without sharing | 50,000 | **Not established:** one run admitted 50,000 for 60 s with a rising lag, and hit its timeout of 155 s before a check result |
| 14,000 rules, of which 500 match | 20 or 30 µs | **Missed:** 39 to 40 in the collector, and 70 to 73 in all, until the last seal |
| A collector offered three times its capacity | 85% | **Not measured.** [It was missed](cache-misses.md#overload-and-8-cores), with 65 to 77% |
| A service graph and 50 other rules across spans | 15%; 60 bytes | **Missed** in [separate runs](cost-of-rules-across-spans.md): 33% and 72 |

## Method

Commit 50d0ccff against 10e299f, each with its compiler profile and its own benchmark, on a virtual machine with 32 AMD EPYC cores. The benchmark of 0.4.0 had `experiments/unique-text-0.4.0.diff`.
Every run of Spanfold in the tables passed the large check, which compares all counts and a sample of the rules and traces.

## Alternating runs

`scripts/bench-round.sh`, in the order of the columns. No attempt at Spanfold failed.

| Steady µs per span | 0.4.0 | New | 0.4.0 | New | 0.4.0 | New |
|---|---|---|---|---|---|---|
| Seconds that the CPUs waited for the host | 2 | 1 | 1 | 550 | 901 | 147 |
| Fleet | 15.1 | 15.0 | 14.7 | 22.6 | 27.4 | 20.5 |
| Dense | 10.3 | 10.4 | 9.5 | 14.3 | 15.9 | 14.0 |
| Uneven | 15.9 | 16.1 | 15.1 | 23.7 | 29.0 | 21.9 |
| Capture | 14.0 | 14.1 | 12.9 | 20.6 | 25.2 | 19.1 |
| Tiny | 37.4 | 42.5 | 35.5 | 62.3 | 65.0 | 58.6 |
| Text | 296 | 377 | 252 | 504 | 425 | 486 |
| The Collector, all rules, whole run | 107 | 88 | 86 | 115, not sustained | Aborted | 111 |
| The Collector, one rule, whole run | 38 | 26 | 25 | 38, not sustained | Aborted | 32 |

The ratios of the medians are 1.36 for both shapes, but two of the new version's runs had a contended host, against one of 0.4.0's. So both shapes were measured again, simultaneously.
Against the two uncontended runs of 0.4.0, **tiny requests take 14 to 20% more CPU time, and unique text 27 to 50% more.** The text's best new run is worse than both, and its other two are worse than 0.4.0's most contended run.
Neither was profiled. Text sends 26% fewer bytes between zones, so compression is a likely cause.

## Simultaneous runs

`experiments/simultaneous-costs.sh`. The CPUs waited for the host for 2, 21 and 2 s.

| µs per span: steady; until the last seal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Fleet, 0.4.0 | 15.6; 18.6 | 15.6; 18.2 | 14.6; 17.2 |
| Fleet | 15.6; 19.7 | 14.9; 18.5 | 15.0; 17.9 |
| Fleet with TLS | 16.2; 20.2 | 16.4; 20.1 | 15.7; 19.1 |
| Fleet with JSON | 29.4; 32.7 | 28.7; 32.5 | 26.5; 30.0 |
| Dense, 0.4.0 | 10.5; 11.4 | 10.2; 11.0 | 9.7; 10.5 |
| Dense | 10.7; 11.7 | 10.6; 11.7 | 10.0; 11.0 |
| 14,000 rules, one collector at 20,000 spans/s | 64; 73 | 64; 72 | 64; 70 |
| Dense acknowledgment p99, ms: 0.4.0; new | 262; 310 | 164; 346 | 130; 232 |
| 1,000 rules: the collector's cores; failed attempts of 180,000 | 2.26; 5,681 | 2.21; 0 | 2.00; 0 |

The dense shape had 3 cores here, with its generator. On 6 uncontended cores its p99 was 93 and 94 ms for the two versions.
The 14,000 rules were generated for 500 matches per span, which [gave about 330](shared-rules.md) earlier. The matches were not counted again.
The 1,000 rules came on top of the default 1,400, with windows of 10 s, 200 customers and the data in memory.

## Compaction

One checked run each of 120 s, with 6 collectors and `--compaction-period 1m`, on busy Xeon cores without a compiler profile. A stored span takes 47.0 bytes, or 50.2 in the capture.
Compaction after the last seal adds 0.57 and 0.53 µs, and 9.0 and 5.9 bytes between nodes, per span.

## The wrong guess

The guess was that the [0.80 and 0.96](cost-after-dictionaries.md) held on uncontended EPYC cores, and that only [busy Xeon cores](cache-misses.md) gave 1.00 and 1.07. These runs agree with the latter.
The earlier ratios came from one alternating pair, and two uncontended runs of 0.4.0 above differ by up to 8% in these shapes. Whether later commits also lost CPU time was not separated.
In the fleet shape the collectors take 12.0 µs against 13.4, and the workers 6.5 against 4.8.
