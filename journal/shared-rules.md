# What rules share

Thread CPU µs per span for evaluation and encoding, without decoding. Both versions ran at the same time on a busy machine: `BenchmarkManyMatches` once, and `BenchmarkFlush` three times.

| Rules | Before (7e6ad8e) | After | Target |
|---|---|---|---|
| 1,000 that match almost every span, with one grouping and argument | 61 | 10 | 30 with ingest: met |
| The same with 5 groupings and 4 arguments | 48 | 15 | The same |
| The same with an argument per rule; a grouping per rule | 50; 51 | 34; 34 | 60 with ingest: met |
| 14,000 generated ones, with about 330 matches per span and 700 pairs of grouping and argument | 50 | 26 | 20 with sharing, or else 30. **A whole collector [takes 35 to 38](parallel-reduce.md)** |
| The default 1,400, in a flush of 33,333 spans | 0.85–0.88 | 0.85–0.87 | The limit is 0.3: **no gain** |
| The same in a flush of 200,000 spans | 1.38 | 1.47 | |

Each rule sorted its own rows by group, built its own keys, and copied its arguments at 32 bytes each. With 1,000 matches per span, only about 1,000 rows fit in an evaluator's memory, so the work per group was hardly amortized.

## The design

The traversal now only lists each rule's rows, and the work that follows is done once for all rules that have it in common.

- An argument is one column by row, of 8 bytes if all values have one type. A duration needs none.
- A grouping numbers the groups of the union of its rules' rows, and builds each key once.
- Rules with both in common are a *family*. A group in which a rule has all the family's rows is *shared*: its sum, extrema, buckets and exemplar are computed once per shard.
- A row's quantile values are a linked list of chunks, and rows that have received the same chunks share their last one. Such values are stored, sorted and encoded once.
- A histogram is a sorted list of 8 bytes per bucket, instead of hash entries of 80.
- Children of an index that receive the same rows share one list.

Sharing by group instead of by rule tolerates filters that differ in a few spans. What is shared still counts for each rule in the limits on memory, because every rule's rows are written to the output.
These changes were measured only together, except the last, which gained nothing in the benchmark. It replaced a tenth of a collector's profile with the 1,000 rules.

## What failed

| Change | Result |
|---|---|
| A logarithmic first digit for sorting durations | 41 to 32 ns per value in lists of 65,536, and nothing in lists of up to 1,024. Removed |
| Branch-free varints in multisets | `BenchmarkMerge`: 253 against 252 ns per span. Removed |
| Prefetching the sums, buckets and exemplars of 256 rows | 14,000 rules: 26.2 against 26.0 µs. Removed |
| Outputs of 576 MiB instead of 192 | 26.0 against 24.8 µs, and 28% fewer bytes. Not adopted, for its memory |

The guess was that cache misses on the table dominate the 14,000 rules. They do not: no function has a tenth of the time.

## What stands in the way

- **14,000 rules:** their filters differ, so few groups are shared. In a collector's profile, folding took 15 µs, encoding 9 and evaluation 6. Each span yields about 420 bytes of residuals.
- **1,400 rules:** 41% is the traversal, whose largest parts are loading each row's code and evaluating each distinct value. Keys and groups take 18%, folding 14% and encoding 16%. With 7 matches per span there is little to share.
- **Workers** still merge every rule's values separately: about 15 µs per span with the 1,000 rules, a sixth of which are quantiles.
