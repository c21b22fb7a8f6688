# inspect passes truncated or missing metadata files (open)

- **Found by:** an independent tester (a model) of the fixes of `inspect`.
- **Symptom:** Exit status 0 with a truncated or missing etcd log, a missing etcd database, or a truncated `checkpoint-v1`, `cluster-id-v1` or `node-id-v1`.
- **Cause:** `readEtcdLog` takes any early end for a torn write, and does not compare the last index with the database or the checkpoint. No etcd file is required, and the three small files are not decoded.
- **Fix:** None was attempted, for lack of time. `inspect` needs the checks that a node makes at its start.
- **Cost:** None.
- **Test:** `TestMissingEtcdDatabaseIsReported` and `TestTruncatedNodeIDIsReported` are expected to fail.
