# Computed labels and histogram sums

| Target | Result |
|---|---|
| Rules without the new constructs keep their versions and their speed | Met: 738 ns per span to fold 1,400 rules, against 763 before |
| The queries of existing span metrics dashboards give the right values unchanged | Met for 14 queries and a burn-rate alert, which a model wrote after their forms, in Spanfold and in Prometheus |
| The same in Grafana and Jaeger themselves | Not measured |
| Tempo's `traces_spanmetrics_size_total` | Missed: a row does not keep the encoded size of its span |

## The problem

An independent tester (a model) tried 41 queries of public dashboards and alerts, and 4 worked. A rule could not rename a label or map its values, so an alert on
`status_code="STATUS_CODE_ERROR"` never fired. Histograms had no sum. Of 39,572 captured server spans 112 had a route, and a URL could not be templated.

## The language

`coalesce` and `replace` alone need nine nested calls to spell the kinds and statuses. `upper` and `concat` need two each, and `concat` also gives the label `job`.

A condition in `by` first read the rule's matching event, like a field. `event:name = "exception" as failed` was then false if another event came first, but only in
rules that read a second event field. It now tests all events, through a separate field that no selection restricts. The differential fuzz test found the same
difference for a condition inside a function's argument.

## Evaluating a label once per value

The batch evaluator sorts rows by the *inputs* of `by`, and evaluates the labels for one row of each range. Ranges with equal labels meet in the table.
A comparison of the duration is keyed by its bounds, as in filters. That alone repeats `concat("SPAN_KIND_", upper(kind))` for each service and span name, and a `replace` for each rule.
A direct-mapped cache from (item, value key) to the label, for one batch, removes both.

CPU time in ns per span and rule on a busy Xeon, two runs each. The second column also has the faster bucket search below.

| Rule | Without the cache | With it |
|---|---|---|
| The connector's count | 504, 490 | 340, 399 |
| The connector's histogram | 874, 868 | 597, 621 |
| `replace` of a unique value, in 1 rule | 1,462, 1,425 | 1,475, 1,427 |
| The same in each of 10 rules | 1,516, 1,475 | 700, 726 |

Not built: a cache by content across batches, which hashes every value, and a vector of label keys per item, whose memory grows with the rules.

`go test ./internal/pipeline/fold -bench ComputedLabels` folds and flushes 33,333 generated spans with one rule. CPU time in ns per span on an idle EPYC, as the median (worst) of three runs:

| Item of `by` | Customer tier | Customer ID | Span ID, unique |
|---|---|---|---|
| The field | 27 (27) | 58 (62) | 327 (336) |
| With `as` | 28 (29) | 65 (97) | 334 (339) |
| `coalesce` | 37 (46) | 61 (63) | 379 (380) |
| `concat` | 30 (38) | 66 (69) | 413 (426) |
| `upper` | 29 (30) | 69 (78) | 470 (472) |
| `replace` | 28 (30) | 83 (99) | 838 (847) |
| `replace`, per rule of 10 | 12 (12) | 26 (28) | 360 (366) |
| `=~` | 28 (29) | 59 (82) | 241 (242) |

`duration > 100ms` takes 28, and `duration / 100ms`, which is evaluated for each span, 150. The connector's labels take 189 against 213 with plain fields, and with its histogram 331 against 308.

## The cost of `replace`

I assumed that Go's `ReplaceAll` is linear, like a match. It is quadratic, because each search starts afresh and may read to the end. Limiting the number of
replacements or shortening the text to 4 KiB would bound it, but silently change results. Package `replace` instead backtracks over Go's compiled program, and keeps the failed
states of one search for the next. The reference evaluator uses the standard library, and 20,000 random patterns compare the two.

| `go test ./internal/rules/replace -bench .` on a busy Xeon, one run | `regexp` | `replace` |
|---|---|---|
| `/\d+` on a path of 47 bytes | 1.3 µs | 0.6 µs |
| `[?].*` on a URL of 89 bytes | 1.6 µs | 1.3 µs |
| `a.*b\|a` on 8 KiB of `a` | 1,099 ms | 0.8 ms |
| A pattern near the limit of 1,000 instructions, on 32 KiB | 665 ms | 594 ms, and 200 MB of allocations for the stack |

The last row is why a pattern has at most 1,000 instructions, and a text and its result at most 32 KiB. A filter's bound is 100,000 instructions on a whole attribute.

That did not suffice. An independent tester (a model) stalled all rules for minutes with `(?:.?){450}#` and 8 values of 30 kB per second.

| Option | Result |
|---|---|
| Read at most 4 KiB | The same bytes in smaller values cost as much, and long values change their result |
| Give up after a number of steps | The reference evaluator would have to count the same steps, and results would be silently missing |
| At most 100 instructions | Refuses a list of routes, which is cheap, and nested calls multiply it |
| **At most 128 steps per byte for all calls of an expression, bounded from the programs** | Chosen. No result changes, and the rule is refused when it is applied |

The bound counts the instructions that can run after one character, for the worst character. A literal therefore costs its most frequent character, and a counted repetition its count. The random patterns check it
against the steps taken, which can be twice as many at an offset where a match ends. The two slowest accepted patterns that I found take 24 and 34 ms on 32 KiB (the same benchmark, one run on a busy machine). On two real nodes, neither delayed sealing at the tester's load.

The bound is per rule and per byte that `replace` reads. Many such rules add up, and a nested call can first expand a short value to 32 KiB.

## Histogram sums

A new rule version would give every window a sum, but end each histogram rule's version at the upgrade. Instead a row has a new kind, with the exact sum of
`sum_over_time` before its buckets. A merge with a row of the old kind drops the sum, which is associative and never gives the sum of only some spans.
Such a result has no `sum`, and is NaN in PromQL, with a warning.

| The generator's 1,400 rules, median (worst) of three alternating runs | Before | With sums |
|---|---|---|
| Fold, ns per span | 763 (801) | 738 (762) |
| Merge, ns per span | 177 (182) | 177 (182) |
| Residual bytes per span | 14.84 | 14.95 |

The search among explicit bounds now compares rounded values, and exactly only on a tie. It was not timed alone.

Two things were not obvious. Histograms rounded integers beyond int64, since no bucket depended on it; the sum does, so they no longer round.
And PromQL's sliding range subtracted histograms, which would have kept a NaN for ever and accumulated rounding errors; it now sums exactly, as for floats.

Earlier imports wrote a rule `X:sum` beside each histogram `X`, and a rule could be named `X_sum`. Reserving that name would reject their files, so those rules take precedence instead.
