# Idle time after a vote defeats the floor's lag (open)

- **Found by** an independent tester (a model) of [the floor's lag](bug-confirmed-clocks-shorten-lateness.md), with `idle_after_vote_shortens_lateness`. It predates that fix, which was meant to cover it.
- **Symptom:** the nodes restarted 80 s ahead, and the only requests were those of the vote. A lateness later, 23 of 80 current requests got status 400. Without the lag, all 80 did.
- **Cause:** only a request after the vote activates the lag, so the floor follows the wrong clocks until then.
- **Not attempted, for lack of time:** make the delays of the winning vote the first sample.
- **Test:** `TestIdleTimeAfterVoteShortensNoLateness`, expected to fail. It has one request, like the removed `TestUpgradeConfirmsNoWrongClocks`.
