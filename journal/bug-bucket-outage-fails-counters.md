# A bucket outage fails PromQL counters of recent windows

- **Found by** an independent tester (a model) of the connectors, with `bucket_outage_stops_recent_data`.
- **Symptom.** With an upload age below 24 hours, `rate(NAME_total[20s])` gets 503 during an outage, unless the node has cached the counter. No answer is wrong.
- **Cause.** A counter exists for 24 hours after each window with a value, so the query reads those windows.
- **Why no query can answer.** Take two histories that differ only in the label of one span, whose window is uploaded. Its idle series has the rate 0 in one, and is absent in the other. Only the bucket has that label. So any answer is wrong in one history, and would change an alert on `rate() == 0` or `absent()`.
- **Failed attempt.** Results stayed on the workers for 25 more hours. The query then worked, but `--s3-upload-age` no longer applied to results, and `TestPromisesHoldWithUnreliableObjectStorage` failed. A short upload age is the documented remedy for full disks, so this would trade a failed query for refused spans.
- **Not built.** A local index of each uploaded series. It needs a new format, and for a rule with many groups keeps most of the bytes that uploads should free.
- **Fix.** Results are uploaded as before, but their former holders keep their copies for 26 hours, unless a disk is nearly full or draining. The copies are a cache that nothing repairs.
  A reader uses them after the bucket has failed, which can take 8 s, and then prefers them for 5 minutes. Counters of a large rule, whose objects exceed 1 MiB, still need the bucket.
- **Test.** `TestRateOfRecentWindowsWorksDuringBucketOutage`, which failed before.
