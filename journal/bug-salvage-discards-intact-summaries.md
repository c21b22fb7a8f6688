# After a recovery, kept traces in decide's intact log objects were forgotten

- **Found by** an independent tester (a model) of the salvage.
- **Symptom.** Of about 96 error traces that were complete before an etcd snapshot, about 60 dropped a span that was sent after the restore. About 25 of those said `old_root`, without `data_loss`.
- **Cause.** Decide had archived its oldest log objects in the lost writes. The discard deletes the log from its first lost object on, and the salvage read only archive objects.
- **Fix.** The salvage also archives the kept traces of the intact log objects after the first lost one, as of the cut that store has reached.
- **Cost.** The salvage reads those log objects once, and holds their archive rows in memory. It waits for one whose files are all damaged until they are deleted, as for an unlisted object.
- **Not salvaged.** A trace's state from a later cut, whose spans may be decided again. If a log object is lost with its disks, without a recovery of the metadata, the later ones are still discarded.
- **Test.** `TestSalvageKeepsSummariesOfIntactLogObjects`.
