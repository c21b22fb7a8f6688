# Whole traces stayed `pending` at the destination

**Found by** an independent tester (a model) of request histories, with `complete_trace_forwarded_as_pending.py`.

**Cause.** While a stream is missing, recent traces are pending, and each block was sent once.

**Fix.** The cursor records the first such block. When no stream is missing, forwarding scans those blocks again, and repeats one
span of each kept trace with its current status.

**Rejected.** Waiting for the stream would withhold all error traces during an incident.

**Cost.** One duplicate span for each kept trace and block of that time. New blocks wait for the scan.

**Test.** `TestStatusIsForwardedAgainAfterMissingStreamReturns`.
