# A recovery from older metadata discarded intact streams

Met: no acknowledged span is lost, none is stored or counted twice, and no window is sealed without one, in ten simulated histories and three runs of real processes. Not measured: a recovery at full size.

- **Found by** an independent tester (a model) of [the adoption](bug-salvage-omits-new-blocks.md), with `recovery_discards_intact_streams`.
- **Symptom.** After `node recover` or an etcd restore, the spans that were acknowledged in about the last hold and flush before the stop were gone, although every disk was intact: 60 of 60 in the tester's run.
- **Causes.** There were four. A listed stream had been truncated beyond its recorded position, so it was discarded whole. A later stream had no record, so its replicas deleted it. The parts of a closed one became garbage.
  And records were deleted once reduced, while their kept spans were only in an output, which has no index without its record.

## Fix

The salvage has one more step, `stream.Salvage`. It lists the ranges that replicas and parts hold, and closes each stream from before the loss with the last contiguous one. That replaces the close and the discarding of such streams.

| Risk | What prevents it |
|---|---|
| A record is evaluated twice | The stream keeps its ID and positions, which only advance |
| A retry or a hedged copy counts twice, or a span enters a closed window | The cuts cover no further time until every partition has salvaged, so decide deduplicates as for any late stream |
| The replica of a node that was down revives a stream that ended before the old state | An ID now holds a revision from its registration. An ended stream is older than the released cut, and a forgotten one a hold younger |
| Decide lacks an error that is in an adopted block, and folds the trace's other spans | Every span of a salvaged stream is stored. Expiry already [retains those of kept traces](bug-adoption-expires-spans-of-kept-traces.md) |
| Reduced spans are in no block yet | Each poll has the revision up to which store has consumed the outputs. Replicas and parts outlive that. It is 0 during a salvage, so nothing is deleted then |
| A part's position is unknown without its record | Its name has the position |

## Rejected, on paper

- Appending the records to a new stream. Those that the old state had decided would be duplicates of spans that are never reduced, and workers have no stream.
- Converting them to blocks for the adoption. No rule would count them, and 600 collectors and 48 partitions would give it over 50,000 blocks to compare.
- Recognizing an ended stream by its windows. A window can still be open after its stream has ended, and the log with its identities may be lost.
- Adopting outputs. Each partition would read all of them.

## Cost and limits

Replicas free records one commit of store later. A salvage waits for every collector in the old state, copies the last hold to the workers, and stores it raw.
The first version waited only for those, and lost 12 of 80 spans when three newer collectors started late. Workers now save the collectors' IDs as they do each other's, at each pass over the catalog.
So a collector that has left since the last pass of some worker must be removed by hand. Streams and parts that release 0.4.0 wrote, and that the old state lacks, may not be recognized.

## On real processes

Three nodes took about 15,900 spans in 80 s, and the metadata returned to its state of 65 s before the stop. One run each, with about 250 error traces:

| Recovery | Error traces that lack spans or are absent | Spans in the rules' results | Counted twice |
|---|---|---|---|
| Release 0.4.0, `node recover` after SIGKILL | 127 | 2,155 | 0 |
| `node recover` after SIGKILL | 0 | 10,669 | 0 |
| `node recover` after SIGTERM | 0 | 10,977 | 0 |
| etcd restore under running nodes | 0 | 13,750 | 0 |

The other spans had been stored or folded in the lost writes, whose results do not return.

**Test.** `TestOlderMetadataKeepsSpansOfIntactStreams`. Eight of its ten histories failed before.
