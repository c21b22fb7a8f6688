# Reduce on all cores

| One collector | Before (378c6ed) | After (a8791ac) | Target |
|---|---|---|---|
| 8 cores, 300,000 spans/s: share of the time in which reduce computes | 0.63–0.67 | 0.22–0.27 | |
| 8 cores, offered 1M spans/s: accepted from second 40 to 70 | | 697,000–776,000 (64d532f) | 1M: **missed** |
| 3 cores, 100,000 spans/s, 1,000 rules with one grouping and argument: result lag after a minute | 52–53 s, rising | 18–21 s, steady | Met, without headroom |
| The same with 50,000 spans/s and an argument per rule | 47–48 s, rising | 20–24 s, about steady | Barely met |
| 3 cores, 30,000 spans/s, 14,000 rules with 330 matches per span: lag; the collectors' CPU time per span | 28–32 s, rising | 11–13 s; 35–38 µs | 20 or 30 µs: **missed** |
| 3,333 spans/s, with the rule of 10M groups: peak memory | | 138 and 149 MiB, in one run | 200 MiB |

The first five rows are ranges of three runs of about 70 s, alternating where both versions have a figure, on a quiet machine with pinned cores, and include [what rules share](shared-rules.md). The normal lag is about 10 s.
In the two runs with 1,000 rules, reduce was never idle, and used only about 2 of its 3 cores. It also waited for three workers on 2 cores, which the first run nearly saturated.
At 1M spans/s the collector accepted 920,000 to 1,140,000 until second 50, on up to 7.4 cores, while reduce computed for 74 to 95% of the time. The rate then fell to 330,000 to 780,000, probably by load shedding, and the lag stayed within 20 s.
[Runs of one minute](parallel-ingest.md) reached 901,000 to 998,000. With the cores that busy, only less CPU time per span can help.
These runs were not checked. Three shorter ones passed the full check against the reference evaluator: 1,400 rules, 1,500 of 14,000 with computed labels and duplicates, and one with the race detector.

Reduce was one goroutine, which [stopped at 18,000 spans/s](limits-0.4.0.md) with 1,000 rules, and would have at about 460,000 with the default ones.

## Options

All but the last were rejected on paper.

| Option | Result |
|---|---|
| Each worker takes some rules | Each repeats the vectors of keys and the top of the trie, and decoding stays serial. |
| Each worker takes some records, with its own table | A budget covers the whole flush, so a flush near one must be repeated. The tables must be merged, or each ships every group. |
| Evaluate by chunk of records, and fold by rule | Chosen. All matches of a chunk are known before any is folded, so the budgets keep their code. The shards have no key in common. |

- Verdicts are positional, and the second pass needs them before it decodes values. The workers therefore scan the identities first, and one goroutine divides the verdicts.
- A worker that reaches a memory limit stops, and the later chunks of that round are repeated. An output therefore always covers a prefix of the stream.
- The number of workers follows the stream's rate, not its backlog. Otherwise 40 light collectors on one machine would each take the memory of 5 workers after an outage.

## What remains serial

In a profile at 150,000 spans/s, 0.19 µs per span were serial, and 2.85 parallel. Reading the records was 0.10 of those, and now overlaps the previous round. That change has no measurement of its own.
Verdicts and the inputs' lists take most of the rest. One rule's rows are folded by one worker, and the spans near a budget by one, at 4 µs each.

## Overload

A collector that fell behind refused nothing. The detector took each period without a newly read record for a fault, and granted four times as long to catch up. With many rules, a batch or the encoding of an output takes seconds.
Reduce now reports progress throughout those, and short waits earn nothing. Offered 100,000 spans/s on 3 busy cores, a collector began to refuse after about 25 s, and status called it `behind` and `overloaded`.
The limit then fell to 5,000 to 29,000 spans/s while the backlog lasted, and the lag had stopped at 90 s when the run ended after 150 s. The recovery was not observed.
