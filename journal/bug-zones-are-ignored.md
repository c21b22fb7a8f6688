# A collector's peers could share one zone, and missing zones went unreported

**Found by** a reviewer (a model), by reading. `TestPeersAreInBothOtherZones` shows the first part.

**Symptom.** With three zones, 8 of 60 collectors had all three peers in one, and so no stream when it fails. A cluster
across zones without `--zone` said nothing about its copies' placement.

**Cause.** Peers were ranked against the collector, but not against each other. Status never read the zones.

**Fix.** Among equal peers, a collector prefers a zone without an earlier one. Status has a warning if several hosts have a collector
or worker without a zone. The cluster cannot discover zones, and `redundant` is about one disk, so that stays true.

**Cost.** None measurable.

**Tests.** `TestPeersAreInBothOtherZones`, `TestOnlySeveralHostsWithoutZonesCauseWarning`.
