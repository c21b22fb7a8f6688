# One worker without the export flags stopped remote write, and no alert fired

**Found by** a review (by a model) of the open issues. An independent tester (a model) of the clients and connectors found the
missing alert, with `stopped_export_fires_no_alert.py`.

**Cause.** An export ran only on its partition's worker, and all partitions wait for the slowest. Only that worker measured the
lag.

**Fix.** A worker that has the destination runs the partition. If none is reachable, the step `check exports` fails, which
`SpanfoldStepFailing` reads.

**Rejected.** Copying the flags through etcd would store URLs with tokens, and the headers file may be absent.

**Cost.** Forwarding another worker's partition makes one call for each trace.

**Test.** `TestExportsContinueIfWorkersLackTheDestination`.
