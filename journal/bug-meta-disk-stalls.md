# A hung or slow disk under a meta member went unnoticed

**Found by** an independent tester (a model) of durability, with `stalled_meta_disk_stays_voter` and `slow_meta_leader_disk`.

**Symptom.** A member with a frozen disk stayed a voter, so another's restart ended the quorum. A leader whose fsync took 1.2 s, just below
the election timeout, delayed every node's calls.

**Cause.** A member counted as running if its control port answered, which needs no disk.

**Fix.** Each voter syncs one byte every second, and reports the durations. After 10 s without an end, it counts as stopped and no longer
claims to lead. A leader whose last three syncs each took 250 ms transfers the leadership to a voter that is four times as fast, so
members that share a slow disk do not pass it around.

**Rejected on paper.** A member's reported problem, or its applied index, would also remove one that defragments or has a quota alarm.

**Cost.** One fsync per second on each meta node.

**Tests.** `TestMemberWithStalledDiskLeavesVoters`, `TestLeaderWithSlowDiskTransfersLeadership`. They block only the probe; the scripts slow the real disk.
