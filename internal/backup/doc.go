// Package backup copies a cluster's sealed results, traces and rules to a directory, and from there
// into a new cluster. Service runs on a query node; Save and Restore are its clients.
// docs/formats/backup.md defines the formats.
//
// # Trace status after a restore
//
//   - Has spans within --trace-memory of the gap or in its windows, or has spans in both clusters:
//     incomplete, with the reason backup_gap. Queries return the stored spans of both clusters.
//   - Was pending in the backup: The same. folded_span_count is 0, because folded spans cannot be distinguished from
//     those in the hold. If none of its spans was stored, the 404 says that they were in the hold.
//   - Was idle for --trace-memory before the gap: As in the old cluster, with the start of the gap as as_of.
//   - Began later: Unaffected, but with the end of the gap as verified_since. If the backup knows of
//     earlier folded spans, incomplete with the reason folded_earlier.
//
// # Spans that arrive during a restore
//
// A cluster without rules stores every span by itself. Decide continues that until it has loaded the backup's whole
// archive, which Restore therefore sends first. Such a span then stays as long as its trace, if the backup keeps it.
package backup
