# Backup and restore

> Partly superseded: a restore now leaves [the windows of its gap](restore-gap.md) partial.

**Problem.** Copy a running cluster's long-lived data, and load it into another cluster exactly once.

| Decision | Rejected option | Why |
|---|---|---|
| One streaming request per backup | A session with a renewed pin, and a request per object | The pin lasts exactly as long as the request, and the query node keeps no state. |
| Files in the object format | Raw data, with hashes in the manifest | An interrupted backup has no manifest, and its files must still be verifiable. Chunk checksums also locate corruption. |
| Decide's log becomes an archive object | Copying the log | The log holds every span of the last 25 minutes and refers to streams by ID, which collide in another cluster. Without it, the newest kept traces would lose their status. |
| Restore under the compact cursor, with a counter per partition | Skipping objects whose name is in the catalog | Compaction renames restored objects, so a repeated restore would add them again. |
| A loss record until the restore ends | One commit for all objects | A transaction has at most 128 writes. Every query already labels the windows of a loss partial. |
| The newest rule set is copied to a new number | Continuing the restored schedule | A rule window that began in the old cluster would seal with only the new cluster's spans. |
| A cluster ID in the manifest | None | A scheduled backup of the empty replacement cluster would otherwise delete the only copy of the data. |

Partitions seal a window in separate commits, so a snapshot can hold some of a window's groups. The restore removes rows
after the slowest partition's boundary. Doing that in the backup would make a file's contents depend on more than its name.

## Trace status across a restore

Restored span counts alone gave wrong statuses: a pending trace was `late_error`, and a trace that continued after the backup
was `complete` as of the present.

| Decision | Rejected option | Why |
|---|---|---|
| A gap record makes traces within `--trace-memory` of it incomplete | Only lowering `as_of` | The Tempo API has no `as_of`, so Grafana would show a truncated trace as whole. The price is that the last 15 minutes of restored traces are incomplete. |
| A record kind of its own | A loss record | A loss also labels the new cluster's windows partial, and is reported as a discarded stream. |
| A flag on each trace that was pending | Deriving that from the times of its spans | A trace can be idle for hours and then have one span in the hold. |
| A summary searches the archive again if the cluster has a gap | Rechecking every trace in memory after each restored object | That would put millions of searches before decide's next cut. The verdicts of a trace that entered memory before the restore still ignore its restored keep reason, but the trace is incomplete in any case. |
