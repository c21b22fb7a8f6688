# After a replaced disk, status advised a wait or a drain

- **Found by** an independent tester (a model) of the storage fixes, with `replaced_node_blocks_repeated_removal`.
- **Symptom:** both nodes of a stream crashed, and one was removed and returned empty. Sealing waited for the operator, while the first problem in status advised a wait or a drain. Neither helps.
- **Cause:** the remedy for a missing stream checked only whether its nodes answer, not whether they have its disks.
- **Fix:** it names the repeated removal with `--replicas-intact` or `--accept-data-loss`. For a stream without any copy it names only the latter.
- **Test:** `TestMissingStreamNamesTheCommandThatClosesIt`.
