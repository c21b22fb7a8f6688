# Trace blocks by column, against rows with a zstd dictionary

**Decision: columns, in row groups of 512 spans, with dictionaries per block.** A compacted span takes 40 B instead of 88 to
105, and the slowest search is about 6 times as fast. Rows with a zstd dictionary reach 62 to 89 B, and search no faster than
before. Columns lose at restoring whole spans, at the first lookup in a block, and at the CPU time of store.

## Problem

A kept span was compressed as protobuf three times, and crossed the network up to five times at 114 to 148 B. A search
decompressed every span. Once records held [dictionary codes](span-codes.md), reduce had to restore protobuf only to store it.

## Design

- **Reduce does not sort.** It encodes a partition's kept rows as a record does, with zstd.
- **Store and compaction share one buffer and one writer.** Store decodes items until it has 24 MiB, and writes a sorted
  run. A merge decodes whole row groups in the order of their first trace IDs. So memory does not depend on how well the
  input compresses, and there is no heap of row cursors.
- **A merge never holds the resources.** It copies each input's dictionary page by page, and keeps only a map of indexes.
- **A value enters the block's dictionary once three row groups use it.** Unique values stay beside their rows.
- **A token predicts the value of the last span with the same shape, name, kind and scope.** That recovers the correlation
  between columns, and each column still decodes alone.
- **A search divides its filter into conditions on one field**, and caches each result by dictionary index. The rule evaluator
  still computes every result, on a span that has only the named fields.

## Measurements

`BenchmarkBlocks` in `internal/query/search` and `experiments/rowblock` measure process CPU time per kept span, from memory.
The 2-core machine had a load average of 15 to 45, and repeated runs differed by up to 50%, so only the sizes are exact.
Version 1 is the mean of two passes in its fastest run, and columns the fastest of three passes. Each cell has the error
traces among 408,000 generated spans, then all spans of `otel-demo-2024-12`. A flush has 34,000 received spans and 6 partitions.

| | Version 1 | Columns | Rows with a dictionary |
|---|---|---|---|
| Shipped, B | 148; 114 | 61; 36 | |
| Stored from one flush, B | 127; 104 | 53; 41 | |
| Compacted, B | 105; 88 | 41; 40 | 89; 62 |
| Shipping, ns | 2,190; 1,740, with restoring | 1,760; 520 | |
| Store, ns | 1,240; 870 | 2,430; 1,550 | |
| Compaction, ns | 2,430; 2,000 | 2,420; 870 | 2,790; 1,840, only compressing |
| Slowest of five searches, ns | 779; 809 | 110; 139 | 990; 490, only decompressing |
| Restoring all spans, ns | 460; 270 | 1,140; 470 | |
| Lookup, µs per trace | 352; 88 | 857; 134 | |
| The same with cached dictionary pages | | 221; 128 | |
| The same in trace ID order, as in forwarding | | 111; 12 | |

The dictionary of the rows is a 110 KiB sample of them, at zstd's fastest level with 96 KiB pages. With 16 KiB pages they take 96
and 67 B. A trained dictionary and higher levels were not tried.

With a quarter kept, shipping and store cost 1.0 and 0.5 µs per received span, against a target of 0.5. A third of store's time
decodes items, and a fifth compresses. Nothing else exceeds a tenth.

A scan of object storage doubles its reads up to 8 MiB. By computation, 138 MB take 21 reads and 0.4 s of CPU time.

## What was tried

| Row group | Rows' streams, tokens, literals | Compacted B | Result |
|---|---|---|---|
| 1,024 | zstd, zstd, zstd | 35.3; 37.5 | The first version. Lookups took 1,240 and 430 µs, and searches up to 384 ns |
| 512 | zstd, zstd, zstd | 37.1; 37.8 | Each small zstd frame pays for its entropy tables |
| 512 | S2, zstd, S2 | 38.8; 42.0 | The capture's literals need zstd |
| 256 | S2, zstd, S2 | 41.2; 46.2 | Above the target of 44, for lookups 10 to 20% faster |
| **512** | **S2, S2, zstd** | **40.5; 40.0** | A search by a shared value decodes no zstd |

- The guess was that the row group dominates a lookup. On generated traces 55% went to dictionary pages, because one
  trace has values from dozens. Sharing only values that repeat for 256 B cost 4 B per span and saved no time. Query nodes
  now cache decoded pages, and forwarding keeps its row group in each adjacent block.
- Readers first copied rows into a span batch to restore them, which hashed every value again: 2,030 ns per span. They now
  encode each distinct attribute once per row group.
- Times as varints cost a mispredicted branch each. A byte with both widths has the same size.
- Row groups of up to 512 KiB bypassed the cache of bucket reads, so a search read the bucket once per result. They now end at 256 KiB.
- A merge that filtered spans cached the resources of all its inputs, which the memory test found. It now filters one at a time.
