# Some statuses of traces and windows are inexact (open)

**Found by** an independent reader (a model) of [the folded index](folded-index.md) and [the restore's gap](restore-gap.md). **No fix has been attempted.** Each test is expected to fail.

| Symptom | Cause, and why it stays | Test |
|---|---|---|
| At 2M spans/s, 1 whole trace in 100,000 is `incomplete` | Its 48-bit fingerprint equals a folded trace's. Full IDs would fix it, with a new format and over five times the index's disk space | `TestWholeTraceIsCompleteDespiteFingerprintCollision` |
| For some minutes after a restore or an accepted loss, exact windows stay partial and whole traces are `incomplete` | The lost nodes may have acknowledged spans that end that late, and no record says whether they did. Sealing would risk a wrong sealed result | `TestExactWindowSealsAfterRestore` |
| After a restore or an upgrade from 0.1.0, `complete` holds only from `verified_since` | A trace whose earlier spans left no record looks like a new one. The alternative is to call every trace `incomplete` for a retention | `TestTraceWithSpansInRestoreGapIsNeverComplete` |

Beyond 32 lost ranges, the intact windows between merged ranges also become partial. That bounds a record in etcd, and has no such test.
