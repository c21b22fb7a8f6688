# Former meta nodes revived their stale metadata

- **Found by** an independent tester (a model) of the operator's tools, as a lead. `former_meta_nodes_revive_stale_log` reproduced it.
- **Symptom:** the meta role moved to three other nodes. Later the former ones got it back while those were down, and advised listing them in `--join`, or removing them with `--disk-lost`.
  After the three removals they served their old metadata, without `--accept-data-loss` and without the latest rule set.
- **Cause:** a recovery counted lost logs as the size of the highest log's membership minus all intact logs, so the logs of former members stood in for the removed ones.
- **Fix:** each peer of the highest log whose node was removed counts as lost. With two of them, only `node recover --accept-data-loss` continues. A moved node does not count.
  The advice now is to start those nodes, and to remove them only if their disks are gone.
- **Failed attempt:** matching the peers' addresses alone. A change of role discards the roster's addresses, so those removals have only node IDs.
- **Cost:** none for a cluster that has lost at most one log.
- **Test:** `TestLogsOfFormerMembersDoNotReplaceRemovedOnes`.
