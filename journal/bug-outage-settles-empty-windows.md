# Windows settled as empty ones during an outage

**Found by** two independent testers (models), of the connectors and of clients' histories: `outage_resolves_remote_alerts`, `windows_settle_without_collectors`.

**Symptom.** While all collectors refused spans, or after they had failed one by one, remote write sent stale markers for `errors:partial`, and the
settled gauge advanced. Error alerts resolved at once, and neither documented stall alert fired.

**Cause.** Settling waited only for open streams. The query APIs checked for an outage separately, and nothing else did.

**Fix.** `Snapshot.FindSettledBoundary`, which every interface reads, stops at an outage until 10 s of retries after it are merged. Partial remote write
also waits for the first whole window after the outage, so that the newest sample is not an interrupted one. `SpanfoldResultsDelayed` also reads the outage's age.

**Cost.** After an outage, `:partial` series resume up to two windows later. A receiver that evaluates during the catch-up can still see an interrupted window.

**Test.** `TestOutageStopsSettlingAndPartialRemoteWrite`, and a case in `alerts.test.yaml`.
