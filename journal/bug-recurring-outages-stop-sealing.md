# Recurring outages stopped all sealing

**Found by** an independent tester (a model) of [the fix for outages](bug-outage-closes-windows.md), with `repeated_outages_stop_sealing`. No release had it.

**Symptom.** With the only collector in a crash loop (14 s down, 45 s up), no window sealed, not even those from before the first outage.

**Cause.** After an outage, the floor waits a minute for retries. Each further outage restarted that minute.

**Fix.** An outage during the wait only pauses it. When the wait ends, the floor catches up with the time of service. Bounding the wait by the 45 minutes of other refusals would
still have stopped sealing for that long.

**Cost.** A span that is first refused in such a further outage, and belongs to a window from before it, may have less than a minute of service left for its retry.

**Test.** `TestRecurringOutagesDelayTheFloorByAtMostOneMinuteOfService`.
