# A bucket outage fills a query node's search slots

- **Found by** an independent tester (a model) who reviewed the expiry fixes, with `bucket_outage_fills_search_slots`. Release 0.3.0 has it too.
- **Symptom:** while the bucket hangs and 8 searches wait for it, a search of recent traces on the same node gets 429 after 10 s.
- **Cause:** `runOperation` in internal/query/search holds one of 8 slots for the 16 s of two bucket timeouts.
- **Fix:** before its first read of the bucket, a search exchanges its slot for one of 8 bucket slots. If none is free, it drops its state, waits for one and starts again.
- **Cost:** a query node with object storage can run 16 searches at once instead of 8, with their memory.
- **Test:** `TestBucketOutageLeavesSlotForRecentSearch` in test/simulation.
