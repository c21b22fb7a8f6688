# Closing an idle HTTP connection dropped a crossing request

**Found by** a run of `.ci/run`: `TestSpansSurviveDrainAndInvalidValues` never got its span `http after`, and the Go exporter logged `EOF`.

**Cause.** At the end of a drain, and at a stop, a collector closed idle HTTP/1 connections without a word. A request that crossed the close had no response, and that exporter does not retry then.

**Fix.** The close is preceded by status 503 with `Retry-After: 0`, which a crossing request takes as its response. Leaving the connections open would only move the race to the stop.

**Cost.** An idle Go client logs one line about an unsolicited response. A client that notices neither the response nor the close before its next request retries once.

**Second case.** An independent tester (a model) of the fix still saw `EOF` with 16 concurrent exports: a connection whose first request was not read yet closed silently.
Its protocol is unknown, so it now gets 500 ms to begin a request, which is answered, or an HTTP/2 session, which gets a GOAWAY. Otherwise it gets the 503. That can delay a stop by 500 ms.

**Open.** A connection that is not registered when the listener closes is reset, just as a later one is refused, and the client gets no response. No fix was built:
accepting for longer moves the race. Drain a collector behind a load balancer before stopping it.

**Tests.** `TestClosedIdleConnectionEndsWithRetryableResponse`, `TestShutdownAnswersFirstRequest`, `TestShutdownWithoutFirstRequestSendsRetryableResponse`,
`TestShutdownBeforePrefaceSendsGoAway`; expected to fail: `TestShutdownAnswersUnacceptedConnection`.
