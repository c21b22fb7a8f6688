# An interrupted restore stopped sealing, and then ingest

- **Found by:** a reviewer (a model) of the [first fix](bug-restore-folds-spans-while-running.md) for folding during a restore, and reproduced by a developer (a model) on three nodes. No release has this bug.
- **Symptom:** No window sealed while a restore was unfinished. At 9,000 spans/s and `--max-backlog-bytes` of 32 MiB, all collectors refused within 3 minutes. Two suspicions were refuted: repeating the restore finished it, and etcd never had more than 11 cut records.
- **Cause:** The coordinator released no cuts during a restore, so all new spans stayed in the streams.
- **Fix:** The coordinator no longer knows of restores. Decide stores the spans raw instead, and only until the archive is restored. Under the same load, all collectors accepted and windows sealed on time.
- **Cost:** That of the raw spans, as the first fix's entry describes.
- **Test:** `TestUnfinishedRestoreSealsAndFolds`.
