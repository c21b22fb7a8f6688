# Full disks

## Problem

A cluster refused spans once fewer than two workers had twice the headroom H free. Adding two workers lifted that refusal.
Placement did not know which workers were full and preferred the local disk, and every write but reduce's could use
the headroom. So the full workers wrote on to 0 bytes, and their etcd members crashed. Stream replicas had no limit at all.

## Limits

| Option | Result |
|---|---|
| One limit, H, for all writes | Rejected by reasoning: outputs fill the disk to H, and are deleted only after store has written their blocks. |
| Holders refuse, and writers try the next worker | Rejected: every writer keeps sending objects to full workers, and a collector whose three preferred peers are full never gets a stream. |
| Three limits (2 H, 1.5 H, H), and the disks' states in the coordinator's record | Chosen. The holder's check is the guarantee, and the record only avoids failed attempts. |

The holder adds a write's size to a counter before it calls `statfs`, so concurrent writes cannot share the same free bytes.
That costs 1.4 µs per write (`BenchmarkReserveSpace`), and a stream has one write per batch of requests.

## One added worker

Each object needs two workers, so one empty worker among full ones accepts nothing. Telling operators to add two
would leave the old workers full, with their collectors refusing, until their data expired. Copies now move by the mechanism
of a drain. Moving only until a worker is no longer full would alternate refusals with ingest, so the excess above 80% of the
capacity moves. A fixed margin, such as 3 H, would make every disk under 768 MiB a source and none a receiver.

The capacity includes copies that await deletion. With the catalog's sizes instead, it would fall for the 20 s between a move and
the deletion, and each pass would move the same excess again.

## Other causes of a lasting stop

- A block merge that lacked space ended the compaction step before results and archives could expire, and before single spans did.
- Merges and uploads measured age by the admission floor, which now stops during a refusal. A simulation found this one.
  An upload also waited for a merge that lacked space.
- A draining worker counted as one of the two with space.
- Copies were opened for writing, so a read-only file system made intact copies unreadable.

## Forecast

`predict_linear` over free bytes cannot know that growth ends at the retention, so it can look only hours ahead. Samples in
memory are lost at each restart. The catalog already has the size and time range of everything stored, and each
maintenance pass reads it, so the forecast is computed there.

One period is not enough. Ten minutes at the daily peak, times 14 days, warns on a cluster that is sized for its average,
and 24 hours hide a new rule that fills the disks in 6. The short period therefore counts only if the disks fill within a day.

In the simulation, with an 8-minute retention, the forecast after 5 minutes was 15.3 MB and the workers later stored 18.8 MB. It
is low in a new cluster, whose first minute of spans is still in the hold, and it omits copies that await deletion.

## On real file systems

`TestLongFullClusterResumes` fills three ext4 file systems of 288 MiB, with H = 16 MiB, by spans of 256 KiB. In one run of each case,
the warning came after 108 to 110 spans, the first refusal after 470 to 502, and a lasting one after 565 to 600. Ingest resumed
2 to 3 s after one or two workers or free space were added, and 53 s after a restart with a 1-minute retention began. All counts were exact.

The first version of that test applied the remedy 40 s after the first refusal. That proves nothing, because such a refusal
ends by itself when the workers delete consumed outputs.
