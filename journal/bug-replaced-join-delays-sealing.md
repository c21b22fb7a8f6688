# A replaced rule's `join_windows` kept delaying the others

**Found by** an independent tester (a model).

**Cause.** The join used the highest `join_windows` in the schedule, and only a later apply removes a replaced rule set from that. So after a change from 12 windows to 2, all rules across spans still sealed
12 windows late, with their tuples on disk for as long. Results were exact.

**Fix.** The join ignores the sets whose windows are all final. `TestLowerJoinWindowsShortenSealDelay` measures 20 s instead of 120 s. The query's thresholds for reporting a stall still use the whole schedule, which only makes them later.
