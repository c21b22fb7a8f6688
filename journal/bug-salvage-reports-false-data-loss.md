# After a salvage, all earlier traces with folded spans reported `data_loss`

- **Found by** an independent tester (a model) of the operator's tools, with `salvage_reports_false_data_loss`.
- **Symptom.** After an etcd restore, each earlier `late_error` trace said `data_loss` and had no `folded_span_count`, although none of its blocks had changed.
- **Cause.** The inputs of a forgotten merge are discarded as lost, and that loss applied to every trace that was first seen before them.
- **Fix.** The loss also records the cut that precedes all lost blocks. It does not apply to a trace whose last span is in that cut or an earlier one.
- **Limit.** A trace with folded spans that was active during the merged blocks still says `data_loss`. The merge's output also has later spans, so no count proves that the salvage has found all.
- **Test.** `TestSalvagedBlocksDoNotAffectEarlierTraces`.
