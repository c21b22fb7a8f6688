# One broken link stopped all three meta members

**Found by** seed 4 of the fault test, and reproduced by an independent tester (a model) with `meta_link_stops_quorum`.

**Symptom.** With the link between the leader A and C broken, nothing sealed until it returned.

**Cause.** A removed C, which stopped and waited. etcd then stalled on A for some seconds, so B had no leader. B reached both others, saw a
waiting member, and stopped for a recovery. A could not poll C, so it never stopped, and the recovery never began.

**Fix.** A voter does not stop for a recovery while a majority of its own voters runs, because those can elect a leader. Not stopping
affects no step of the safety argument: a recovery still needs every voter to wait.

The script then still failed in one run of two: after a link's return, one member kept reporting its old voters. That run left no stack, so
this cause is inferred, and confirmed only by a unit test. etcd closes its database when its member is removed, which happened during
the member's poll. The periodic verification then read the closed database and panicked, and the panic waited forever for the goroutine
that logs problems. The verification now keeps etcd from closing the database, and a panic ends the process.

**Cost.** None. The stall after the removal remains.

**Tests.** `TestVoterKeepsRunningWhileOnlyRemovedMemberWaits`, `TestVerificationAfterRemovalFailsWithoutPanic`.
