# Two failed nodes of one stream stop storing and ingest for everyone (open)

**Found by** a review of the protocol (a model), by reading. No run has reached these sizes.

**Cause.** No window closes while a stream is missing, so decide keeps every span's identity. At 100M spans in a partition nothing more is stored,
and all collectors refuse once the identities fill a worker's memory. No fix has been attempted yet.

**Test.** `TestMissingPairDoesNotStopOtherCollectors`, expected to fail.
