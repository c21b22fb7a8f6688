# Correcting what a rule means, without mixing residuals

## Problem

Release 0.1.0 labeled a span by its first event instead of the matching one, lost the unit of `duration - 0ms`, wrote
`[,NaN]` as the label of an array, and matched neither a line break with `.` nor an ID without its leading zeros.
`match/corrections_test.go` showed 29 wrong results in 35 expressions. The reference evaluator had the same faults, because
both followed the same page of the manual. A differential test cannot find an error in the definition.

Folded spans cannot be evaluated again. An upgraded cluster has open windows, up to 24 hours long, with old residuals and
with spans still to evaluate.

## Changing the semantics

| Option | Outcome |
|---|---|
| Change the evaluator only | An open window equals neither meaning, and one native histogram mixes nanoseconds with seconds. |
| A new version for every rule | Correct, but rules that nothing affects lose their version. |
| A new version for every rule that can be affected | Nearly the same: any attribute in `by` can be an array. |
| A cluster-wide time at which the semantics change | A second schedule beside that of the rule sets, with its own races, backup entry and handling of long intervals. |
| **The semantics belong to the stored rule, and a worker applies the set again** | Chosen. |

The first four were rejected on paper. An apply already starts each rule at a window that has no residuals, and already
preserves pending changes. Every set that an apply reads is upgraded first, so a rollback, `--base`, a diff and an unchanged
file need no cases of their own.

One version may have legacy and current windows, because `listActiveRules` picks one definition per rule window. So the hash
changes only if the expression selects other spans, events or buckets. Label text that was valid JSON is unchanged, which
is why `appendQuoted` is not a library call: the libraries escape other characters than `strconv.Quote` did.

Only native histograms store a unit. Other residuals hold nanoseconds, so their old results are converted to seconds too.

## The matching event

| Definition | Counterexample |
|---|---|
| Count every matching event | A span would count twice. |
| The first event for which the whole filter is true | `status = error \|\| event.type = "T"` is true for any event. `event.a = 1 && event.b = 2` may be true for none. |
| The event that satisfies most comparisons | For `A \|\| B`, a later event with both wins over the first match. |
| **Sets of events, united by `\|\|` and intersected by `&&`** | Chosen. |

Which spans a filter matches is unchanged, so the index is too. The selection runs after a match, for a span with several events.

## Units

Dimensional analysis alone makes `duration / 1e6` a duration, so existing millisecond rules would shrink by 1e9. Division
by 1e3, 1e6 and 1e9 is therefore read as a conversion. Other powers of time are not scaled, for the same reason:
`span.bytes / duration * 1e9` is already per second.

Three divisors were too few: release 0.2.0 turned `sum_over_time(duration / 6e10)` from 4.52 into 4.52e-09.

| Option | Outcome |
|---|---|
| Add minutes, hours and days to the list | `duration / (60 * 1e9)` and `duration / 1e7` stay wrong. |
| Every constant converts | `duration / 2`, which 0.2.0 documents as a duration, grows by 1e9. |
| **A constant of at least 1,000 converts a measured duration** | Chosen. `span.ticks * 1s / 32768` stays a duration. |

0.2.0 has counted native histograms in the wrong unit, so those rules keep it, and the upgrade replaces them with a new version.

## Cost

`BenchmarkScanAndEvaluate/rules=1400` with 20 iterations, as user CPU time of the process, alternating on a busy 2-core machine:

| Code and workload | Four runs, s |
|---|---|
| Release 0.1.0 | 4.26, 4.07, 4.19, 4.14 |
| Corrected, same workload | 4.16, 3.90, 4.01, 3.63 |
| Corrected, with a second event in each error and a rule that selects it | 11.36 (unexplained), 4.24, 4.04, 3.98 |

In `BenchmarkMatchingEvent`, selecting among three events adds 0.8 µs of CPU time to a matched span, and allocates nothing.
