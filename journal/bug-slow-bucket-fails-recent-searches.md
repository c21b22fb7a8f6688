# Recent searches stalled while only the workers could not reach the bucket

- **Found by** an independent tester (a model) who reviewed the object storage fixes, with `slow_bucket_fails_recent_searches`.
- **Symptom.** A search of the last 20 s took 16 s or got 429. No release has this bug.
- **Cause.** The query node's probe of the bucket succeeded, and the [optional scan](bug-search-omits-uploaded-match.md) on the workers had no short timeout. Without a free bucket slot, the whole search waited for one.
- **Fix.** The optional scan is a separate operation with its own slot. The search waits 2 s for it, and otherwise answers with the warning. While it is overdue, no other search waits.
- **Cost.** If the scan takes longer, or all bucket slots are in use, the response omits traces whose only matches are uploaded, with the warning.
- **Test.** `TestRecentSearchesWorkWhileOnlyWorkersCannotReachBucket`.
