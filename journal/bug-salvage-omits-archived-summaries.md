# After a recovery, whole traces reported `old_root` or `expired`

- **Found by** two independent testers (models), of the operator's tools and of the salvage.
- **Symptom.** After a recovery, 25 of 292 whole traces outside the loss had one of those reasons. Within the loss, sampled traces said `expired`, although nothing had.
- **Cause.** Decide had moved their summaries from its log to the archive in the lost writes. The salvage read only compact's outputs, and only if an archive object was lost. A status took any missing summary for an old one.
- **Fix.** The salvage also lists the rows of decide's forgotten archive objects. A trace that overlaps a loss and lacks its summary says only `data_loss`.
- **Not salvaged.** The folded index and its span counts. If one of their objects or of decide's log is lost, `complete` has a `verified_since`, as after a restore.
- **Tests.** `TestSalvageKeepsSummariesThatWereArchivedSince`, `TestSalvageKeepsSpansThatWereStoredAfterTheLog`.
