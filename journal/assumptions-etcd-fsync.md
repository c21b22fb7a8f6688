# Assumptions about etcd and fsync

Checked against etcd v3.7.4, raft v3.7.0 and Go 1.26. A path without a module is in `go.etcd.io/etcd/server/v3`.
"Fixed" names the regression test.

## etcd

| Assumption | Source | Verdict |
|---|---|---|
| A transaction of ranges is linearizable | `etcdserver/v3_server.go`, `Txn` | Holds |
| An absent key compares as revision 0 | `etcdserver/txn/txn.go`, `applyCompare` | Holds |
| A learner serves no stale read | `etcdserver/api/v3rpc/util.go` | Holds: it refuses every `Txn` |
| Any error but a conflict leaves a commit uncertain | `etcdserver/apply`, `quotaApplierV3.Txn` | Holds: even NOSPACE can follow an applied write. `Commit` never retries |
| A transaction has at most 128 writes | `etcdserver/api/v3rpc/key.go`, `checkTxnRequest` | Removing a node with over 62 lost streams had more. Fixed: `TestRemoveNodeDiscardsMoreStreamsThanOneTransactionHolds` |
| And at most 128 conditions | The same | Closing a stream of 1 GiB onto 64 or more workers could have more. The limit is now 512. Fixed: `TestLargestTransactionCommits` |
| No transaction sets a key twice | The same file, `checkIntervals` | Holds. The simulator now enforces it |
| A request fits in 1.5 MiB, and a response in 2 GiB | `etcdserver/api/v3rpc/grpc.go` | Holds: rule sets and restore batches stop at 1 MiB. A cursor's counts grow with the unsealed windows, with no explicit bound |
| `Limit` bounds the keys of a call | `storage/mvcc/kvstore_txn.go`, `rangeKeys` | It is per range, so 128 ranges could return the whole catalog under one 3 s timeout. Fixed: `TestRangesOfOneCallShareThePageSize` |
| Verifying all values is cheap | The same | It copied the whole store into memory every 30 s. Fixed: `TestPeriodicVerificationReadsBoundedKeyCount` |
| A request ends before its revision is compacted | `etcdserver/api/v3compactor/periodic.go` | Backups and native results read the catalog at their start, and searches stop at 25 s. PromQL had no bound. Fixed: `TestTimeoutCannotExceedMetadataHistory` |
| Compaction frees quota, and writes resume | `storage/quota.go`; `etcdserver/apply`, `restoreAlarms` | The quota counts free pages, and the alarm stays. Fixed: `TestWritesResumeAfterHistoryExceededQuota`. 8 GiB of live keys still stops the cluster |
| A learner catches up in 10 to 30 s | `etcdserver/snapshot_merge.go` | A snapshot is the whole database. Fixed: `TestLearnerTimeoutGrowsWithDatabase` |
| 500 retained entries suffice after a snapshot | `etcdserver/server.go`, `inflightSnapshots` | Holds: the log is not compacted during a transfer or for 30 s after |
| A promoted learner has the state | `etcdserver/server.go`, `readyPercentThreshold` | Holds through `checkReady`. etcd requires only 90% of the leader's index |
| A `BackendBatchInterval` of 5 s loses and hides nothing | `storage/backend/batch_tx.go`, `Unlock`; `etcdserver/server.go`, `KV().Commit()` | Holds: reads use the buffer, and a snapshot commits first |
| Entries are synced, the commit index is not | raft, `MustSync` | Holds. `commitWholeLog` relies on it |
| A restore keeps revisions and drops the members | etcdutl, `snapshot/v3_snapshot.go` | Holds. `ForceNewCluster` is not used |
| Raft refuses other clusters | `etcdserver/api/rafthttp/http.go` | A copy has the same ID while it applies its log. Fixed: `TestCopyAwaitsAllNodesAndSendsNoRaftRequestToOriginal` |
| An address belongs to this cluster | [Experiment](meta-rejoin.md#copies) | False. Fixed: `isolation_test.go`, `TestCallFromAnotherClusterReachesNoHandler`, `TestNodeAtAnotherAddressCannotReplaceRunningProcess` |

## Files

No power loss was tested on a real disk, and nothing ran on macOS.

| Assumption | Source | Verdict |
|---|---|---|
| A sync flushes the drive's cache on macOS | client/pkg, `fileutil/sync_darwin.go`; Go, `internal/poll/fd_fsync_darwin.go` | Holds: both use `F_FULLFSYNC` |
| `fdatasync` covers a file's new length | client/pkg, `fileutil/sync_linux.go` | Holds |
| A new name needs a sync of its directory | Our `object/holder.go`, `stream/replica.go`, `platform/paths.go` | All do it before they return |
| A created directory is durable | Our `platform/disk.go` | Only the last parent was synced. Fixed: `TestCreateDirectorySyncsParentOfEachNewDirectory` |
| etcd syncs its directories | `storage/wal/wal.go`, `etcdserver/api/snap/db.go`, `storage/backend/backend.go` | For the log and received snapshots, but not after a defragmentation. We now sync `snap` then and at the start; untested |
| Nothing relies on a file after a failed sync | `etcdserver/raft.go`, `storage/backend/batch_tx.go`; our two files above | Holds: etcd exits, a stream freezes, an object's temporary file is deleted |
| The lock excludes a second process, and ends with the first | client/pkg, `fileutil/lock_linux.go` | Holds: an open file description lock, or `flock` |
