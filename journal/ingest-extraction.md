# Scanning again at reduce, against extracting at ingest

> Superseded: records now hold [dictionary codes](span-codes.md), and are not scanned again. Commit 6cbe4fe has the
> experiment's code.

**Decision: scan again.** The second scan costs 0.42 µs per span. No extract was cheaper than that, and the smallest
adds 27% to every record.

## Problem

Ingest decodes each span to validate it. After the 30 s hold, reduce decompresses and decodes it again. The estimate for
reading and scanning again was 1.1 µs of a 5 µs roofline, which made it look like the largest avoidable cost.

## Designs

`experiments/extraction` builds each from the product's record, evaluator, aggregation table and block builder. A test
checks that all produce byte-identical residuals and trace blocks.

| Design | Added to the record | Reduce |
|---|---|---|
| Rescan (the product) | Nothing | Decompresses, scans, evaluates |
| Inputs | The intrinsics, and the attributes that any rule references, with S2 | Evaluates the extract |
| Matches | Rule index, group key and value of each match, with S2 | Only folds |

The verdict is unknown at ingest, so every design also holds the whole request. With an extract, reduce decompresses a
request only if it has a kept span, and copies that span without decoding it.

## Measurements

`make -C experiments bench` runs these benchmarks. The figures are from commit 4c3e557 on an otherwise idle 32-core AMD
EPYC virtual machine, with `GOMAXPROCS=1` and the three experiments running as concurrent processes. Each time is the
median of six runs, with the range in parentheses.

One pass is 100,000 spans, the recording rules of the 1,400-rule set, and one flush. Total is ingest plus reduce. It omits
keep rules, checksums, disk and network, so the extra bytes are free in these times.

| Traffic | Design | Ingest, ns/span | Total, ns/span | Record, B/span |
|---|---|---|---|---|
| Default | Rescan | 1,172 (1,131-1,247) | 4,749 (4,671-5,092) | 157 |
|  | Inputs | 2,016 (1,939-2,128) | 5,891 (5,658-6,199) | 222 |
|  | Matches | 3,376 (3,175-3,603) | 5,208 (4,895-5,537) | 200 |
|  | Matches, uncompressed | 3,216 (3,023-3,418) | 4,969 (4,654-5,274) | 310 |
|  | Matches, rule set changed | 3,472 (3,204-3,966) | 7,122 (6,759-7,660) | 200 |
| 1% error traces | Rescan | 1,178 (1,090-1,295) | 4,737 (4,198-5,201) | 153 |
|  | Inputs | 2,016 (1,897-2,432) | 5,256 (4,999-5,954) | 217 |
|  | Matches | 3,546 (3,275-3,892) | 5,037 (4,432-5,310) | 195 |
| 1,100 B spans | Rescan | 1,410 (1,309-1,493) | 5,436 (4,938-5,584) | 172 |
|  | Inputs | 2,320 (2,154-2,555) | 6,366 (5,955-6,767) | 237 |
|  | Matches | 3,696 (3,463-3,958) | 5,720 (5,231-6,063) | 215 |

| Traffic | Decompress and scan alone, ns/span | Spans kept | Records with a kept span |
|---|---|---|---|
| Default | 423 (406-495) | 18.6% | 90.1% |
| 1% error traces | 421 (397-457) | 2.4% | 26.6% |
| 1,100 B spans | 509 (498-694) | 18.6% | 90.1% |

Only error traces are kept here, so the kept share is below the product's quarter. That favors extraction.

## Why extraction loses

- **The possible gain is 9%.** Rule evaluation and the fold dominate, and extraction only moves the evaluation. On the
  default traffic, Matches was slower than Rescan in five of six runs and Inputs in all six. Uncompressed Matches, and
  Matches on the other traffic, overlap Rescan's range.
- **Kept spans are in nine of ten records**, so reduce still decompresses almost everything.
- **Each extra byte is written twice and sent once.** Matches adds 86 B of disk writes and 43 B of replication per span:
  172 and 86 MB/s at 2M spans/s. Inputs adds 130 and 65 B, and uncompressed Matches 306 and 153 B.
- **The work moves before the acknowledgment.** Matches takes 2.9 times the CPU there, and Inputs 1.7 times.
- **Rules change during the hold.** A window's rule versions are fixed once it has begun, so most extracts stay valid.
  An extract is stale if the collector lacked those versions at ingest, or if the span ends in a window whose versions
  are not fixed yet. Reduce then scans again, for 1.5 times the total CPU, so extraction cannot replace that code.

## Not tried

Dictionary-coding group keys within a record, and extracting only the inputs of the rules that apply to a span's resource.
Both would shrink the extract, but neither can save more than the 0.42 µs.
