# A copied meta node evicted its running original

**Found by** a run of `.ci/run` on a saturated machine: in `TestCopyLeavesRunningOriginalUnchanged`, a copy that had been refused for 2 s took its original's place in the roster.

**Cause.** A node at a new address probed its old one for 1 s, and took any failure as proof that it had moved, even its own stop. It repeated that probe for as long as it waited, so one slow response sufficed.

**Fix.** Only a refused connection, another node's response or 10 s without any response show a move.

**Cost.** A meta node whose old host is silent joins up to 16 s later at its new address.

**Test.** `TestUnansweredProbeDoesNotProveThatNodeHasStopped`.
