# Cumulative counters in remote write

- **Met.** `rate` and `increase` are right in Prometheus 2.42, an alert fires for the first error of a new series, and the shipped rule files' dashboard queries pass.
  Counters were exact and monotonic in over 200 simulated fault schedules. With 1,400 rules, settling is not later.
- **Missed.** Series restart from 0 after the metadata has lost writes, or both copies of their state. `rate` allows for that, but the spans in between are not counted.
- **Not measured.** 2M spans/s, a real rule with 10M groups, heavy late traffic, and any other receiver.

## Problem

Remote write sent one value per window. An independent tester (a model) got 117 per second from `rate()` over those, instead of 339, and none of 41 public queries worked.
A written sample cannot be corrected, and Prometheus accepts a repetition only of a series' newest one.

## Options

Only the chosen one of each row was built. The figures of the others are estimates.

| Question | Option | Result |
|---|---|---|
| Where is a series' total? | In the merge partition of its group | A new rule version moves every group, and late spans of the old version then reach the old partition |
| | In one partition per rule, which reads all merge partitions | About 150,000 remote reads per window with 36 partitions, and one partition gets all of a large rule |
| | **In a partition chosen by its labels, with one exchange of increments** | 1,296 reads per window, and one more commit |
| Late spans | Add all open windows to a sealed base each time | No state per window, but 11 windows to finalize each minute |
| | Count a window when it settles and when it seals | Two reads, but a late error waits 11 minutes |
| | **Keep the counted rows, and compare changed windows** | Up to 1 MiB of runs at once, and larger ones at the ages 1, 2, 4 and 8 |
| The receiver is down | Queue the samples | Unbounded state |
| | **Compute nothing, and read the sealed results later** | One table of totals. A simulated outage of 70 minutes lost no sample |
| Too many groups | An overflow series, as in the OpenTelemetry SDKs | Sums stay right, but all 10M rows must be read and exchanged |
| | **End that rule's counters, and report it** | Reading stops at the limit. No series has a low value |

A new series' zero has its own request and commit. In one request with the first value, a retry would repeat the zero out of order, and Prometheus would refuse the whole request.
It is 1 ms after the previous window end, because that end may have the series' stale marker.

## Cost

`go test ./internal/export/counter -bench . -benchtime 5x -cpu 1 -count 3`, on a shared Xeon: one partition's new and sealed window, its totals and their scan. A third of the rules are histograms with 16 bounds.

| Rules | Groups each | Series | Time |
|---|---|---|---|
| 10 | 10 | 680 | 1.2 ms |
| 1,400 | 10 | 102,550 | 230–242 ms |
| 1,400 | 100 | 998,900 | 1.26–1.58 s |
| 1 | 1,700,000, a sixth of 10M | None: above the limit | 149–183 ms |

That omits merging runs, and encoding, which takes about 2 µs per sample.

`spanfold-bench --rate 10000 --duration 40s --window 10s --lateness 5s` has 1,400 rules and 6 partitions. It wrote to a real Prometheus, three times each in alternation, on the same busy machine.

| | Without counters | With counters |
|---|---|---|
| Median settling delay of each run | 12.7, 13.1, 12.6 s | 12.7, 13.3, 11.6 s |
| Longest | 14.0 s | 13.4 s |
| CPU time of the cluster | 12.3–13.0 s | 17.3–18.3 s |
| Series in Prometheus | 46,000 | 110,000 |

So they take about half a CPU-second per window, which is under 1% of one core with the default window. One run with a rule of 82,000 groups per window, above a lowered limit, settled after 13.2 s and named that rule in status.

## Wrong guesses

- Building each rule's label names for every window looked like the main cost. A profile gave it a seventh of the counters' time, so there is no cache.
- A new run first waited for an unconfirmed clock step to end. Without traffic that never happens, so the counters did not start after a recovery.
