# An outage of the bucket stalled searches of recent data

- **Found by:** an independent tester (a model) of the connectors.
- **Symptom:** A search of one recent trace took 20 s, and one of uploaded blocks got "shorten the time range". `rate()` of recent windows got 503.
- **Cause:** Jobs that waited for the bucket held all scan slots, and were repeated on every worker. A counter query reads from midnight.
- **Fix:** Uploaded blocks have their own slots. A timeout fails the waiting jobs too, and a block is tried on two workers.
- **Open:** `rate()` still fails if the upload age is below 24 hours. Whether an idle series is 0 or absent depends on the day's earlier windows, and alerts ignore warnings, so answering without them would be a wrong answer (`TestRateOfRecentWindowsWorksDuringBucketOutage`).
  See [that bug](bug-bucket-outage-fails-counters.md), and the fix of [omitted traces](bug-search-omits-uploaded-match.md).
- **Cost:** Scans of local and uploaded blocks together can use twice as many processors of a worker as before.
- **Test:** `TestBucketOutageFailsOnlySearchesOfUploadedBlocks`.
