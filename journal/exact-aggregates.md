# Exact aggregates

Sealed results must equal a naive evaluation with no tolerance, for any split of the spans and any merge
order. [The residual format](../docs/formats/residual.md) has the layout and the current figures.

## Decisions

The alternatives in this table were rejected by reasoning; they were not built.

| Problem | Choice | Alternative |
|---|---|---|
| Showing order independence | A canonical encoding. Tests compare the bytes of a random merge tree with those of one fold, and the results with `math/big` | Comparing results only misses state that differs but rounds equally |
| Float sums | A 128-bit mantissa with an exponent, which spills into a 2,176-bit accumulator on overflow. Integer sums use the same code and never spill | Kahan summation depends on order. A wide accumulator in every row costs 272 bytes. `math/big` allocates |
| Quantile values | One append-only array per table, grouped by a counting sort at flush | A slice per row allocates per row and adds pointers |
| Histograms and distinct sets | A second hash table keyed by (row, member) | Appending every value would consume the byte budget while the residual does not grow |
| Merging multisets | Decode 128 entries ahead in each input, then radix-sort those that no unread entry can precede | Pairwise merging is quadratic in inputs. Decoding everything needs 32 bytes per value |
| All-or-nothing budgets | A pending match reserves its maximum charge. A rule whose reservations reach a limit applies the batch and is checked by lookup | An undo log needs deletion from the hash tables |
| Memory after a flush | Release a buffer above 64 MiB, or above 256 KiB if under a quarter full | Retaining everything pins the peak |

## The fold misses its target

The target was 40 ns per match, and the fold takes about 80. This section describes the first version, which
applied each span at once and stored all keys in an arena. On a shared 2-core AMD EPYC virtual machine, with the default workload and
33,333 spans per flush, the benchmark's mean was 149 to 233 ns. A temporary test took the best of 20 passes:

| Measurement | ns |
|---|---|
| Fold, per match | 106 |
| Only reading and hashing the recorded matches | 22 |
| Fold with each span repeated 32 times, so that rows are cached and branches predicted | 37 |
| One dependent load in a 512 KiB array | 8 |
| One dependent load in a 4 MiB array | 150 |

The table held 2.6 MB, and the mean probe displacement was 0.45 slots. `findEntry` took 43% of the fold in a
CPU profile. This points to cache misses, not collisions: a lookup is a chain of five loads (binding, segment,
slot, entry, key).

## Experiments

Each comparison is three alternating runs on the same shared machine.

| Change | Before, ns | After, ns | Outcome |
|---|---|---|---|
| Fold in stages, prefetching the rows of all matches of a span | 165-233 | 195-238 | Reverted |
| Flush prefetches 32 rows at a time (1,000,000 groups, per row) | 516-726 | 435-604 | Retained: faster in each pair |

## Batches and inline keys

`Fold` appends matches to a batch of up to 256. The batch is applied in stages (tags, slots, entries, then one loop per
kind), so its cache misses overlap. A row is one cache line, with a key of up to 40 bytes inline and zero-padded.
The partition hash is computed once per row, at the flush.

Each row below adds one change to the previous row. All variants ran concurrently on a 32-core AMD EPYC virtual machine
with a shared host. A figure is the median (and range) over three runs of the fastest sample: of 2 for
`BenchmarkReduceWorkload`, which also scans, evaluates and flushes, and of 12 for `BenchmarkFoldWorkload`.

| Change | Reduce, 1,000,000 spans, ns/span | Fold at 3,333; 33,333; 333,333 spans, ns/match |
|---|---|---|
| Before (1fe7bc1) | 3,753 (3,681-4,111) | 94; 77; 100 |
| Batches | 3,660 (3,652-3,925) | 112; 88; 91 |
| [A faster evaluator](rule-index.md) | 3,465 (3,275-3,849) | |
| Buffers retained up to 64 MiB, not 16 MiB | 3,500 (3,283-3,691) | |
| Inline keys | 3,264 (3,223-3,547) | 107; 85; 82 |
| 2 to 4 initial slots per row, not 4 to 8; the last evaluator change | 3,137 (3,122-3,426) | 110; 82; 82 |
| Profile-guided optimization (not adopted) | 3,169 (3,166-3,362) | |

A table that fits in the CPU cache folds slower than before, because the batch is an extra copy. At 33,333 spans per flush
the reduce benchmark was too noisy to rank the variants (2,854 to 4,773 ns). One rule with 1,000,000 groups went from
314 to 158 ns per match on a shared 2-core machine (fastest of three). On 214,151 generated and captured spans, with
and without exceeded budgets, the runs and the rejected spans are identical before and after these changes.

Not tried: folding a log of matches after a radix partition, appending histogram values to an array that is compacted
periodically, and skipping the lookup when a rule's key repeats.

## Limits

- A merge holds the encoded inputs and the output of one key in memory, and for a distinct set its union.
- A buffer above 64 MiB, such as that of over 1,048,576 rows, is allocated again after every flush.
- A histogram bucket or distinct text occupies a 64-byte entry, like a row.
