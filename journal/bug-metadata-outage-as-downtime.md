# An outage of the metadata counted as downtime

**Met, in the simulator:** after an outage of 200 s, sealing is current within 31 to 49 s, in 84 of 84 runs. **Not measured:** real processes.

**Symptom.** Two of three meta nodes were down for 200 s, while the collectors kept acknowledging. In one of two runs, sealing was still 242 s behind three minutes later. It waited for "hold", and status showed no problem.

**Cause.** A coordinator that outlasts such an outage counts it as uptime. A successor counted only the wait since its last gap in the reads. The outage then looked like downtime, which is a clock step that only requests can confirm.
Without requests, windows closed at the usual rate, but late by the outage, and the oldest unsealed one waited for its hold as usual. The simulator gives 235 to 238 s in that state.
[An earlier change](bug-sealing-late-after-outage.md) found that cause, and only made `waiting_for` name it.

**Fix.** A worker reports for how long it has run without seeing a new cut, from 20 s on. A new coordinator counts the longest such time as uptime. It is monotonic and begins after the cut's commit, so uptime still runs no faster than real time.

| Workers during the outage | Seeds of 21 that failed before | Now |
|---|---|---|
| All keep running | 0 | 0 |
| They reconnect at different times | 4 | 0 |
| Two of three restart | 13 | 0 |
| The coordinator restarts | 21 | 0 |

Counting only the successor's own wait would not cover a restarted worker that wins the election. If all workers restart, the time is still downtime, and `waiting_for` says so.

**Wrong guess:** the flow-control window. With requests after the outage, 90 runs caught up within 51 s, and 60 runs of release 0.4.0 within 41 s.

**Test.** `TestSealingCatchesUpAfterLongMetadataOutage`.
