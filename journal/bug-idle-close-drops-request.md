# Closing an idle HTTP connection dropped a crossing request

**Found by** a run of `.ci/run`: `TestSpansSurviveDrainAndInvalidValues` never got its span `http after`, and the Go exporter logged `EOF`.

**Cause.** At the end of a drain, and at a stop, a collector closed idle HTTP/1 connections without a word. A request that crossed the close had no response, and that exporter does not retry then.

**Fix.** The close is preceded by status 503 with `Retry-After: 0`, which a crossing request takes as its response. Leaving the connections open would only move the race to the stop.

**Cost.** An idle Go client logs one line about an unsolicited response. A client that notices neither the response nor the close before its next request retries once.

**Second case.** An independent tester (a model) of the fix still saw `EOF` with 16 concurrent exports: a connection whose first request was not read yet closed silently.
Its protocol is unknown, so it now gets 500 ms to begin a request, which is answered, or an HTTP/2 session, which gets a GOAWAY. Otherwise it gets the 503. That can delay a stop by 500 ms.

**Third case.** A connection in the accept queue was reset when the listener closed. Unlike a refused one, it had carried a request, so neither a load balancer nor a client with several addresses tried another collector.
Accepting for longer only moves that race. So the listener first gets a socket filter that drops SYN segments, waits 250 ms for the handshakes in progress, and closes once its queue is empty.
Every established connection then gets a response, and every other is refused when it retransmits its SYN. Multipath TCP, which Go enables by default, has no socket filters and is now off.

**Cost.** A collector's stop takes 250 ms longer, and a client that connects in that time is refused a second later.
A handshake with a longer round trip can still be reset. So can one in the last microseconds, where the system has no socket filter (macOS).
Go's exporter does not retry a refused connection either, so it needs a balancer or a second address.

**Tests.** `TestClosedIdleConnectionEndsWithRetryableResponse`, `TestShutdownAnswersFirstRequest`, `TestShutdownWithoutFirstRequestSendsRetryableResponse`,
`TestShutdownBeforePrefaceSendsGoAway`, `TestShutdownAnswersUnacceptedConnection`, `TestClosingListenerCompletesNoHandshake`.
