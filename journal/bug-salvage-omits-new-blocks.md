# A recovery from older metadata omitted the blocks that were stored after its log

- **Found by** a developer (a model), who diagnosed [a test that depended on its seed](bug-salvage-tests-depend-on-seed.md).
- **Symptom.** After `node recover` or an etcd restore, spans that were in no block at the log's end were gone once their streams had been truncated, although a worker or the bucket had their later block.
- **Cause.** The salvage looked only for replacements of the objects that the old catalog lists.
- **Fix.** An *adoption* follows the salvage (`compact/adoption.go`), and workers retain unlisted blocks until it ends. It copies the spans that no listed block has.
  It waits until the remaining streams are stored and a block's windows are closed, so neither a stream nor a retry stores a span again. It takes only windows that the recovery has marked as lost, so their traces say `data_loss`.
  Store's blocks now have a writer ID too, so those of a copied cluster are ignored.
  The new test also showed that the salvage itself stored spans twice, if a forgotten merge had them and their stream remained. The adoption now removes them from the salvaged block; lookups already omit a repeated span.
- **Rejected.** Adopting during the salvage: the pipeline waits for that, and the remaining streams would store the same spans afterwards.
- **Cost.** The blocks are copied once, in the background; those from the bucket wait while a disk is nearly full. The salvage now always waits for workers that the log lacks. A block's name has 9 more bytes.
- **Limit.** No rule is evaluated over adopted spans, so their windows stay partial. They are not forwarded, and their traces' later spans are kept only for a reason of their own.
  Spans that were only in a stream needed [another fix](bug-recovery-discards-intact-streams.md).
- **Tests.** `TestSalvageKeepsSpansThatWereStoredAfterTheLog`, `TestAdoptionStoresEachSpanOnce`.
