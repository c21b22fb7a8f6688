# Compressed OTLP rows, against Parquet

> Superseded: blocks are now [stored by column](column-blocks.md). Commit 6cbe4fe has the experiment's code.

**Decision: store writes rows.** Parquet takes 1.7 to 2.1 times the CPU to write and 2 to 19 times as long to find a trace.
It wins the other two measures: it is 26 to 47% smaller and searches 10 to 18 times faster. CPU per span is the main
job's cost, so rows stay; search over many spans needs columns or an index beside them.

## Problem

A quarter of all spans is stored. [Rows](sorted-tables.md) need no decoding to write, but a search decompresses all of them.

## The Parquet design

`experiments/parquetblock` uses parquet-go v0.32.1, with one row per span in trace ID order.

- The intrinsics, the service and the 48 most frequent string or integer attributes have typed columns. The envelope and
  low-cardinality strings use dictionaries. Other fields stay protobuf, in one column.
- Values go from the wire bytes to the column writers in batches, with no reflection.
- Pages are 64 KiB, with the product's zstd level. A lookup uses the Bloom filter and the page index.

A test checks that both formats return the same traces and search results, on generated and captured spans. Parquet does
not preserve the order of attributes.

## Measurements

`make -C experiments bench` runs these benchmarks. The figures are from commit 4c3e557 on an otherwise idle 32-core AMD
EPYC virtual machine, with `GOMAXPROCS=1` and the three experiments running as concurrent processes. Each time is the
median of six runs, with the range in parentheses.

The generated blocks hold error traces. Their sizes are one partition's flush at 10,000 and at 360,000 spans/s, with six
partitions. The other two hold every span of a capture of the OpenTelemetry Demo. The number after "Parquet" is the spans
per row group.

A write converts one S2 block of reduce; choosing the Parquet schema is not timed. Reads are from memory with the metadata
loaded. In a cluster each read could be a network call. A lookup is the mean over 50 traces.

| Block | Format | B/span | Write, ns/span | Lookup, ms | Per lookup: reads; kB |
|---|---|---|---|---|---|
| Generated, 4,000 spans | Rows | 110 | 2,595 (2,476-2,945) | 0.27 (0.24-0.31) | 2; 48 |
|  | Parquet 4,096 | 58.5 | 4,330 (3,827-4,421) | 1.25 (1.18-1.28) | 45; 193 |
| Generated, 150,000 spans | Rows | 107 | 2,514 (2,323-2,736) | 0.90 (0.84-1.00) | 7; 174 |
|  | Parquet 4,096 | 68.6 | 4,651 (4,266-5,359) | 1.69 (1.57-2.10) | 48; 244 |
|  | Parquet 32,768 | 56.5 | 4,674 (3,926-5,053) | 3.90 (3.57-5.27) | 68; 872 |
| Demo 2024-11, 8,034 spans | Rows | 87.5 | 1,833 (1,712-2,442) | 0.08 (0.08-0.10) | 2; 24 |
|  | Parquet 32,768 | 62.9 | 3,520 (3,269-3,818) | 1.37 (1.24-1.80) | 65; 403 |
| Demo 2024-12, 64,151 spans | Rows | 87.3 | 1,802 (1,750-2,192) | 0.09 (0.08-0.10) | 2; 25 |
|  | Parquet 4,096 | 64.3 | 3,785 (3,430-4,151) | 1.07 (0.97-1.37) | 61; 239 |
|  | Parquet 32,768 | 58.3 | 3,372 (3,104-3,577) | 1.71 (1.63-2.11) | 91; 817 |

One search is for a service and a minimum duration. The other is for a value of `http.route`, or of `rpc.method` in the
captures. Both sides have specialized code, and the row search decodes only spans that pass an envelope or substring check.

| Block | Format | By service, ns/span | By attribute, ns/span | Read, B/span |
|---|---|---|---|---|
| Generated, 4,000 spans | Rows | 636 (618-660) | 701 (627-801) | 113 |
|  | Parquet 4,096 | 41 (38-45) | 43 (38-48) | 4.8; 5.5 |
| Generated, 150,000 spans | Rows | 595 (507-691) | 558 (540-643) | 107 |
|  | Parquet 4,096 | 38 (34-38) | 44 (42-50) | 4.4; 5.0 |
|  | Parquet 32,768 | 32 (32-44) | 38 (35-48) | 4.7; 4.6 |
| Demo 2024-11, 8,034 spans | Rows | 418 (388-505) | 400 (388-462) | 87.8 |
|  | Parquet 32,768 | 41 (39-53) | 40 (36-47) | 7.8; 7.7 |
| Demo 2024-12, 64,151 spans | Rows | 396 (368-417) | 426 (396-448) | 86.9 |
|  | Parquet 4,096 | 38 (35-39) | 36 (35-39) | 7.3 |
|  | Parquet 32,768 | 33 (32-35) | 35 (32-40) | 7.2 |

## Findings

- Parquet adds 1.6 to 2.2 µs per stored span, or about 0.5 µs per received span: a tenth of the whole job's roofline.
- Generated traffic overstates the saving in bytes: 36 to 47%, against 26 to 33% on the captures.
- A Parquet lookup reads a page of almost every column, and the dictionaries. Larger row groups save bytes and make that
  slower. The 45 to 91 reads matter more than the time, and would need coalescing over a network.
- Rows cannot serve a large search by scanning. At 0.4 to 0.7 µs per span, 100M spans take 40 to 70 CPU-seconds, against
  about 4 with Parquet. That is Parquet's best case: an attribute without a column would need the protobuf column scanned.

## Not tried

Converting to Parquet only at the last compaction, merging Parquet files, and a small columnar index beside the rows. The
index is the first option to measure for search: the columns that one search reads are only 4 to 8 B per span.
