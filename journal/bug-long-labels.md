# One span with a long label stopped the cluster

- **Found by** independent testers (models) of the clients and of the pipeline, with `long_span_name_stops_reduce`, `long_span_name_exhausts_memory` and `long_label_request_exhausts_memory`.
- **Symptom.** A span name of 1 MB under 540 rules gave an output above the 1 GiB limit of a call. A name of 32 MiB under 25 rules killed each node that reduced it. Nothing sealed again.
- **Cause.** Every matching rule and group copied a label of any length.
- **Fix.** A label text above 4,096 bytes becomes its first 256 bytes and its SHA-256, so groups stay distinct. Filters and stored spans keep the whole value. A value of a resource or scope is hashed once for all its spans.
  A rule set may have 100,000 such fields, so one span has at most 400 MB of labels.
- **Migration.** An open window may hold whole labels from before the upgrade, and a group's partition depends on its key. The first commit of each merge partition therefore publishes those rows again under their new keys,
  readers omit the originals, and sealing waits for all partitions. A distinct count recognizes both forms of a member.
- **Rejected.** A limit at ingest does not help a cluster that is already stuck. Truncation merges groups. Smaller batches do not help, because a span updates all rules at once.
- **Cost.** Such labels, and their Prometheus series, have another text. After the upgrade, merge reads all residuals of unsealed windows once before it continues, and holds the shortened rows in memory.
  Until they are merged again, partial results lack those rows.
- **Tests.** `TestLongLabelsAreBoundedAndDistinct`, and `TestLongLabelsOfEarlierReleaseJoinTheirGroups` in `test/simulation`.
