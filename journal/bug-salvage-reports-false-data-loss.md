# After a salvage, earlier traces with folded spans reported `data_loss` (partly open)

- **Found by** an independent tester (a model) of the operator's tools, with `salvage_reports_false_data_loss`.
- **Symptom.** After an etcd restore, each earlier `late_error` trace said `data_loss` and had no `folded_span_count`, although all its stored spans were there.
- **Cause.** The inputs of a forgotten merge were discarded as lost, and that loss applied to every trace that was first seen before them.
- **Fix.** The loss records the cut that precedes all lost blocks, and does not apply to a trace whose last span is in that cut or an earlier one.
  No loss is recorded if the counts prove that the salvage is complete (`compact/salvage_proof.go`): the merge's output can have later spans only in unsealed windows, for which store's cursor has the old counts.
- **Cost.** The salvage reads its new blocks once more.
- **Open.** That proof fails if a lost block had a rejected span, or a single span that has expired since. Nothing counts a block's rejected spans, and a later one in the merge's output could stand for a missing span.
  Traces with folded spans that were active during that partition's merged blocks then still say `data_loss`.
- **Tests.** `TestSalvagedBlocksDoNotAffectEarlierTraces`, `TestSalvagedBlocksDoNotAffectTheirTraces`, `TestBlocksThatWereNotSalvagedAreLost`, `TestSalvagedBlocksWithRejectedSpansDoNotAffectTheirTraces` (expected to fail).
