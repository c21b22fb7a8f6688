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

## A limit on bytes that answers 500 or `INTERNAL`

The first fix left this, because a probe of the trace's size blocks at an unknown size limit. But such a limit cannot be told from an exhausted token bucket, so skipping there has no evidence, and release 0.4.0 blocked too.

**Fix.** For an unknown status, the probe has the item's bytes and span count, does not compress, and directly follows a refusal. If partitions compete for the limit, each request succeeds at random, and 4 accepted probes
with 11 refusals still occur up to once in 6,000 attempts (p^4 (1-p)^11 at p = 4/15). So every confirmation of a minute must agree, and a refused probe or an accepted item restarts that minute.
The tester's run now delivers 300 of 300 traces.

**Cost.** The first such item delays its partition by about 75 s and 16 probes, and later ones by 7.5 s. An item above a size limit with an unknown status delays it until it expires, which status reports.

## Remote write

It confirmed a 400 or 422 with an empty request, and took a 409 for its probe as a window that is too old. A proxy that refused all samples lost them all.

**Fix.** A receiver that names the sample's fault (duplicate, out of order, too old, Mimir's series limit) has read it, which suffices. Otherwise it must accept one of these:

| Request | Why the earlier ones do not suffice |
|---|---|
| A probe with the window's timestamp | |
| The last accepted item, again | A series limit or an allowlist refuses the probe's new series |
| Later probes, 4 times, each before a refusal of the first probe. The window is then skipped as too old | Thanos answers an old timestamp with a bare 409 |

The later probes advance by 50 minutes up to the cluster time, because one with the current time could make a backlog too old. They have their own series, so that they put no other probe out of order.

On real processes, with a proxy before Prometheus that answered 400, 409 and 422 for 25 s each, the sealed series had 69 of 75 spans before, and now has all.

**Remaining.** The last accepted item is only in memory. After a restart, an unrecognized series limit that refuses the partition's first item delays it.
One of several servers behind one address that answers everything with 400 can still cost single items, in both exports, because that status needs only one probe.

**Tests.** `TestNoSpanIsSkippedWhileAllDataIsRefusedAsInvalid`, `TestResourceExhaustedIsRetriedUnlessTheRequestIsLarge`, `TestOverloadWithUnknownStatusSkipsNoSpan`,
`TestByteRateLimitWithUnknownStatusSkipsOnlyTheInvalidTrace`, `TestRefusalsSkipOnlyTheItemsThatCauseThem` and `TestRefusalSkipsAWindowOnlyIfItsTimestampIsRefused`.
