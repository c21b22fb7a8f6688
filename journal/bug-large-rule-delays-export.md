# One large rule delayed the remote write of all teams

**Found by** a review (by a model) of the journal. Large rules delayed each other, and after 50 minutes all rules.

**Cause.** They shared a cursor, and the main export waited so that their samples would not become too old.

**Fix.** Each deferred rule has a lane with its own position. The newest window of the main export never waits. A backlog waits
for at most a quarter of each window, so a lane that sends at 4 times real time keeps up with it after an outage.

**Cost.** **A rule that falls an hour behind now loses its own old samples** at a default Prometheus, and they count as expired. A
partition scans up to 4 large rules at once; further ones alternate. Cursors gain optional fields.

**Test.** `TestLargeRuleDelaysOnlyItsOwnRemoteWrite`, `TestLargeRuleLosesNoSealedSampleAfterAnHour`,
`TestLargeRuleSkipsOnlyItsOwnOldSamples`.
