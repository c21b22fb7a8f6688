# Forwarding skipped the traces of an overloaded or misconfigured backend

**Found by** an independent tester (a model), on real processes with 300 error traces and a mock backend.

| Backend, for 90 s | Traces lost |
|---|---|
| Accepts empty requests, as a Collector does, and answers all others with 409 | 300 |
| Accepts 15 kB/s, and answers the rest with a status that OTLP does not retry (500) | 37 |

Release 0.4.0 retried both. Tempo's limits have these forms: `FAILED_PRECONDITION` for too many live traces, and `RESOURCE_EXHAUSTED` for bytes per second.

**Cause.** An accepted empty request counted as proof that a refused trace was invalid. And a limit on bytes accepts a small probe while it refuses a trace.

**Fix.** Forwarding confirms every refusal with a probe span. `RESOURCE_EXHAUSTED` for up to 384 KiB, and Tempo's `LIVE_TRACES_EXCEEDED`, are retried like 429.

**Cost.** The backend stores one probe per skipped part of a trace. One that refuses probes, or has a size limit below 384 KiB that it reports as a bare `RESOURCE_EXHAUSTED`, delays the partition, which status reports.

**Not fixed.** A limit on bytes that answers 500 or `INTERNAL` looks like a trace that makes the backend fail. A probe of the trace's size would tell them apart, but would block for good at an unknown size limit.
Remote write still confirms a 400 with an empty request, because a receiver at its series limit refuses a probe too.

**Tests.** `TestNoSpanIsSkippedWhileAllDataIsRefusedAsInvalid`, `TestResourceExhaustedIsRetriedUnlessTheRequestIsLarge`, and, expected to fail, `TestOverloadWithUnknownStatusSkipsNoSpan`.
