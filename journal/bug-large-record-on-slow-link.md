# A large request never crossed a slow link

- **Found by** an independent tester (a model) of the input limits, with `large_request_stalls_slow_link`.
- **Symptom:** at 50 Mbit/s, each attempt of a request of 50 MB got 503, and so did 80% of another client's requests.
- **Cause:** the timeouts of an append (3 to 7 s) ignored its size. The hedge also copied the record to the standby stream, which blocked that too.
  Reads from a replica had a fixed timeout as well.
- **Fix:** each timeout grows by 1 s per 4 MiB beyond the first 4 MiB. A hedge still moves the other requests, but a large record follows only after its extension.
  A replica answers a read of a large record with its header, and the reader repeats the call with a timeout for that size.
- **Cost:** a peer that hangs during a commit of 64 MiB is abandoned up to 15 s later. The read request has a new field. Links below 4 MiB/s can still time out, as for objects.
- **Tests:** `TestLargeRecordCrossesSlowLinkWithoutBlockingOthers`, `TestLargeRecordNeedsAPeerThatSyncs`.
