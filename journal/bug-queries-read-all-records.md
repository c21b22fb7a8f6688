# Every query reads all live records from etcd (open)

- **Found by** a review of the protocol (a model). With 600 collectors that is about 1.5 MB per query, from the etcd that also commits the cuts. No stall has been observed.
- **Cause:** `Service.readSnapshot` calls `Reader.ReadAll`, which saves the decoding of unchanged records, but not their transfer.
- **No fix has been attempted** in this code. It needs a local copy of the records that is provably as new as the query.
- **Test:** `TestQueriesDoNotRereadUnchangedRecords`, expected to fail.
