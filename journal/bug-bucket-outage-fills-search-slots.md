# A bucket outage fills a query node's search slots (open)

- **Found by** an independent tester (a model) who reviewed the expiry fixes, with `bucket_outage_fills_search_slots`. Release 0.3.0 has it too.
- **Symptom:** while the bucket hangs and 8 searches wait for it, a search of recent traces on the same node gets 429 after 10 s.
- **Cause:** `runOperation` in internal/query/search holds one of 8 slots for the 16 s of two bucket timeouts.
- **Not fixed,** and not attempted, for lack of time. Scans of uploaded blocks need slots of their own, which changes the node's memory bound and needs a load test.
- **Test:** `TestBucketOutageLeavesSlotForRecentSearch` in test/simulation, expected to fail.
