# A recent search omitted a long trace whose only matches were uploaded

- **Found by** the developer who made recent searches independent of the bucket, as the cost of that change.
- **Symptom.** The trace overlaps the range, but the response has only a warning.
- **Cause.** A search skipped all uploaded blocks if its range was newer, so that an outage could not stall it.
- **Fix.** It searches them last, within the same budget, if a read of the bucket's marker succeeds in 500 ms. Otherwise, or after a failure or [2 s](bug-slow-bucket-fails-recent-searches.md), it answers with the warning. While such a read is overdue, no other search waits.
- **Cost.** A search below its limit reads up to 64 MiB of the uploads within 24 hours of its range.
- **Limit.** The documented budget for blocks outside the range, and its warning, apply as to local blocks.
- **Test.** `TestRecentSearchFindsOverlappingTraceWithUploadedMatch`.
