# Splitting a block lost the final forwarded statuses

- **Found by** an independent tester (a model) who reviewed the expiry fixes, with `split_block_omits_final_status`.
- **Symptom:** after a stream was missing for longer than `--s3-upload-age`, 16 to 30 of 120 complete traces kept `pending` as their last forwarded status.
- **Cause:** compaction split blocks that the recheck had yet to scan. Both parts have one sequence, and the recheck reads one block per sequence.
- **Fix:** a block is split for upload only once the recheck has passed it.
- **Cost:** with an export of traces, such blocks stay on the workers while a stream is missing.
- **Test:** `TestFinalStatusIsForwardedForBlockThatIsDueForSplit` in test/simulation.
