# Closing an idle HTTP connection dropped a crossing request

**Found by** a run of `.ci/run`: `TestSpansSurviveDrainAndInvalidValues` never got its span `http after`, and the Go exporter logged `EOF`.

**Cause.** At the end of a drain, and at a stop, a collector closed idle HTTP/1 connections without a word. A request that crossed the close had no response, and that exporter does not retry then.

**Fix.** The close is preceded by status 503 with `Retry-After: 0`, which a crossing request takes as its response. Leaving the connections open would only move the race to the stop.

**Cost.** An idle Go client logs one line about an unsolicited response. A client that notices neither the response nor the close before its next request retries once.

**Test.** `TestClosedIdleConnectionEndsWithRetryableResponse`.
