# Every query read all live records from etcd

- **Found by** a review of the protocol (a model). With 600 collectors that is about 1.5 MB per query, from the etcd that also commits the cuts. No stall has been observed.
- **Cause:** `Service.readSnapshot` called `Reader.ReadAll`, which saves the decoding of unchanged records, but not their transfer.
- **Fix:** A query lists the live keys with a linearizable read, and fetches only the changed values, at the same revision. A record is reused only if its key is listed
  with the same revision, so a deletion is seen, and the snapshot equals a full read. No time limit or watch is involved. The listing passes through `meta.DetectRollback`,
  like every other read, so a restore of etcd ends the process and its cache.
- **Cost:** A second round trip to etcd. The keys are still transferred, at about 60 bytes each. A reader's first query, and one after a long pause, reads all values.
- **Tests:** `TestQueriesDoNotRereadUnchangedRecords`, `TestIncrementalReadEqualsFullRead`, `TestIncrementalReadDetectsRollback` and, on etcd, `TestReadChangesOmitsOnlyKnownValues`.
- **Later:** a [watch](metadata-watch.md) replaced this listing, and the last three of those tests.
