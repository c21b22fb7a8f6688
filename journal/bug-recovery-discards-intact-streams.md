# A recovery from older metadata discards intact streams (open)

- **Found by** an independent tester (a model) of [the adoption](bug-salvage-omits-new-blocks.md), with `recovery_discards_intact_streams`.
- **Symptom.** After `node recover` or an etcd restore, the spans that were acknowledged in about the last hold and flush before the stop are gone, although every disk is intact: 60 of 60 in the tester's run. Their windows are partial.
- **Cause** (read, not traced). A stream that the old metadata lists has been truncated beyond its recorded position, so its close marks it unrecoverable, and package `discard` deletes it whole.
  A later stream has no record, so its replicas delete it at the first poll (`stream.Store.ApplyPoll`). The adoption reads only blocks.
- **No fix was built,** for lack of time, and one is probably possible. Replicas would have to retain unlisted streams, and workers the unlisted parts of closed ones, until they are registered again from their first remaining record,
  before their windows close. Store would then write the spans as it does for a remaining stream, and the adoption would omit the duplicates.
- **What to do.** If the metadata still works, stop the clients a hold, a flush and a minute before the nodes. In the tester's control, no span was lost then.
- **Test.** `TestOlderMetadataKeepsSpansOfIntactStreams` (expected to fail).
