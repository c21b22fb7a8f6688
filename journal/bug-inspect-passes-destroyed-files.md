# `inspect` passed destroyed and missing files

- **Found by:** an independent tester (a model) of the operator's tools, and another of recovery.
- **Symptom:** It exited with 0 for a zeroed segment, an etcd log with a zeroed page or random contents, and a node without objects.
- **Cause:** It looked for missing records only after surviving ones, took any hole in etcd's log for a torn write, and took a directory's name for the node's ID.
- **Fix:** It reads the ID from the directory. A segment without records is corrupt if the node lacks the first required record of a stream. A hole in the log is corrupt at its start, or if a later write follows.
- **Cost:** None. A deleted first segment is still not reported, because the database may predate its reuse. Damage near the log's last write cannot be told from a torn write.
- **Test:** `TestNodeMustHoldWhatTheMetadataListsUnderItsID`, `TestEtcdLogIsCorruptOnlyWhereItWasSynced`.
