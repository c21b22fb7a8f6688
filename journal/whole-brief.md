# 600 collectors in three zones

## The question

Does a cluster of 600 collectors in three zones hold 2M spans/s with TLS, default settings and exact results, through
correlated failures? One 32-core machine cannot answer that. The cluster needs about 30 cores, the generators 17, and
45 minutes of data about 300 GB. Cutting off a zone and destroying a machine need separate machines.

**The answer is no.** It held for 23 minutes, and did not survive the loss of a zone.

## The run

Commit 0c94d31 without profile-guided optimization, on 45 virtual machines behind tunnels that use their cores: 12 of 8 cores with 50
collectors each, 24 workers of 3 cores and 12 GiB, 3 meta nodes of 4 cores, and 6 generators of 8 cores.

```sh
S=(collector_hosts=... worker_hosts=... meta_hosts=... generator_hosts=... host=THIS_HOST "node_flags=--partitions 24"
    "workload_flags=--rate 2000000 --duration 45m --customers 200")
scripts/scale-run.sh prepare "${S[@]}"   # Then start, apply-rules, and generate with start=UNIX_TIME.
```

| Minute | Event | Cores: collectors, workers, meta | Ack p99, s: median, worst | Largest worker, GB | Oldest unsettled window, s |
|---|---|---|---|---|---|
| 2-5 | `change-rules rules=changed` | 35, 10, 1.9 | 0.58, 0.79 | 1.6 | 21 |
| 5 | `crash nodes=collector-7`; no log was read to confirm that it fired | | | | 21 |
| 7-15 | `change-rules rules=large` (10M groups per minute by computation); `late-error` | 36, 12, 1.9 | 0.56, 0.82 | 3.1 | 23 |
| 15-18 | `kill` of 20 collectors, two of which shared a stream | 39, 21, 2.6 | 1.0, 3.8 | 5.1 | 36 |
| 19-23 | They have returned, and sealing has caught up | 37, 14, 2.1 | 0.60, 0.81 | 5.2 | 23 |
| 23-26 | One zone is cut off, also from the clients | 31, 11, 1.3 | 34, 123 | 9.0 | 180 |
| 26-45 | The network is whole again | 16, 15, 1.6 | 0.86, 172 | 12.3 | Over 1,300 |

Samples are 10 s apart, so a settling delay can be up to 10 s longer. The collectors had 72 GB of private memory before the faults. All
machines together sent 1.44 GB/s, the clients' requests included. The p99 is probably that of 50 collectors flushing at once on 8 cores.

Five workers were killed for their memory, and nothing restarted them until minute 46. Six minutes later, without traffic, windows had
settled up to the present. Sealing had not passed the zone's loss 20 minutes after the traffic ended, and one worker was down again.
The worker's machine was not destroyed, scaling was not measured, and **no result was checked**.

## What failed

This is inferred from status and logs. Eight partitions moved and replayed their logs, and no stream could be evaluated meanwhile. When some
could, the others counted as slow, and their live collectors lost them to the workers. A worker reduces one stream at a time, and stores every
span raw while a stream is missing. Workers then held two partitions and that backlog, ran out of memory, and their partitions moved again.

Live collectors now keep their streams while more than 32 are late. That has a unit test, and **has not run at this scale**. Still open:
the time to load a partition, a limit on the partitions and memory of a worker, and reducing a zone's streams in parallel.

## Profile

Store was 39% of a worker's time, and half of that merged the sorted runs of one flush. A run now holds a whole flush; the gain is not
measured. One meta node sent 37 to 51 MB/s, probably snapshots, which grow with workers times collectors.
