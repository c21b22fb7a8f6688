# One sorted table format for residuals, results and traces

Residuals, results and kept spans are all written once, merged from up to 600 inputs, and read in part over the network.
They therefore share one format, with one writer, one reader and one merge.

## Decisions

- **No restart points inside a page.** A lookup must fetch and decompress the whole page anyway, and merges never seek.
- **A loser tree, not a binary heap.** It needs one key comparison per level instead of two. A heap was not measured.
- **The reader checks key order.** The writer panics on a descending key, so without the check a corrupt input to a merge
  would crash the process.
- **Spans are stored as received, not in columns.** A kept span costs copies and compression, and no decoding. A columnar
  layout is compared in [Parquet blocks](parquet-blocks.md).
- **Envelopes are referenced by content hash, not by index.** A merge then renumbers nothing. The cost is 16 bytes per run
  of spans.
- **Envelope rows sort after trace rows.** The first design put them first. A merge that drops expired spans would then
  need a second pass, or would retain unreferenced envelopes forever.

## Measurements

`go test -run '^$' -bench . -p 1 ./internal/base/sortedtable ./internal/traceblock`, with benchmark times of 0.3 to 1 s, on two
AMD EPYC cores that other builds shared. Runs of the same code differed by up to 40%.

| Operation | Cost |
|---|---|
| Write a row with a 34-byte key, S2 | 57 to 66 ns |
| Scan such a row, S2 | 29 ns |
| Scan and merge 8 inputs; 600 inputs | 87 ns; 226 ns per row |
| Write, open and scan a table of one row | 380 ns, 4 allocations |
| Build S2 trace blocks from 20,000 generated spans | 1.6 µs and 121 B per span |
| Merge them into one zstd block | 2.8 µs and 97 B per span |
| Scan the S2 blocks | 0.6 µs per span |
| Find one trace in the zstd block, in memory | 0.44 ms |

- Returning a row's three lengths as separate results instead of an array reduced an uncompressed scan from 32 to 20 ns
  per row.
- With 32 KiB instead of 64 KiB pages, the trace block builder was 4% faster and its output 10% larger. Rejected.
- In a profile of build and merge, the codecs take most of the time and `memmove` 19%. Recompression with zstd saves only
  20% of the bytes, so storing S2 blocks and leaving zstd to compaction is the next option to measure.
