# A vote confirmed clocks that were ahead, and timely spans were rejected

**Found by** an independent tester (a model) of [the fix for upgrades](bug-upgrade-keeps-delayed-clients-stalled.md), with `upgrade_confirms_wrong_clocks`. A developer (a model) found the other cases by reading, and showed one with `long_downtime_confirms_wrong_clocks`.

**Symptom.** With a lateness of 60 s, clocks that got 50 s ahead during an upgrade made requests that were 20 s late get status 400. Any restart confirmed an error of up to half the lateness.
A longer downtime confirmed one of up to its own length, and at most 10 minutes or the lateness. In the simulation, 6 minutes of downtime and clocks 3 minutes ahead then rejected every current span.

**Cause.** A vote must allow for late requests, or results would stay stalled. The floor then followed the clocks at once, so their error came out of the lateness.

**Fix.** A confirmed forward step only bounds the error. The floor stays back by that bound, and each 5 s of requests lower it to the amount by which their median delay exceeds that before the step (`FloorLag`).
The bound is at most the step, so it delays nothing during the first lateness. Current requests end the lag long before that.

**Cost.** While most requests stay later than before the step, windows seal later by that much, and queries of sealed windows can report a stall. An upgrade from 0.3.0 knows no earlier delay, so there all of it counts,
if it is above a sixteenth of the lateness and the downtime is a minute or more.

**Limits.** Delays are measured in sixteenths of the lateness. The lag has the bound of a refusal: 45 minutes less the lateness, because Prometheus refuses older samples.
Drift and jumps below a minute are no steps, and still shorten the lateness. They give the same input as clients that become late under right clocks, for which windows must close on time.
That part stays open, and `TestSmallClockJumpShortensNoLateness` is expected to fail.

**Tests.** `TestConfirmedWrongClocksShortenNoLateness`, `TestFloorLagFollowsTheExcessDelay`. The first replaces `TestUpgradeConfirmsNoWrongClocks`, which required a lost vote instead of admitted spans.
