# Dictionaries that last for a flush

| Target | Result |
|---|---|
| The stream's copy at 44 bytes per span | **Met:** 41, from 52. The capture has 44, from 45 |
| 120 bytes between zones | **Met:** 105 in the fleet shape, from 116, and 102 in the dense shape, from 112 |
| Half of the CPU time of release 0.4.0 | **Missed.** This change saves 5 to 9% in the fleet shape, and nothing in the dense shape. It was not compared with 0.4.0 itself |
| A collector at 3,333 spans/s under 200 MiB | **Met:** 174 to 180, from 135 to 138. With TLS 189, from 147 |
| Disk writes below the 319 bytes of 0.4.0 | **Met:** 229, from 412 |
| Any of these at the reference size | Not measured |

## Problem

In two collectors of the run at 5M spans/s, a span cost 19 µs. Compressing the appends against each other took 2.3 of that, parsing 3.1, encoding 1.2, and decoding twice 1.6.
Each record defined its own values: 3.4 per span, of which only 0.95 were new within 10 s. So zstd searched for repetitions that the parser could have known, and reduce hashed each value again.

## Design

The records of up to 10 s or 8 MiB of parsed spans form a [chain](../docs/formats/pipeline.md#chains). Ingest parses them into one batch, and each record is an increment of it. The compression of appends is deleted.

| Risk | Answer |
|---|---|
| A failed append leaves values that the next record uses | A chain ends at the first record that its stream does not enqueue. Each record has the checksum of its predecessors |
| A hedge, a rotation or a failed stream | The other stream gets a standalone payload, which is encoded only then |
| Parallel parsers | One has the chain, and the others write standalone records. So chains do not overlap, and one position describes what a stream needs |
| Reduce stops within a chain | It commits `retained` bytes, which replicas, closes and parts keep. A salvage skips a chain without its start |
| Another reducer, or a lookup of one trace | It decodes the chain from its start. Digests need no earlier record |
| A tiny record refers to a huge resource, which each partition copies | The link has the size of the record's resources and scopes |
| Memory | The cache takes no new chain above 32 MiB. Evicting the oldest instead would evict each chain just before its use |

Reduce copies the rows that it needs into its own batch, whether they come from the cache or from the decoder. A view of ingest's batch would save 0.1 to 0.3 µs.
But it would divide a flush at each chain and each standalone record, unless chains were aligned with cuts that the collector cannot predict.

## What each change gains

Simultaneous checked runs on 32 cores with a load average of 35 to 50, so only the differences within a run count. The compiler's profile predates the change.
The fleet shape has 12 collectors for 120 s. Each cell has three runs, the third with TLS and a higher load.

| Fleet shape | Steady µs per span | The collectors' whole run | Stream's copy; all between zones; disk | Peak MiB |
|---|---|---|---|---|
| Before (44ff564d) | 14.5, 15.3, 18.1 | 11.7, 12.6, 14.1 | 52; 116; 412 | 135, 138, 147 |
| Chains, always decoded from disk | 15.0, 15.3, 18.1 | 11.6, 12.6, 13.9 | 41; 105; 227 | 150, 150, 164 |
| **Chains, and reduce from memory** | **13.7, 14.1, 16.5** | **10.4, 11.3, 12.5** | **41; 105; 229** | **180, 174, 189** |

So the chains gain the bytes, and the cache gains the CPU time. At 0.6 µs per byte, the bytes are worth five times as much.

| One pair each: before; after | Steady µs per span | Stream's copy | Disk | Peak MiB |
|---|---|---|---|---|
| Dense, 120,000 spans/s, references as varints | 10.6; 10.7 | 51; 43 | 360; 207 | 372; 462 |
| Dense, 150,000 spans/s | 13.1; 12.7 | 51; 43 | 356; 209 | 587; 671 |
| Capture, 6 collectors | 13.6; 12.6 | 45; 44 | 449; 227 | 126; 158 |
| Tiny requests | 39.8; 39.1 | 53; 45 | 523; 341 | 111; 132 |
| 12 kB of unique text | 346; 355 | 4,241; 4,261 | 16,734; 14,155 | 298; 316 |

In a third dense pair the load average reached 99, and both versions were short of CPU time, so it is omitted. A busy collector fills the cache in 4 s, and reads nearly everything from disk.

Offline, in bytes per span, with records of 700 spans:

| Variant | Generator | Capture |
|---|---|---|
| Standalone records in one zstd stream, as before | 50.6 | 44.7 |
| Chains of 1, 12, 24 and 48 records, which is 10 s | 55.6, 46.0, 43.6, 41.8 | 53.0, 45.5, 44.5, 43.4 |
| References as [a symbol and raw bits](../docs/formats/span-batch.md#increments), instead of varints | −1.4 | −0.1 |
| Not built: the first byte of each varint in its own section | −0.7 | −0.1 |
| Not built: the values in one zstd stream too | −1.3 | −2.3 |
| Not built: the values sorted by column | −0.3 | +0.2 |
| Not built: each value's prefix from the base row | −0.3 | +0.2 |

The symbols came with a smaller state of the encoder. Together they lowered its time in `BenchmarkChain` from 0.79–1.04 µs to 0.73–0.78, in runs where the unchanged parser took 1.4 to 1.9.

**Compressing appends against each other** would now save 1.3 to 2.3 bytes, worth 0.8 to 1.4 µs. By its share of the former input it would cost 0.5 to 1 µs more than zstd on each record, and the values would be uncompressed on disk. That is about even, so the simpler design won.

## The limit, and what stands in the way

| µs per span | [Limit](hot-path-0.4.0.md#the-limit) | `BenchmarkChain`, cold caches | Fleet profile, before | After, with varints |
|---|---|---|---|---|
| Parse, with the keep rules in the profiles | 0.5–0.6 | 1.5 | 1.5 | 2.1 |
| Encode, compress and decompress | 0.15 | 0.75 | 3.3 | 1.9 |
| Read twice from memory | 0.03 | 0.19 | | 0.6 |
| Read twice from disk | | 0.7 | 1.1 | 1.8 |

The path takes 4.7 µs instead of 5.9, against a limit of 0.8. Its hottest lines are loads from a dictionary of 2 to 4 MB, which is ten times a record's and leaves the CPU cache between two batches.
Shorter chains would cure that, and lose more in bytes. Of the 41 bytes, 23 are IDs and times.

Not built:

- A cache for busy collectors would save about 0.9 µs for 400 MB at 40,000 spans/s.
- Each chunk of a parallel flush first decodes the start of its chain, which costs 0.3 µs.
- Entropy coding of the identities' flags and lengths would save about 1.5 bytes (estimated), but three steps would have to decode it.

## Wrong guesses

- **Prefetching** was expected to hide the misses. `experiments/dictionary-prefetch.diff` reads the dictionary sequentially before each batch, and the base rows before encoding. The benchmark gained 0.4 µs or more, and a cluster nothing: 16.9 µs against 16.7.
- **Parsing** was expected to cost the same, because it validates fewer new attributes. It costs 0.6 µs more.
- **Decoding without hashing** was expected to make the cache unnecessary. It is slower than before, because base rows are now far apart, and a pass that starts within a chain decodes its start again.
- **The reducer** was to free the last chain of an idle stream. Only the owner can know that a chain has ended, and the simulation found the leftover files after a takeover. The owner now commits that itself.

## Checks

The tests of a failed append and of a close within a chain each fail when their mechanism is removed. The failpoint tests and two seeds of the fault test passed before the references became symbols.
