# Hash aggregation, against sort-merge

**Decision: hash.** On the default workload the CPU ranges overlap, and sorting needs 1.7 to 6.6 times the memory. At
exploding cardinality the better sorting design uses 24 to 31% less CPU, but it cannot enforce `max_groups`.

## Problem

The hash fold [misses its target](exact-aggregates.md) because of cache misses, and its output must be sorted anyway.
When most matches create a row, the hash lookups combine nothing.

## Designs

| Design | Fold | Flush |
|---|---|---|
| Hash (`aggregate.Table`) | Finds or inserts the row, and updates it | Sorts the rows |
| Sort | Appends 24 bytes and the group key to the buffer of the rule and window | Radix-sorts the matches, skipping common prefixes, and aggregates each group once |
| Sort-merge | The same, but writes sorted runs at every 4 MiB | Merges the runs |

`experiments/sortmerge`, which commit 6cbe4fe has,
supports every function and exemplars, and shares the product's radix sort and encoders. A test
checks that the three designs produce byte-identical runs.

## Measurements

`make -C experiments bench` runs these benchmarks. The figures are from commit 4c3e557 on an otherwise idle 32-core AMD
EPYC virtual machine, with `GOMAXPROCS=1` and the three experiments running as concurrent processes. Each time is the
median of six runs, with the range in parentheses.

Times cover fold and flush, to six partitions, from recorded matches. The default rules give about 7 matches per span.
A collector at 3,333 spans/s has 33,333 spans per flush.

| One flush | Hash, ns/span | Sort, ns/span | Sort-merge, ns/span | Table MiB: hash; sort |
|---|---|---|---|---|
| Default rules, 3,333 spans | 1,068 (873-1,637) | 1,115 (852-1,438) | No spill | 0.6; 1.0 |
| Default rules, 33,333 spans | 992 (794-1,122) | 926 (888-944) | 1,332 (1,302-1,457) | 2.9; 9.7 |
| Default rules, 333,333 spans | 906 (804-966) | 1,000 (887-1,385) | 1,304 (1,254-1,554) | 14.7; 97 |
| The same, and a rule by customer, service and name | 1,990 (1,838-2,100) | 1,518 (1,400-1,871) | 2,209 (1,839-2,968) | 43.6; 122 |
| One count rule, 1M spans, 100,000 groups | 298 (247-395) | 210 (208-275) | 256 (223-334) | 5.6; 33.3 |
| One count rule, 33,333 spans, unique groups | 288 (226-400) | 200 (192-294) | No spill | 2.0; 1.2 |
| One count rule, 1M spans, unique groups | 555 (507-693) | 534 (507-646) | 398 (377-511) | 60; 37.2 |

Table sizes omit unused capacity and sort scratch space. The sort-merge table is 4 MiB, plus compressed runs whose size
was not recorded.

## Findings

- **Sorting is not slower at normal cardinality**, although it sorts every match and the hash table only its rows.
  Its memory grows with the spans, so it would reach the flush size limit sooner and ship more rows.
- **Sorting wins at high cardinality.** With the customer rule it was faster in all six runs, by 0.47 µs per span at the
  medians, in 2.8 times the memory.
- **Spilling pays only when keys are nearly unique.** It is the fastest design at 1M unique groups, and 34 to 44% slower
  than hashing on the default rules, where it encodes and merges the same groups in every run.
- **Sorting cannot enforce the budgets.** A span is folded for all rules or kept raw for all, so the fold must know at
  once whether a match creates a group. A sort knows that only at the flush, when the span is gone. The hash times
  include the budget accounting; the sort times do not.

## Not tried

A hybrid, in which a rule switches to appending once most of its matches create rows, and counts each append as a group.
It could gain up to the differences above, for those rules only, and would reach `max_groups` early. Store evaluates
deferred spans with no budget, so it could also sort. Neither affects the default workload.
