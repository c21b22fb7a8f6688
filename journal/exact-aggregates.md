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
| All-or-nothing budgets | Look up every match, check, then apply with the saved indexes | An undo log needs deletion from the hash tables |
| Memory after a flush | Release a buffer above 16 MiB, or above 256 KiB if under a quarter full | Retaining everything pins the peak |

## The fold misses its target

The target was 40 ns per match. On a shared 2-core AMD EPYC virtual machine, with the default workload and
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

Not tried: storing short keys inside the entry, folding a batch of spans in segment order, and appending
histogram values to an array that is compacted periodically.

## Limits

- A merge holds the encoded inputs and the output of one key in memory, and for a distinct set its union.
- A table that is large at every flush allocates its buffers again each time: 199 MB for 1,000,000 groups.
