# A meta node restarts while another is down

With C down, a restart of B stopped the metadata until C returned. A zone outage or a rolling upgrade is enough for that.
The wait was justified: the last write may be on B and C only, and B's disk may be rolled back.

## Options

All but the last were rejected on paper, each by a history with one disk fault.

| Option | Counterexample |
|---|---|
| B votes from its disk | B is rolled back, and A lags |
| Continue from A if it was the leader | B and C elected another while A was paused |
| Remove C from the voters. Either voter that kept running may then recover with any second member | A and C recover and serve while B is paused. A is rolled back, and C stops. B sees only that A has restarted while C is down |
| Keep C as a voter, with a lease by which B commits nothing without A | Safety would depend on clocks |
| Remove C, and recover if both logs show the removal | etcd changes its quorum when it applies the removal, so B and C can still commit the next entry without A |
| Remove C, add a marker, and recover if every intact log of the voters has it (chosen) | |

The marker is a learner that never runs. Raft appends a membership change only after the previous one is applied, which is
the order that we need, and inspection already reads membership from a stopped log. A key would have required decoding every transaction.

Three holes were found on paper in the chosen design:

- All three recover, A and C serve, and B crashes before it joins. After a rollback of A, both logs have the marker again.
  So a member whose log has a marker must be the second voter of the next generation.
- A is rolled back to the marker, and learns that B has since left the cluster. It would recover alone. So the peers in the log
  must report, whatever the member list says.
- A real learner cannot serve as the marker. Its log can be the highest, so it could start a recovery while the other two start another.

The fault test's logs showed a fourth mistake: the marker counted as a joining member, and delayed the third member of each
new generation by 10 s.

A review found a fifth, which lost a write: an uncommitted marker counted. A appends the marker and is partitioned. B has not
learned that the removal is committed, wins an election with C's vote, and commits a write with C. Then B loses its disk while
C is down, and A's log is the only intact one.

| Option | Result |
|---|---|
| Accept an uncommitted marker if both logs have one | B may be rolled back to an earlier marker |
| Accept it if both logs have the same one | A later leader can still overwrite it on B (figure 8 of the Raft paper), and B is then rolled back |
| Each intact log must show its marker as committed (chosen) | etcd does not sync a commit index alone, so the leader appends one more entry |

A sixth: `node remove` returned once the roster had changed, up to 1 s before the leader removed the etcd member or its
marker. It now waits until no running member has either, unless there is no quorum.

## Cost

The third row is the price: if C was only paused, and B fails before C returns, A and C used to be a quorum and now wait for B.
No rule allows both that and B's restart. We chose the restart, which planned work causes. Two members that stop within the
same 2 s still need each other, and there no rule helps.

One run each on 2 busy cores, from `TestLongMetaNodesRestartWhileThirdIsDown`:

| C is | Until the marker | From the restart of A, then B, until the metadata serves |
|---|---|---|
| Killed | 1.6 s | 4.8 s, 5.4 s |
| Paused | 7.5 s, [now 64 s](bug-two-meta-nodes-lack-quorum.md) | 17.9 s, 16.2 s |

With C paused, each poll of the recovery waits for its 3 s timeout.
