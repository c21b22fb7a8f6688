# Evaluating rules over dictionary codes

Matching, group keys and aggregation took 4.2 µs per span in an outside profile, besides [regular expressions](lazy-dfa.md). Each span
walked the [rule index](rule-index.md), and each of its 7 matches built and hashed a byte key. A prototype over [codes](span-codes.md)
took 1.0 µs, without budgets, arithmetic, arrays, events or bounded memory.

## Options

- **The prototype's bitsets.** Each dictionary entry caches the terms of a disjunctive normal form that it does not falsify. That form can
  be exponential, memory is entries times terms, and the language would have a second implementation. Not built here.
- **Lists of rows through the existing trie.** Chosen. A node divides its rows by the code of a field, and the per-span evaluator decides for one
  row of each code. So the language has one implementation, and a value that never repeats costs one ordinary evaluation.

Durations are keyed by their rank among the constants that they are compared with. Resource attributes are keyed by value, so the hosts of a service
form one group. A rule's rows are counting-sorted by each `by` field, and the table is probed once per group: 0.5 times per span instead of 7.
The prototype had no table, but a dense flush has many batches, and must ship each group once.

**Budgets.** All matches of a batch are known before any is applied. A rule whose upper bound fits cannot reject a span. Otherwise its
rows, or only those of its new groups, are restored and folded one at a time, after the others. If that is every row, a flush costs 4.1 µs per span.
Rows with `ColumnRawAttributes` take that path too.

**Memory.** A traversal that needs over 32 MiB is repeated with a quarter of the rows. After a flush of 33,333 spans, an aggregator retains 19 MiB with 1,400
rules, and 51 MiB with 100,000, which cost 3.7 µs per span. Reduce checks the size of its residuals only between batches, so it sizes each batch by the
growth per row of the previous one. The first batch after a sudden change can exceed that estimate.

## Measurements

`BenchmarkFlush` in `internal/pipeline/fold`: thread CPU nanoseconds per span for `AddBatch` plus `Finish`, fastest of 3 to 40 flushes of one batch, on a
busy 2-core machine. Runs of one build differed by up to 35%. "Before" restores each row as a span, and already has the DFA. The runs have the same bytes.

| Traffic | 1,400 rules: before | After | 10,000 rules: before | After |
|---|---|---|---|---|
| Fleet shape, 33,333 spans | 4,080 | 1,220 | 4,340 | 1,600 |
| Dense shape, 49,152 spans | 4,030 | 1,260 | 5,560 | 1,930 |
| Fleet shape with the high-cardinality rule | 4,440 | 1,700 | | |
| The multiplied capture, with many patterns | 2,670 | 630 | | 1,000 |

**The goal of 1.3 times the cost for 10,000 rules is missed** in the dense shape (1.5) and on the capture (1.6), and just met in the fleet shape.
More nodes receive few rows each, and a URL is matched once for each resource condition that has patterns on it.

## What did not pay

| Change | Result |
|---|---|
| Prefetching the next 64 values when a code is new | 1,125 to 1,450 against 1,102 to 1,361 ns, in three simultaneous pairs, though loads of values were a tenth of the profile. Removed |
| zstd instead of S2 for runs | 14.9 to 14.3 bytes per span from a collector and 6.1 to 5.8 after merge, for 160 ns. Not adopted |
| Changes to merge | None made. `BenchmarkMerge` takes 180 ns per span to merge 15 flushes and 55 to seal. Half of that decodes, sorts and encodes quantile values |
