# inspect passed truncated or missing metadata files

- **Found by:** an independent tester (a model) of the fixes of `inspect`.
- **Symptom:** Exit status 0 with a truncated or missing etcd log, a missing etcd database, or a truncated `checkpoint-v1`, `cluster-id-v1` or `node-id-v1`.
- **Cause:** Each file was checked by itself. Any early end of a log counted as a torn write, no etcd file was required, and the small files were not decoded.
- **Fix:** `inspect` runs a recovery's own checks on each etcd directory, which compare the log, the database and the checkpoint. A last log file below its preallocated size
  is truncated, even if the database trails it. A member with a cluster ID needs a log. The checksums of the small files, and of `generation-v1`, are verified.
  A missing small file still passes: older releases lack them, and a node writes them again.
- **Cost:** The database is read twice. A meta node that was stopped before it first received the metadata is reported as having none.
- **Test:** `TestTruncatedOrMissingMetadataIsReported`.
