# The ranges of a partition's relatives exceeded one transaction

- **Found by** an independent tester (a model) who reviewed partition splits, and confirmed on real processes.
- **Symptom:** after splits from 1 to 64 partitions, partition 0 forwarded nothing, with `too many operations in txn request`. The expiry of the folded index makes the same read.
- **Cause:** the read has 7 or more ranges for each relative, and etcd accepts 512. The simulator limits only commits.
- **Fix:** a snapshot's reader reads the ranges beyond that limit in further calls, at the same revision.
- **Test:** `TestReaderReadsTheBlocksOfAllRelatives` in internal/state.
