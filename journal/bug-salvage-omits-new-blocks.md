# A recovery from older metadata omits the blocks that were stored after its log (open)

- **Found by** a developer (a model), who diagnosed [a test that depended on its seed](bug-salvage-tests-depend-on-seed.md). It was shown in the simulation only.
- **Symptom:** after `node recover` or an etcd restore, spans that were in no block at the log's end are gone once their streams have been truncated, although a worker or the bucket has their later block.
  That includes spans that were acknowledged in the last hold before the log's end. The loss is recorded, and its windows are partial.
- **Cause:** the salvage looks only for replacements of the objects that the old catalog lists.
- **No fix has been attempted.** It would have to adopt later blocks without storing again the spans whose streams remain.
- **Test:** `TestSalvageKeepsSpansThatWereStoredAfterTheLog`, expected to fail.
