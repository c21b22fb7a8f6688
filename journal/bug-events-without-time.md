# A request of empty events exhausted a collector's memory

- **Found by** an independent tester (a model) of the input limits, with `empty_events_exhaust_memory`.
- **Symptom:** 310 spans of 99,000 empty events (81 KB with gzip) took a collector above 1.5 GiB, or got 503 on every attempt.
- **Cause:** a batch stores each event's time as an offset from the span's start. An absent time is an offset of 9 bytes, in an event of 2,
  so the record exceeded its 256 MiB.
- **Fix:** a request with more than 1,000,000 events without a time gets 400, which names the limit. Offsets then add at most 10 MB to such events.
  Stored spans stay readable. A limit on all events was rejected, because a Collector's batch can reach a million.
- **Cost:** validation decodes each event once more (not measured). SDKs give every event a time.
- **Test:** `TestEventsWithoutTimeAreLimitedPerRequest`.
