# The cost of a kept span

| Target | Result |
|---|---|
| 0.25 µs per received span, or 1 µs per kept one | **Missed:** 2.2 at the large size, from 2.6, with one compaction. The fleet shape has 1.6, from 1.9 |
| Encode a kept span once, merge without decoding, write a block in its final size | **Not built.** [The obstacles](#what-stands-in-the-way) are below |
| 120 bytes per span between zones in the fleet shape | Met without compaction: 117, from 133, **for 0.6 to 0.8 µs more**. With compaction 121, from 138 |
| No more stored bytes | Met: 18% fewer at the large size, and equal in the fleet shape |
| No slower reads | A scan of the resources takes 0.6 of its time. **A lookup in memory takes up to 10% longer.** Other searches were not timed; their row groups and index have the same size |
| A partition with a hot trace at the large size | **Not changed, and not measured** |

Not measured: any of this on several machines, and the gain of store's larger batches and rarer scans of the streams.

## Where the time went

Two workers of [the run at 5M spans/s](medium-size.md) spent 27% of their CPU time in building blocks, 13% in dividing kept spans, 7% in scanning all streams for progress, 5% in merging residuals, and 2.6% in writing objects.
The last two were left as they are. With a combiner, a kept span is encoded four times (member, combiner, store, compaction), decoded three times after reduce, compressed three times, and indexed twice. It crosses zones three times.

`BenchmarkKeptSpans` in `internal/pipeline/combine` runs those steps on the spans of one combiner and one partition. Its large shape has 12M spans/s, 240,000 hosts, 120 combiners and 144 partitions.
Each cell is CPU ns per kept span before and after, as the median (range) of three alternating runs on 32 otherwise idle EPYC cores, without profile-guided optimization. Then come the bytes per kept span.

| Shape | Combiner | Store | Compaction | Item | Block | Compacted |
|---|---|---|---|---|---|---|
| Large | 2,530 (2,060–2,910); 2,250 (1,950–2,380) | 4,710 (4,080–4,850); 3,230 (3,120–3,850) | 2,820 (2,780–3,400); 2,880 (2,230–3,060) | 76.6 | 71.5; 54.4 | 59.3; 48.6 |
| Fleet | 1,900 (1,880–2,640); 1,940 (1,510–1,960) | 2,550 (2,210–2,970); 2,250 (2,140–2,920) | 2,670 (2,510–3,270); 1,840 (1,800–2,150) | 55.0 | 55.8; 53.7 | 41.4; 41.2 |
| Capture | 2,360 (1,880–2,920); 2,010 (1,850–2,030) | 2,070 (2,000–2,270); 2,170 (2,030–2,650) | 2,280 (2,060–2,550); 1,970 (1,630–2,310) | 51.9 | 57.7; 55.1 | 46.9; 46.9 |
| 12 kB of text, µs | 122; 128 | 132; 116 | 176; 157 | 4,182 | 4,416 | 4,367 |

The member takes 0.3 to 0.5 µs, unchanged. Only the large shape's store and the fleet's compaction are outside the earlier ranges.

At the large size a block has a resource for every four spans. Resources took 29% of store's time before their decoding and the sorting of their terms, and 104 bytes each, although only about 20 are random. No smaller test had shown that.

## What each change gains

Simultaneous pairs on busy Xeon cores, whose times vary by 10%. The sizes are exact. Each row includes the earlier ones.

| Change | Gain |
|---|---|
| Resources sorted by service and stored as [differences](../docs/formats/trace-block.md#resource-page), in pages of 32 KiB; a batch's memory reserved at once; a merge copies an input's shared value once per buffer | Large blocks 71.5 to 54.0 bytes, all from the first. Large store −17%, and compaction −25%. Fleet: 0 and −12% |
| Postings for ranges of resources, and the terms of a shared value computed once | Large store −9%, and compaction −6%. The index's budget now ignores how well resources compress, which returns 1.6 bytes to it |
| The combiner reserves its batch | Large combiner −7% |
| A service's resources sorted by their bytes | 55.6 to 52.0 bytes, and 49.6 to 47.2 after compaction. Compaction −8% |
| Pages of 16 KiB, decoded with fewer copies | Costs 2.4 and 1.4 bytes. With 32 KiB a lookup took 1.5 times as long as before, and with fewer copies 1.3 |
| Store and merge scan the streams only for a cut beyond their cursor | At most the 5% of a worker that the profile shows |
| A batch of store fills 9/10 of a run, instead of 4/5 | A large flush decodes to about 60 MB, which was the limit for one block |

### Bytes between zones

The fleet's flushes were too large for a combiner, and too small for one object per zone. Three simultaneous, checked runs of 80 s with 12 collectors, 3 workers and windows of 20 s:

| | `put_object`; `read_object` | CPU µs per span: whole run; steady |
|---|---|---|
| Before | 63.3; 9.9 | 20.4; 16.2 |
| One object per zone from 256 KiB, instead of 2 MiB | 63.5; 0 | 20.2; 15.6 |
| Also combining up to 384 KiB per partition, instead of 128 | 56.6; 0 | 21.0; 17.0 |

At 0.6 µs per byte, the second change is worth 4 µs, so it stays. `maxPartBytes` reverses it. One checked, simultaneous pair of each workload, before and after all changes:

| Workload | Bytes between zones | CPU µs per span: all; workers | Bytes per stored span |
|---|---|---|---|
| Fleet, all blocks compacted | 137.8; 120.8 | 16.2, 4.5; 16.8, 5.2 | 45.2; 44.7 |
| Capture | 111.0; 100.8 | 16.1, 4.7; 16.1, 5.1 | 59.2; 57.3 |
| 12 kB of text | 6,485; 6,523 | 395, 113; 398, 111 | 4,430; 4,426 |

## What failed

| Attempt | Result |
|---|---|
| Gather a row group's rows with overlapping cache misses, and write tokens without branches (`experiments/gathered-row-groups.diff`) | Large store −5%, and nothing elsewhere. The copy costs what the later loops save |
| A merge buffer of 8 or 3 MiB instead of 24 | −6% and −3%, within the noise |
| Huge pages for the batches | −3%, within the noise |
| One table of the shared values of all inputs of a merge | −2% |
| An item's rows sorted by service, or by trace | 2.5 or 0.5 bytes of 76.6, for the time of a sort |
| Resources as differences in items too | 5 bytes of 76.6, and no time: most of a chunk's services have one resource |
| Members divide large parts themselves, and the combiner merges only their residuals | −0.2 µs and +2.3 bytes per span in two pairs of fleet runs, so it loses by price |

The wrong guess was that cache misses dominate. A block of 16,000 spans costs nearly as much per row as one of 200,000, once resources are subtracted.

## What stands in the way

No step of the remaining profile exceeds a quarter. Store spends 23% on decoding, 21% on encoding row groups, 20% on the index, 12 to 24% on resources, and 6% each on sorting, sharing and sizing. So only the removal of a whole pass gains much.

| Option | Estimated gain | Obstacle |
|---|---|---|
| A merge concatenates its inputs' row groups, and rebuilds only dictionaries and the index | 0.4 µs per span | A block would have several sequences of trace IDs. Searches of whole traces, forwarding and salvage read one sequence with one open row group |
| Blocks of one flush are final | 0.7 µs and 12 bytes | 9 times the catalog entries and files per search, and 12% more stored bytes |
| The second holder repeats the merge | 12 bytes, for 0.7 µs more | A merge must be deterministic, and all inputs' second copies in one zone |
| Long texts are compressed once, each by itself | Over half of their three passes | They compress less, and the index needs the plain text |
