# Search by scanning rows on the workers

> Superseded in part: a scan now reads [columns](column-blocks.md), not rows, and blocks have an [index](attribute-index.md).

**Decision: no attribute index.** Workers scan the blocks that they hold, newest first, and return trace IDs. The query
node then looks those traces up, because a trace's root is often in another block than its match.

## Problem

The target is 2 s for a search over an hour, with 100M spans stored over a day: 4.2M spans. An index written by store would
add to the cost of every span; [Parquet](parquet-blocks.md) nearly doubles that step's.

## Choices

- **Time bounds.** The catalog has a block's time of storage, and an outage delays storage without limit, so no fixed margin
  selects all blocks of a past range. `Merge` therefore writes the lowest and highest window as the block's last key, for
  two comparisons per span. Rejected spans are left out, or one wrong clock would put every block in every range.
- **Stages.** Resource conditions are evaluated once per envelope, and a block without a passing envelope is skipped. Rows
  without a required string literal are not decoded. A literal such as `"503"` is not required, because it equals a number.
- **Failure instead of a partial result.** Grafana's data source does not display a search's `metrics` without streaming,
  so only an error tells its user that a search was cut short.

## Measurements

CPU time per request over 4.2M spans, on a shared 2-core AMD EPYC virtual machine:

| Request | First version | Now | Change |
|---|---|---|---|
| 20 error traces | 1,070 ms | 79 ms | A block's scan stops at the limit once it has read 8 MiB, not at 1,000 traces |
| Service names | 2,520 ms | 16 ms | Only envelopes are read |
| Attribute keys | 5,940 ms | 218 ms | A block's scan stops after 25,000 spans without a new key |

A scan without matches costs 1,880 ms if the byte search skips every row, and 2,430 ms if every span is decoded. Reading and
decompression dominate, so an hour that holds 100M spans would need about 25 cores for 2 s. The next step would be a Bloom
filter of attribute values per page, written at compaction.

## The time range

Release 0.1.0 selected spans by end time. Tempo selects traces that overlap the range, so a search during a long job, or for
an error just before the range, found a trace there and nothing here. A block records neither its earliest start nor the
extent of its traces, which span blocks.

| Option | Outcome |
|---|---|
| A fixed margin around the range | Misses a span of two hours, or multiplies the cost of a short range. |
| The earliest start in each catalog entry | Exact for one span, not for a trace, and absent from stored blocks. One span with start time 0 makes its block part of every search. |
| A full lookup of every match near the range | At 4.6 ms each, 1,000 matches take 4.6 s. |
| **Scan the nearest blocks within a budget, then probe the Bloom filters for another span of each candidate** | Chosen. It is exact while the blocks within 24 hours fit the budget, and warns if they do not. |

The first three were rejected on paper. A search that fills its limit reads no further block. The cost for one that does not
was not measured at scale. A per-trace index with start and end times would make the budget unnecessary.

## Reads of the bucket

In release 0.2.0 a search for one fresh local trace made 686 reads of the bucket, and failed without it. A fault run made 292,000
and exhausted its local ports. Keeping more idle connections treated only that symptom. There were three causes:

| Cause | Change |
|---|---|
| The budget for adjacent blocks counted bytes, so it admitted hundreds of small uploaded blocks. | An uploaded block has a minimum cost, and a range newer than all of them reads none. |
| A block stored within `--max-clock-skew` before the range was opened for its bounds. | The catalog has its last window. |
| Each result and candidate read its own page, and the page of its envelopes. | The lookups of one request share extents of 256 KiB. |

`TestSearchLimitsBucketReads` counts the requests to SeaweedFS, with one uploaded block of 600 traces:

| Search | Release 0.2.0 | Now |
|---|---|---|
| Those traces | 1,202 | 13 |
| One local trace, with the bucket down | 3, which fail | 0 |

Rejected on paper: reading the bucket with a short timeout and warning after a failure, because each search would still pay for the
reads; and a cache shared by all requests, because it would hold memory while idle and hide a damaged object.
The cost of the choice is that a recent range omits, with a warning, a trace whose only matches are already uploaded.
While decide cannot give a trace's summary, a search still opens every block of that trace's partition, as a lookup does.
