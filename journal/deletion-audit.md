# What may delete data

Three nodes that restarted under a new host name deleted both copies of 67 of 69 objects. Garbage collection took "the catalog
does not list this copy under my ID" for proof, but that is an absence, and it also holds for a wrong ID, another cluster's
catalog and an empty one. So every place that deletes, truncates, quarantines or overwrites was examined for a positive proof.

## The directory's identity

| Option | Result |
|---|---|
| Record only the node ID | Not enough. Nodes of different clusters are often both called `worker-0`. |
| Compare the cluster ID too | It is replaced on purpose when all addresses change. |
| Refuse a directory with data if its node is not registered | It refuses a node that is scaled down and up again on one volume. |
| Record a random ID that the metadata holds | Chosen. It follows the metadata through moves and recoveries. |

The first three were rejected on paper. A directory of 0.1.0 has no record, and its first start may be the one under a new name, so
trusting that start would have protected nothing. The node compares its files with what the metadata lists for each node instead.

## Streams and garbage collection

| Place | What it removes | The proof | Test |
|---|---|---|---|
| `object.deleteGarbage`: an unlisted object | A copy | Its guard has moved, in metadata that the directory is bound to and in which this process is current. Both conditions are new | `TestDirectoryKeepsItsIDAndItsMetadata`, `TestRenamedHostsKeepTheirData` |
| The same: an object that is listed elsewhere | A copy | Had none. Now both listed holders have served its last chunk | `TestExchangedDisksLoseNoObject` |
| `stream.ApplyPoll` | The segments of an unlisted stream | A poll for this incarnation, from a revision after the stream's registration, lacks it. That needs the directory's identity too | `TestRenamedHostsKeepTheirData` |
| `stream.releaseReducedSegments` | A segment, by reuse or deletion | The stream's committed reduce position is beyond it | `TestPromisesHoldUnderOverlappingFaults` |
| `stream.closeStream` | Records beyond the final position | A registered replica has frozen before them, or neither copy has them valid. A read error aborts the close | The same |
| `cut.DeleteConsumedOutputs`, `planCutRecords` | Outputs and cuts | Every consumer's committed cursor is beyond them | The same |
| decide's future objects | Span identities | Their windows are closed in a decided cut | `TestSpanFromWrongClocksStopsNoExpiryAndCountsOnce` |

## Objects and nodes

| Place | What it removes | The proof | Test |
|---|---|---|---|
| `object/verify.go`: repair | Overwrites a worker's copy | The copy is absent, short, fails a checksum or gives EIO. EMFILE, ENFILE, ENOMEM and EACCES only leave it unverified. The new file has the whole object, passed its checksums and is synced before the rename | `TestOnlyDamageCausesRepair`, `FuzzDamagedCopy` |
| `object/holder.go`: `writeCopy` | A file of the same name; its own temporary file after a failure | Names are random and objects immutable, so the bytes are equal. The rename follows the fsync | `TestPromisesHoldUnderOverlappingFaults` |
| `object/holder.go`: `OpenHolder`; `object/disk_probe.go` | `*.tmp` | A write is confirmed only after its rename, and the data directory is locked | The same (power loss, and no file may remain) |
| `task/attempt.go`: `Release` | The copies of an attempt | No commit was sent, or each was answered with a conflict. The etcd client repeats no transaction | The same |
| `object/takeover.go` | A holder in a catalog entry, in a drain, repair or rebalancing | The new holder has a durable, verified copy, and the commit compares the entry and that incarnation. No garbage collection runs there until its outcome is known | `TestCopiesOfFormerWorkersAreReportedAndMoved`, `TestReadOnlyDiskIsReportedAndReplaced`, `TestFullClusterResumes` |
| `query/nodes.go`: `RemoveNode` | A node's record, and no file | The node does not answer, and holds nothing or the operator passed `--disk-lost` | Simulated faults "scale down and up" and "destroyed machine" |
| `query/nodes.go`: `RemoveNode` | A stream and its parts | No replica has it, and the operator passed `--accept-data-loss`. Its windows stay partial | `TestLossOfBothCopiesNeedsAnOperator` |

## Metadata

| Place | What it removes | The proof | Test |
|---|---|---|---|
| `member.removeSupersededDirectories` | Old etcd directories | The member votes among a majority of the members, so the state is in its new directory and on another disk | `TestStaleMemberWaitsUntilCurrentDiskReturns`, `TestRecoveryWaitsForOnlyCopyOfEntry` |
| `member.deleteLowerLogs` | Directories of failed attempts | It was read and has no entry, or a higher local log has a verified database. Unreadable and damaged ones stay | `TestLowerLogIsDeletedOnlyBehindVerifiedLog`, `TestRecoveryWaitsForUnreadableLogs` |
| `member.quarantineDirectory` | Moves a directory to `meta/damaged`, and deletes the previous one | Its bytes were read and are invalid, and both are superseded as in the first row | `TestOnlyInvalidOrMissingBytesAreDamage`, `TestOperatorAcceptsLossAfterTwoLogsAreDamaged`, `TestLongMetaNodesRestartOnFullDisks` |
| `meta/damaged` of 0.1.0 | Nothing: it is used as a log, and then renamed | None needed | `TestLogsQuarantinedByReleasedVersionAreRecoveredAndKept` |
| `member.decideRecovery` | Entries that only unselected logs hold | At most one log is lost, or all peers of the selected log are intact, or `node recover --accept-data-loss` | `TestDecideRecovery`, `TestNoCombinationOfFaultsSelectsStaleLog` |
| The same, creating a cluster | Every object, through garbage collection | No member has a log, damage or a cluster ID | `TestClusterWithoutLogsDoesNotStartEmpty` |
| `member.commitWholeLog` | The selected log after its last valid record | A torn write was never acknowledged. A damaged log is selected only by the operator | `TestValidPrefixOfSegmentedLogSurvivesTrimAndCommit`, `TestSingleMemberContinuesFromDamagedLogOnRequest` |
| `member.trimLog` | Preallocated log space, on a full disk | Only zeros follow the last record. A `.tmp` segment gets its name before its first entry | `TestValidPrefixOfSegmentedLogSurvivesTrimAndCommit` |
| `meta/restoring`, `meta/reserve`, `meta/self-signed` | An incomplete copy, blocks without data, a certificate that nobody verifies | None holds the only copy of anything | `TestOtherWritersCannotDrainRestartReserve`; the `metadata` failpoints |
| `member.openRoster` | Overwrites a corrupt member list; discards its addresses after a move | The members are taken from the log instead; after a move their node IDs are awaited | `TestMemberWithoutRosterDoesNotRecoverAlone`, `TestCopyAwaitsAllNodesAndSendsNoRaftRequestToOriginal` |
| `member.admitMember` | A restarted member's old etcd identity | A quorum commits the removal, and two voters remain | `TestMemberRejoinsLiveQuorum` |
| `member.handleRemove` | A member | The operator asked, and it does not answer. Its log still counts as lost in a recovery | `TestRecoveryDoesNotWaitForRemovedMember`, `TestDecideRecovery` |
| `clusterid.Open` | The cluster ID, when the addresses change | It stays as the previous ID, and embedded members refuse a node of an unrelated cluster | `TestNodeWithChangedJoinIsRefusedByUnrelatedCluster` |
| etcd's compaction, log purge and defragmentation | Revisions replaced over 2 minutes ago, entries before a snapshot, free pages | etcd's own | `TestWritesResumeAfterHistoryExceededQuota` |

## Decide

| Place | What it removes | The proof | Test |
|---|---|---|---|
| decide `planExpiry`, `addExpiry` | Log objects | Every store partition has committed the object's last cut `--trace-memory` plus `--max-clock-skew` ago, so no verdict is outstanding; its last window is closed, so no duplicate can be admitted; and the same transaction lists its traces in the archive or the folded index, on two workers | `TestExpiryArchivesOrIndexesEachAdmittedTrace`, `TestReturningTracesUnderFaults` |
| decide `applyExpiry` | Trace states in memory | That transaction succeeded (after an uncertain reply, the cursor holds this attempt's random number), no later log object changed the trace, and the new archive object is open | `TestReturningTracesUnderFaults`, `TestDataIsCompactedAndThenExpires` |
| decide `prepareCommit` | Supersedes a trace's archived state with a logged one | The archive was searched successfully for every new trace. Release 0.1.0 lacked this proof after a failed search | `TestTraceIsNotLoggedWithoutItsArchivedState` |
| decide `dropConsumed` | In memory: verdicts, span identities, audit counts | The stream's committed record is reduced past them or deleted; the window is closed in a decided cut; every partition has sealed the window | `TestPromisesHoldUnderOverlappingFaults` |
| decide `Release`, `loadMemory`, a failed batch | A partition's memory | Verdicts are given only for committed positions, so the log and the streams reproduce all that was used | `TestPromisesHoldUnderOverlappingFaults` |
| decide `attempt.Release` | Log, archive and index objects of a failed attempt | No transaction was sent, or each one was refused with a conflict | `TestPromisesHoldUnderOverlappingFaults` (compares files with the catalog) |
| compact `mergeFoldedObjects` | Inputs of a merge of the folded index | Every input was read and validated to its end, and the same transaction lists their union | `TestMergedShardsHoldTheUnion`, `TestUnreadableSetIsAnError` |
| compact `selectExpiredFoldedObjects` | Objects of the folded index | The retention clock and the store cursor are both one trace retention past the object, no trace block from that time remains, and no restore is running | `TestErrorRootAfterTraceMemoryIsIncompleteUntilItExpires`, `TestFoldedObjectExpiresAfterItsDependentBlocks` |
| compact, archive policy | Archive objects | Their newest row was written, after its trace's last span was stored, more than the trace retention ago by the retention clock | `TestDataIsCompactedAndThenExpires` |

## Backups, retention, object storage and commands

| Place | What it removes | The proof | Test |
|---|---|---|---|
| backup: update of a directory | The previous manifest, and objects that the new one does not list | Was only the cluster ID, which a copy or rollback has too. Now the cluster's metadata lists the previous backup's `history_id` (for a 0.1.0 manifest: revision and stored cut are not older), and every listed file exists | `TestRolledBackClusterCannotUpdateLaterBackup`, `TestUpdateWithoutProofKeepsPreviousObjects`, `TestReopenBackUpAndRestore` |
| backup: directory whose manifest is missing | All objects of another cluster | Had none. The marker now holds the cluster ID | `TestUpdateWithoutProofKeepsPreviousObjects` |
| backup: other files in `objects/` | Any file | Had none. Now only names that a backup writes | `TestUpdateDeletesOnlyObjectFiles` |
| backup: an object file | A file of that name | It failed its checksums, and the replacement passed them | `TestReopenBackUpAndRestore` |
| restore: rule sets | Keys of rule sets | The cluster has no schedule. A concurrent restore of another backup could overwrite them; now fenced | `TestConcurrentRestoreCannotReplaceRuleSets` |
| restore: objects, rejections, gaps | Nothing: new names, a sum under the store cursor, and gaps only if absent | The target has no rules, no backup and no overlapping window | `TestCheckTarget`, `TestRestoredClusterSealsOnlyExactWindows` |
| compact: merge | The inputs | One transaction lists the output, synced on two holders, under the cursor; any read error aborts it | `TestDataIsCompactedAndThenExpires` |
| compact: retention | Expired objects | Older than the longest retention of any worker, in running time. A restart without the flag shortened it to the default; now only an explicit value does | `TestOnlyExplicitFlagShortensRetention`, `TestClockStepDeletesNothingEarly` |
| compact: span retention | Single spans | Decide's summary, at the released cut, says that the trace is not kept. During a restore decide may not have loaded it; now waits for the restore (race found by reading, no test) | `TestSpanScopedKeepsExpireFirstAndTracesExpireWhole` |
| object: upload | The local copies | The bucket has the cluster's marker, the put was verified by MD5, a majority of the workers find the key and none misses it, its last chunk was read back, and the entry is unchanged | `TestUploadedObjectsAreVerifiedPinnedAndDeleted`, `TestPromisesHoldWithUnreliableObjectStorage` |
| object: bucket sweeper | Uploaded objects | In the cluster's directory, older than every claim in the bucket, absent from the catalog, unpinned; a failed listing aborts. It trusts the cluster's own retention clock: a copy whose clocks stay wrong for two of its retentions can delete what the original retains | `TestUploadedObjectsKeepTheirLongerRetention`, `TestCopyOfClusterSharesTheBucketWithoutDataLoss` |
| object: claims, spare marker | A claim; a marker | Expired or covered by another listed claim; this call created the marker, and its commit lost | The same |
| `cluster` | `cluster.json` | Had none. Now it parses as a description, under the directory's lock | `TestStartKeepsForeignDescriptionFile` |
| `generate --write-rules` | `team_NNN.yaml` | Had none. Now the file has exactly the generated layout | `TestGenerateReplacesOnlyGeneratedRuleFiles` |
| `generate --record`, `--ledger`; benchmark profiles | The output file | The user named the file, or asked for profiles in that directory | |
| `demo`, benchmarks, localcluster's `credentials/` | Their directory | The process created it with `MkdirTemp` | |
| `certs create`, `tokens` | A named host's certificate; the auth file | Renewal is the command's purpose, and a CA is never replaced; the file parsed and is rewritten atomically, and a token file must be new | `TestAuthFileUpdates` |
