// Package inspect verifies and dumps the files of stopped nodes and of backups, with the readers that
// the cluster uses. It modifies nothing.
//
// spanfold inspect PATH verifies a backup, the data directory of a stopped node or cluster, a downloaded directory of
// object storage, or any file or directory in one. It checks every checksum, decodes every record, prints one line per
// file, and exits with status 1 if a file is corrupt, unreadable or missing.
//
// With --dump it prints each record as a JSON line with file, offset, type and value.
//
//   - Stream segments; streams, deferred and blocks objects: span, with OTLP/JSON.
//   - results and runs objects: result and window; encoded_row if PATH does not hold the rule's definition.
//   - outputs objects: Those of blocks and runs.
//   - future objects: span_identity.
//   - log and archive objects: trace_state.
//   - etcd's database, log, snapshots and member list: key, log_entry, members.
//   - A backup's manifest: rule_set, manifest.
//
// Inspect a whole data directory where possible, because some checks need the etcd database:
//
//   - A segment may end with stale bytes or a torn write, so an invalid record is corruption only if a valid record or
//     another segment follows, or if the latest cut includes it. Otherwise the file's line has a note.
//   - An etcd log whose last write is torn gets a note too, because a crash leaves such a write.
//   - etcd's log, database and checkpoint are compared as in a recovery, which detects a truncated or missing file.
//   - Without their catalog entries, only the checksums of runs and deferred objects are verified.
//   - A missing object is detected in a backup, and on a worker if it or a sibling directory has the etcd database.
package inspect
