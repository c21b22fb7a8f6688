# Rules across spans

> The costs were [measured again, and lowered](cost-of-rules-across-spans.md).

| Target | Result |
|---|---|
| Sealed results depend only on the set of admitted spans | Met in the simulation, and for 72,528 captured spans, shuffled to 8 collectors with 13 kills: all 5,741 sealed rows equal the reference evaluator's |
| A trace of 100,000 spans stays within bounded memory, and a slow join delays no other rule | Met in tests. With such a trace and a killed worker, all 154,792 sealed rows were exact, and no worker exceeded 141 MiB. Merge sorts the tuples before its commit, which adds about 0.5 µs per span to that |
| A service graph and 50 other rules add 15% CPU time | **Missed: 34%** (23.3 to 31.2 µs per span). The profile attributes 25% to the new code |
| They add 60 bytes per span between zones | **Missed: 80** (150 to 230) |
| Nothing without such rules | No tuple, object or commit. The CPU time was not measured against the previous commit |
| Any of this at 2M spans/s | Not measured |

The costs are from `make bench-joins` and the same run with `examples/spanmetrics.yaml`, simultaneously: 15 collectors, 3 workers, 3 zones and 50,000 spans/s for 2 minutes.
Other work kept the 32 cores busy, with a load average of 50 to 80. The run with joins waits a minute longer for its last seal, and that idle time counts.

## Problem

A parent and its child arrive at different collectors, at any time and in any order. Joining them as they arrive would make the result depend on that order. A residual cannot be retracted,
and a late parent moves a span to another group. So something of every span must reach one place per trace, and stay there until no neighbor can arrive.

## Design, and what it replaces of the first draft

| First draft | Built | Why |
|---|---|---|
| Tuples are a third section of the outputs, which a join task consumes | They are merge items, and merge stores them | No further consumer, so the deletion of outputs, flow control and combiners are unchanged. The tuples follow merge's partitions, so a split of the trace partitions will not move them |
| A tuple audit | None | A span gets its tuple exactly when it counts as evaluated. When a merge partition seals a window, it therefore has all its tuples, and an accepted loss ends the wait in the same way |
| The final join emits ordinary residuals | A second task merges them, and writes final rows in the format of results | Merge would need a second sealed boundary in its runs, spills and large windows. Readers now only scan one more collection |
| The evaluator learns the new fields | Rules are rewritten to read attributes of a synthetic row | No change to `match` or `aggregate`. The price is that `parent:kind` is a string within a mixed `coalesce` |
| One huge trace spills to disk | It is read again from the tuples, once per 32 MiB of parents | No temporary files. The time is quadratic, which matters from several million spans |
| Each rule seals `join_windows` later | All such rules share one boundary, with the highest value | One pass and one cursor for all |
| Counters take a window 20 s after it settles | Such rules settle 20 s later, for all readers | PromQL would otherwise see low values in the newest window too |

The join's backlog is outside flow control: throttling the collectors for it would delay the other rules. It grows on disk, status reports it, and full disks refuse spans.

Storing these rules' rows under a later window end would have needed no second boundary. But merge would then have waited for the join.

## Cost

`BenchmarkSteps` in `internal/pipeline/join`, in ns per span. The load differed between the columns, so the profile's shares are the better evidence.

| Step | First version | Now | Change |
|---|---|---|---|
| Project and encode, on the collector | 1,050 | 660 | Reused buffers |
| Combine, in merge | 1,020 | 510 | Decoding into presized arrays, and varints without branches |
| Join, twice per window | 2,530 | 1,270 | Rows are written from cached codes, instead of through encoded attributes |

In the cluster the first version cost 45%. The service graph's `connection_type` first read two fields, which defeated the label cache: its regular expressions took 0.45 µs per span.

What stands in the way:

- **Each window is joined twice**, which is 3.3 of the 5.8 µs that the profile attributes. Subtracting the traces that changed would avoid that for counts, sums and multisets, but not for extrema, distinct counts and exemplars.
  Skipping the final join when no affected trace has changed would help only traffic without any late span, which a large fleet does not have. It was not built.
- **A tuple has 24 bytes, and crosses zones almost three times**: in the output's copy, in merge's read, and in the copy of the sorted object. 8 bytes are the span ID, about 8 the times, which the choice among equal IDs needs,
  and the rest mostly the parent and trace IDs. None of that compresses.
- The residuals of a join take 6.7 bytes per span here, twice. The generator's graph has thousands of edges, and a partition had only 500,000 spans per window, so that share should fall in a large cluster.

## Bugs that the checks found

- The comparison with the reference used the evaluator of single spans, and the cluster that of batches. The latter tells statuses apart by a column that joined spans lacked,
  so `status = error || parent:status = error` gave wrong sealed counts. The simulation had no such rule. The run with the captures found it, and the test now uses the cluster's path.
- When a missing stream returned, its windows were whole for the other rules some seconds before they had been joined again. The settled boundary now moves back for that time.
- A rule that became one across spans again could be sent out of order by remote write, because a partition that waited for the join hid its earlier windows.
- Tag names in the Tempo API are parsed as a rule, so they began to accept the new fields.

## An independent test

A tester (a model) compared clusters of 3 workers and 2 collectors, with 10 s windows, against its own evaluator. Its traces had repeated IDs, ties, self-parents, cycles, negative durations and ends within 1 ns of a boundary.
All sealed rows were exact: through kills, rule changes, an upgrade from 0.4.0, changed lateness and hold, a restore and `node recover`. The bugs that it found in the code are
[a start without tuples](bug-pending-join-starts-without-tuples.md), [unlabeled losses](bug-join-loss-unlabeled.md) and [a lasting seal delay](bug-replaced-join-delays-sealing.md).

| Load, once each | Result |
|---|---|
| One trace of 1,200,000 spans | Exact, and no other rule was delayed. The worker that joined it peaked at 732 MiB, and the others at 158 MiB or less. A part's 32 MiB counts encoded tuples, not the copies of parents, which each distinct `join_windows` makes again |
| 2,500 such rules at 10,000 spans/s for a minute, with 2 cores per worker | They fell 50 s behind and caught up. Other rules were not delayed. Full disks were not reached |
| 400 exported rules | Counters were exact and on time. Sealed samples advanced by one window in 100 s, because a partition starts 4 lanes per second. More would each rewrite the partition's record of all lanes in the metadata |
