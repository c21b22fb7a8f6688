# Two running meta nodes of three can lack a quorum (fixed for a paused process)

**Found by** an independent tester (a model) of limits and guards, with `two_meta_nodes_lack_quorum`.

**Symptom.** C pauses for 12 s, and B fails as C resumes. A and C then wait for B. With only these three hosts, the collectors also refuse
spans: their streams with C were closed during the pause, and a new stream needs a metadata write.

**Cause.** The leader had [marked C as absent](meta-absent-member.md), so the voters were A and B.

**Fix.** A control call that times out on an established connection shows that the host runs and the process exists. Such a voter is now marked after a minute instead of 9 s, so it votes as soon as it resumes.
In the tester's script, A and C sealed the window of B's failure after 56 s, and acknowledged spans with gaps of at most 5.4 s. A killed member is still marked in 1.8 s, and a silent host as before.

**Cost.** If A or B restarts within the first minute of C's pause, both wait until C resumes or is restarted. Unlike a host without power, C can do either.

**Why the rest stays.** The same happens if C was restarted, cut off, or paused for longer, or if its whole virtual machine was paused. A has every write, so A and C could recover. But then these two histories look the same to A and B:

| Step | First history | Second history |
|---|---|---|
| 1 | C stops, and is marked as absent | The same |
| 2 | B is paused or stopped | The same |
| 3 | Nothing | C returns. A and C recover, and acknowledge a write. C stops |
| 4 | A restarts | A restarts, with its disk rolled back to step 2 |
| 5 | B returns | The same |

The manual promises that A and B serve in the first, because a restart while one host is down is ordinary. If they do, the second loses an
acknowledged write with one faulty disk. No message or file separates them: only A's disk and C knew of step 3. A rule can allow step 3 or
step 5, not both. Without absence markers step 3 works, and every restart while a host is down stops the cluster, which is the more
frequent case. So the write and the restart are kept.

An operator who knows that B will not return with its disk ends the wait with `node remove --disk-lost --join`.

**The window.** A marked member votes again 1.6 to 2.2 s after its return. A later marker for a silent host would narrow this window,
but widen by as much the one in which a restart of A or B waits for a C that has lost power. So that is unchanged.

**Rejected on paper.** A voter that has kept running could recover with C once B's port refuses connections. That is safe only if two voters that have both crashed wait for C, and it does not help when B's host is lost,
which is the failure that lasts.

**Failed attempt for ingest.** A and C could acknowledge spans without the metadata if they still had a registered stream. Two versions were built and simulated:

| Version | A and C acknowledge spans | Windows seal after A restarts while C is down | Those spans survive a rollback of A's disk |
|---|---|---|---|
| Current: close every stream with an unreachable peer | No | Yes | There are none |
| Keep an empty one open | Yes | No: A's disk may be old, so only C knows whether the stream is still empty | Yes |
| Also let the restarted A close it without C | Yes | Yes | No: the window sealed without the span |

These are the two histories again, with an acknowledged span as the write of step 3. B sees neither that span nor its stream, so a stream that is opened without
the metadata has the same choice.

**Tests.** `TestLongPausedMetaNodeFormsQuorumAfterAnotherFails` and `TestPausedVoterIsRemovedLaterThanStoppedVoter` cover the fix. `TestReturningMemberFormsQuorumWithRemainingVoter` and `TestReturningPeerRestoresIngestWithoutMetadata` are expected to fail. The other two columns are
`TestWindowsSealAfterOwnerRestartsWhileFormerPeerIsDown` and `TestSpanAcknowledgedWithReturningPeerSurvivesRollbackOfOwner`.
