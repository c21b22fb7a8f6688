# A parent repeated a status before its child had decided a returned stream

- **Found by** an independent tester (a model), with splits while collectors were cut off.
- **Symptom:** the last forwarded status of a complete trace was `pending`, which a receiver must read as incomplete.
- **Cause:** forwarding scanned its blocks again once its own partition had decided the returned streams. After a split, a child decides some of their traces, and could still be behind.
- **Fix:** the scan waits for the partition's descendants too.
- **Test:** `TestStatusIsForwardedAgainOnceTheChildHasDecidedTheMissingStream` in test/simulation.
