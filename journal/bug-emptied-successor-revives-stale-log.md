# Former meta nodes revived stale metadata beside an emptied successor

- **Found by** an independent tester (a model) of [the fix for former members](bug-former-members-revive-stale-log.md), with `emptied_successor_revives_stale_log`.
- **Symptom:** the meta role had moved to two nodes, and both lost their disks. One started empty, the other was removed, and the former meta nodes served 1 of 2 rule sets, without `--accept-data-loss`.
- **Cause:** `isProvablyComplete` took the larger of the counts of empty and of removed members, although those are different members.
- **Fix:** it adds them. An empty member counts only if the highest log has a peer that it could be, so the replacement of a removed member is no second loss.
- **Cost:** if a peer has also changed its address, such a replacement cannot be told from an emptied peer, and the recovery is refused.
- **Test:** `TestRemovedAndEmptiedMembersAreBothLost`.
