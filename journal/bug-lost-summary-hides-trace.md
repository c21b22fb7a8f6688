# An accepted loss hid traces whose blocks were intact

**Found by** an independent tester (a model) of recovery, with `accepted_loss_hides_intact_traces`.

**Symptom.** After two workers were removed, 20 of 20 old traces in the bucket got 404. The refusal had named only open windows.

**Cause.** A lookup selects blocks by the trace's summary, which was in the lost archive.

**Fix.** If a loss is recorded and a lookup finds no root span, it also searches all blocks up to the end of that loss. The trace
is `incomplete`, because nothing counts its spans any more. The refusal names the lost summaries.

**Rejected.** Searching only when there is no summary: one late span creates a new one. Rebuilding summaries from the blocks would
call traces complete without evidence.

**Cost.** After a loss, the lookup of an unknown or rootless trace opens each older block of its partition, until those expire.

**Test.** `TestIntactTraceIsFoundAfterLossOfItsSummary`.
