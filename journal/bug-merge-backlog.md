# A large rule outruns its merge (partly fixed)

- **Found by** the project on paper, in [large rules](large-rules.md).
- **Symptom.** Once a window had 768 MiB of unmerged shards, its queries and its remote write failed until the merge caught up. Backups end before a window that is not merged.
- **Cause.** A reader had one shard of every run open, and a shard of level 0 can be a single row. One goroutine merges a window, at about 1M members of a group per second.
- **Fix.** Above that size, a reader opens one shard at a time, copies each run's next rows into its share of 384 MiB, and opens the shard again when they are used up.
- **Cost.** Each refill decodes a shard with members from its start, so the time grows with the square of the backlog. A PromQL query of several GiB reaches its timeout.
- **Open.** While residuals arrive faster than they are merged, the shards grow until `--disk-headroom-bytes` makes the collectors refuse, and backups fall behind.
  With exact results, only refusing spans earlier bounds that. It was not built, because one team's rule would then stop all others, which a large rule must not do.
  Backups could instead include the shards, which changes their format. That was not built either.
- **Tests.** `TestLargeWindowWithMergeBacklogIsReadable`, `TestReaderOfMergeBacklogRetainsNoShard`; expected to fail: `TestMergeBacklogDoesNotDelayBackups`.
