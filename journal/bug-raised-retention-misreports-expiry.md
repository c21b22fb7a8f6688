# After the trace retention was raised, expired spans were called folded

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A trace changed from `expired` to `late_error`, and exemplars got 404.
- **Cause:** The boundary of deleted spans derived from the current retention, so it moved backward.
- **Fix:** The commit that deletes a block records its bounds in the compact cursor. Statuses, exemplars and backups use them.
- **Cost:** An optional field in the cursor and the manifest. What release 0.3.0 deleted is covered from the next deletion on. After a raise, the rest of a partly deleted short trace is returned again, as `expired`.
- **Test:** `TestLongTraceStaysExpiredAfterRetentionIsRaised`.
