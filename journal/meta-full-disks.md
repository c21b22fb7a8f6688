# etcd on full disks, and recovery from logs that may be stale

## The fault

A meta node that restarted with 30 MiB free quarantined its intact log. To find the end of the log we opened it for
writing. etcd then truncates the last segment and preallocates its 64 MB again, and `fallocate` returns a bare errno. We
took every error but a `PathError` for corruption. A quarantined member then reported "no log", like a new one, so with
two of them the stale third won.

These are two mistakes, and a longer list of errnos would have fixed only the first.

## What counts as damage

Inspection now only reads, so its errors are either a failed system call or invalid bytes. bbolt hides the difference: a
failed read of its header is "invalid database", and a failed page read is SIGBUS. So after any failure we read the whole
file with `read`, and call it damaged only if that works. `wal.Exist` hid it too, by returning false for an unreadable
directory, which we then deleted.

The verdict stays in memory, and the directory stays in place until the member votes again. The old rename also discarded
the generation, which was in the name. We recover it from another log with the same etcd cluster ID.

## When a recovery may continue

| Rule | Verdict |
|---|---|
| A majority has intact logs | Wrong with five members: a generation serves with three voters, so a write may be on two disks |
| A majority of the best log's voters is intact | Wrong: the lost members may have formed a later generation |
| At most one log is lost | Safe, but blocks a cluster that crashed while it was created, or that grows from one member to three |
| The same, with a "has voted" flag in the member list | The list is exchanged only without a leader, so the flag may be stale too |
| At most one is lost, or every peer in the best log is intact (chosen) | The first missing entry would be on one of those peers |

The cluster ID is now saved after the first log instead of before. An ID without any log therefore proves a loss.

Not detected: two disks that are both rolled back, or whose logs both lose only entries that their databases have not
committed yet (5 s). Data after a torn record is no proof of damage, because a power loss leaves that on every node.

## Space

etcd calls `os.Exit` or panics when a write fails.

| Option | Result |
|---|---|
| Preallocate the database and the log | Not enough: every 2,000 entries etcd creates a snapshot file |
| End only the failing goroutine, from a hook of the logger | Rejected by reading. The applier waits for the Raft goroutine forever, and a failed commit holds the backend's locks |
| Release the whole reserve when the disk is full | A slowly growing file of another program would take all of it |
| A reserve in two parts, and `exec` from the hook as the last resort (chosen) | One, two or three nodes restart in 2 to 8 s on ext4 with 30 MiB or 0 bytes free |

Segments of 4 MiB pay for the reserve: a new member takes 67 MiB instead of 122. We first assumed that releasing space
before the node's first write sufficed. A writer that took all free space every 20 ms got there first, and the node exited
while writing its certificate. A start that fails for lack of space is now repeated.

## The member that "refused connections"

`TestWritesResumeAfterHistoryExceededQuota` sometimes timed out with "connection refused". Our first guess was a member
that hung while stopping, because it logged only afterwards. But the member had never stopped. The test's client rotated
over three addresses, two of them unused, and printed only its last error. The member's own error was "database space exceeded".

We defragmented when `Size - SizeInUse` was large. etcd updates `SizeInUse` when a transaction begins, and bbolt counts a
page as free only once no older reader is open. etcd closes its reader in another goroutine, so after a compaction this is
a race. If it is lost, the next commit corrects the figure, but under the quota alarm there is no next commit. Writes were
refused indefinitely, in 12 of 120 runs on a busy machine. The member now commits once a second while it is near the quota.
A reader that is held across the compaction makes the test deterministic.

A separate goroutine now logs why a member does not serve, so a blocked call to etcd is reported too.

## A gap in the log

We called any jump in the entry indexes damage. But etcd writes a snapshot's record after later entries, so the oldest
segment can begin with a snapshot at entry 50 and then entry 101. A gap now counts only if no snapshot in the whole log covers it.
