# After an outage, short windows did not seal for a minute

**Found by** the seeded fault test, with `-interfaces` and the seeds 105 and 111. No release had it.

**Symptom.** With 5 s windows, nothing sealed for 42.5 s and 38.1 s after overlapping faults had stopped all collectors. The limit is 30 s.
One of four more runs failed, with 31.1 s. The logs of the first two were not kept.

**Cause.** [The fix for outages](bug-outage-closes-windows.md) held the admission floor for a minute, or the lateness if that is less, so that clients can retry spans of any open window.
That is one default window, but eight of the test's. The cuts advanced, and `closed_before` did not.

**Fix.** The oldest open window waits for one window length, the next for two, and so on up to that minute. Windows thus close at their usual rate. Nothing changes for windows of a minute or more.

**Cost.** With shorter windows, a span that had less than a minute of its lateness left when the outage began has only that remainder for its retry. No floor can both keep its oldest window open for 40 s and
close one every 30 s. Spans from the outage, and from the 10 s before it, still get a whole lateness, as does every span that a reachable collector has refused.

**Test.** `TestShortWindowsCloseAtTheirUsualRateAfterAnOutage`.
