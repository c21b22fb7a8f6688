# A search discarded its matches at its cost limit

**Found by** an independent tester (a model) of [the attribute index](attribute-index.md), while adding a test of the partial HTTP response.

**Symptom.** With a slow bucket, a search with `limit=1000` got status 422, "after 119 of 119 blocks", although it had found 400 traces. The manual promises a partial response.

**Cause.** Only the scan could become partial. The summaries of its matches then had the same limits, or 3 s after a partial scan, and their first error failed the request.
By the code, a scan whose last round passed 16 GiB also failed at its first summary.

**Fix.** The summaries are exempt from the byte limit, and get the rest of the 25 s, or at least 3 s. They are read newest first. At their timeout, the response has those that are finished,
and its covered range starts after the first that is not.

**Tests.** `TestPartialSearchesCoverRangeTogether` follows the `end` of each warning, and checks the header, the names, the metrics and the traces of each covered range. The byte limit has no such test.
