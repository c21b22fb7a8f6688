# A large rule outruns its merge (partly fixed)

- **Found by** the project on paper, in [large rules](large-rules.md).
- **Symptom.** Once a window had 768 MiB of unmerged shards, its queries and its remote write failed until the merge caught up. Backups end before a window that is not merged.
- **Cause.** A reader had one shard of every run open, and a shard of level 0 can be a single row. One goroutine merges a window, at about 1M members of a group per second.
- **Fix.** Above that size, a reader opens one shard at a time, copies each run's next rows into its share of 384 MiB, and opens the shard again when they are used up.
- **Cost.** Each refill decodes a shard with members from its start, so the time grows with the square of the backlog. A PromQL query of several GiB reaches its timeout.
- **Second cause.** A worker served its large windows round-robin. A rule with a backlog has many, so it took nearly all steps from other teams' large rules,
  and finished few of its own, although only a finished window frees its shards and lets backups advance.
- **Second fix,** an attempt to bound the growth by scheduling. Rules take turns, and each merges its discarded and then its oldest windows first.
  In a queueing model with the real scheduler and twice the work that a worker can do, another rule's window takes at most 8 steps instead of 575, and the heavy rule finishes 90 of 200 windows instead of 36.
  In a backlog, the rule's newest windows are merged last, so their queries are slower. This was not measured on processes.
- **Open: growth.** The attempt does not bound it: 110 windows remain. The shards grow until `--disk-headroom-bytes` makes the collectors refuse. No design bounds it without a cost to some rule:
  an exact count of n random trace IDs must retain about 16n bytes until its window closes, however fast the merge is, so enough spans fill any disk.
  A further span must then be refused, and so for all rules, or be acknowledged and not counted, which the promise of exact results forbids. `rules suspend --abandon` leaves that choice to the operator.
- **Open: backups** fall behind with the rule. They could include the shards, which changes their format and the restore. That was not built.
- **Tests.** `TestLargeWindowWithMergeBacklogIsReadable`, `TestReaderOfMergeBacklogRetainsNoShard`, `TestBacklogOfOneRuleDelaysNoOtherRule`; expected to fail: `TestMergeBacklogDoesNotDelayBackups`.
