# Spans of a discarded block were reported as folded

- **Found by** an independent tester (a model) who reviewed the object storage fixes, with `discard_uploads_reports_late_error`.
- **Symptom.** After an accepted loss of blocks, a trace had the reason `late_error` and a `folded_span_count`, but not `data_loss`.
- **Cause.** Lost blocks affect no window, so no loss was recorded, and the status attributed every missing span to folding.
- **Fix.** Before it deletes blocks, a discard records a loss with the cause `blocks`, which backups keep. A trace that was first seen before its end and lacks spans has the reason `data_loss` and no folded count. `node remove` shares the code.
- **Cost.** Older traces that really have folded or expired spans report `data_loss` too. Complete traces and windows are unaffected.
- **Test.** `TestLostUploadsAreDiscardedOnlyWithAcceptance`.
