# The documents disagreed with each other and with the brief

**Found by** a review (by a model) that listed the promises of release 0.3.0: 20 contradictions, and 23 differences from the brief.

**Cause.** Summaries omitted exceptions that other pages stated, and some pages described bugs as limits.

**Fix.** Summaries in docs/ state or link their exceptions. The glossary defines an acknowledged span, and the upgrade has a step for Kubernetes, which has not been run.
Three differences ended or shrank with a fix of the code: [spans over a budget](bug-overflow-spans-folded.md) survive a takeover, [storing continues](bug-missing-pair-stops-storing.md)
while a stream is missing, and a [large rule](bug-large-rule-delays-export.md) delays no other rule's newest samples.

**Cost.** None. **Test.** No test compares prose. The existing ones check links, the generated references and the commands of two pages.

## Where the documents still promise less than the brief

These reasons come from reading the design, not from experiments. **Open** marks a difference that more work could remove.

| Difference | Why |
|---|---|
| A span beyond the lateness or the clock skew counts in no rule | A window that admits spans forever never seals. The response rejects the span, so it is not acknowledged |
| A successful request can have rejected spans, which three SDKs do not log | That is OTLP's partial success. Failing the request would drop its valid spans |
| Backpressure can end in loss | Clients decide whether to retry. If refusals held windows without limit, [one collector](bug-outage-closes-windows.md) could stop all sealing |
| A wrong time that most nodes and clients share closes windows for good | It [looks like a correct one](bug-shared-wrong-time.md), and reopening would change sealed results |
| A span resent as an error counts twice | Its first copy [cannot be subtracted](bug-resent-error-counts-twice.md) from a residual |
| Spans with equal IDs, kind and times, or with one 64-bit hash in a trace, count once | OTLP has no request ID, so only the span identifies a retry. The hash bounds the memory per span |
| Spans of a failed request may count, and start the hold | A response can be lost after the commit |
| One disk at a time may fail, and copies share a host or zone if no other is usable | The brief asks for two copies. [Forbidding one host](bug-copies-share-host.md) would stop a small cluster during each reboot |
| With one meta node, the rollback of its disk loses spans | The metadata has one copy then, and status says so |
| Uploaded data has one copy | Object storage is optional, and exists to free the workers' disks. Its durability is the bucket's |
| Accepted losses and restores lose spans, and an error trace can become absent | Both copies are gone, and with them possibly every record of the trace |
| An error after the hold leaves its trace incomplete | Folded spans are gone. The brief's second promise allows it |
| `complete` may hold only from `verified_since`, and folding is remembered for one retention | A trace [without a record](bug-inexact-statuses.md) looks new, and records without expiry would fill the disks |
| A forwarded incomplete trace may stay `pending` | The status is an attribute of a stored span, and a folded span sends none. It is never marked `complete` |
| While both nodes of a stream are down, nothing seals, traces stay `pending`, and all spans are stored | The stream [may hold any trace's error](bug-settling-without-collectors.md). **Open:** ingest [stops](bug-missing-pair-stops-storing.md) once a worker's memory is full |
| Without a first rule set, windows seal empty, and single spans expire after a day | No rule version is active for them. Waiting without limit would exhaust memory and disks |
| Suspension stops a rule, and `--abandon` discards its open windows | An operator chooses both. By default the spans are stored raw |
| The cardinality budget is per collector and flush, and the cluster-wide one only reports | The budget bounds a collector's memory. Workers merge large rules on disk, so results stay exact without it |
| Queries of an unmerged large window fail above 768 MiB, and backups end before it | Queries merged in memory, and a backup holds only sealed results. [Partly fixed](bug-merge-backlog.md) |
| Keep rules change per collector | They run at ingest and have no windows. Recording rules count a span whether it is kept or not |
| The brief's scale is unchecked for this code | **Open.** The checked runs are of 0.1.0 and an unreleased branch. The [fixes for a zone's loss](bug-zone-loss-stops-results.md) have not run at that scale. Sending hosts are only simulated |
| Ingest stops after 20 minutes without a quorum | That [bounds the windows](bug-ingest-without-coordinator.md) that a removed collector can affect |
| An upgrade stops all nodes | Releases share no wire version. The brief does not ask for rolling upgrades |
| The 3% is of trace IDs, and is no upper bound | A hash keeps traces whole across collectors. The brief's second and fourth promises require the other raw spans |
| PromQL labels a whole query partial, and remote write never corrects `:partial` | A label per window would change an alert's identity at each seal, and Prometheus refuses a second value for one timestamp. The native API labels each window |
| A rule sees one span, and no past windows | Collectors see only fragments of traces, and folded spans are gone |
| PromQL has float64 samples, no histogram sums, and estimated quantiles across windows | Prometheus has no other number type, a sum is its own rule, and a sealed quantile cannot be merged. The native API has each window's exact result |
| Decimal strings beyond int64 are rounded | [**Open**](bug-decimal-strings-rounded.md) |
