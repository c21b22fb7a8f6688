# A lookup called expired single spans folded

- **Found by** a review (a model) of the trace lookup.
- **Symptom:** After `--span-retention`, the 404 of a trace whose only span had been stored said "its 1 spans were folded".
- **Cause:** `explainAbsence` took every absent span of a trace that decide remembers for a folded one.
- **Fix:** Like the status, it names the retention, or an accepted loss of blocks, if either may have removed the spans.
- **Cost:** None.
- **Test:** `TestExpiredSingleSpanIsNotReportedAsFolded`.
