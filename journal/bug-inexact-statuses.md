# Some statuses of traces and windows are inexact (partly open)

**Found by** an independent reader (a model) of [the folded index](folded-index.md) and [the restore's gap](restore-gap.md).

## Fixed: at 2M spans/s, 1 whole trace in 100,000 was `incomplete`

Its 48-bit fingerprint equaled a folded trace's. The index now holds a second, independent fingerprint of each trace, which is searched only after a match of the first.
The computed rate is 4 in 10 billion. The index doubles, by about 230 GB per 14 days at that rate. In an object with traces of an earlier release, one match still suffices.
**Test:** `TestWholeTraceIsCompleteDespiteFingerprintCollision`.

## Fixed: beyond 32 lost ranges, intact windows became partial

An accepted loss joined the closest ranges of lost results, to bound the records in each snapshot. The exact windows between them were partial for good, and their whole traces `incomplete`.
There are still at most 32 new records, but each lists its `intact` ranges. A range takes 24 bytes, a tenth of the catalog entry that it replaces, so etcd's request limit is reached at about 2 million ranges.
Ranges that an earlier release has joined stay joined. **Tests:** `TestManyLossesAffectNoIntactWindow`, `TestIntactRangesOfLossAreNotReported`, `TestRestoreKeepsIntactRangesOfLoss`.

## Open: for some minutes after a restore or an accepted loss, exact windows stay partial and whole traces are `incomplete`

The lost nodes may have acknowledged spans that end up to the clock skew ahead. A history with such a span and one without leave the same surviving data, so sealing in one seals wrongly in the other.
**Failed attempt:** With a gap that ends at the restore, `TestRestoredClusterSealsOnlyExactWindows` failed for 3 of 3 seeds. One window sealed with 10 of 20 spans.
**Test:** `TestExactWindowSealsAfterRestore`, expected to fail.

## Open: after a restore or an upgrade from 0.1.0, `complete` holds only from `verified_since`

In one history, the lost cluster acknowledges a trace's children after its last backup. In another, the trace has none. The backup and all later input are equal, so the root gets
the same status in both, and no status is exact. The only one that is never falsely `complete` is `incomplete` for every trace during a whole retention.
**Failed attempt:** That status was built for unsampled traces, as `unverified`. It removed the false `complete`, but the complete error and rule traces of release 0.1.0 became `incomplete` at the upgrade
(`TestBucketIsRead` failed), as would every new one for 14 days. The answer instead keeps stating its scope.
**Test:** `TestTraceWithSpansInRestoreGapIsNeverComplete`, expected to fail.
