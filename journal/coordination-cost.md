# Following the metadata, status and usage with 3,000 collectors

None of these changes has run at the large size.

| Target | Result |
|---|---|
| A worker's work does not grow with all collectors | **Missed.** It still receives and decodes every stream's record. In `BenchmarkFollowLargeFlush`, a flush's snapshots take 72–109 ms, from 125–167. With a backlog of 20 flushes they take 75–122, from 215–266 (three pairs of simultaneous runs on a busy machine) |
| etcd's bytes do not grow with collectors times workers | **Missed,** and unchanged at about 110 MB/s |
| Status in 0.2 s | It no longer waits for a tick: under 0.2 s in the simulator with relays, which charges no time for computing. It still waits for the slowest node's reply before it says `redundant` |
| `/usage` in 1 s | **Not measured.** It no longer reads the finalized rows of large rules, but still waits for each partition |

## Snapshots

The profiles of [the large run](large-size.md) contradict the assumption that the streams' JSON was the cost. Most of it was work on unchanged records, repeated for each snapshot. The figures are shares of the workers' CPU time.

| | With a backlog (5 workers) | In the zone's loss (27) | Change |
|---|---|---|---|
| All of applying changes | 19.5% | 13.4% | |
| Sorting the results objects | 3.0% | 7.3% | An earlier change keeps them in order |
| Sorting the outputs | 5.6% | Under 0.3% | `updateSorted` copies the previous order, and searches only for the changed records |
| Listing and decoding the streams, objects and outputs | 7.5% | 3.2% | The same. Decoding a stream or the coordinator's record also scans it twice instead of four times |
| The view, which reads all nodes | 1.0% | 1.1% | It is reused unless one of its inputs has changed |
| Of the listing and decoding: the streams' JSON | 1.5% | 0.7% | |

What remains is a copy of one pointer per record, and the decoding. One record per combiner's group would save at most the last row, and would change a stored format and every guard of a stream, so it was not built.
By the sizes of their records, streams are about a quarter of the watch's bytes, beside outputs, cursors, catalog entries and the coordinator's record. That is an estimate. The meta machines were 60 to 77% idle.

The streams' [span counts](withheld-windows.md) are only in the records of cuts. In the coordinator's record they would have nearly doubled what each worker receives at each tick.

## Status

With relayed polls, status confirmed the nodes by waiting for the next poll of each: one tick, and a second for any node that missed it. The coordinator now calls each worker at once, which probes its combiner's collectors.
The reports that status fetches also omit the streams.

Answering without the slowest node was rejected. A silent node may be dead, and an operator who sees `redundant` stops the next one. Status sends no probe if it already knows that the cluster is not redundant.

## Usage

The request of 2.1 s probably measured a window with the large rule, whose 29M rows it read, on workers of which one was slowed on purpose. Merge now records the number and bytes of those rows in each results object's entry.
A window that is not finalized, compacted or restored objects, and the rows of other rules are still scanned.

## Left unchanged

| Suspect | Measurement | Decision |
|---|---|---|
| Handlers are neither limited nor canceled | In 41 goroutine dumps of the large run, the median node had 25 running handlers, and the worst 1,003. Of those, 990 waited for verdicts, as designed, under their own timeout | A limit would turn those waits into retries |
| A new coordinator has all scopes audited | Each scope's own worker does that, in turns. The auditors took under 1% of the workers' CPU time in the zone's loss. A coordinator's start was not profiled separately | No change |
| [A mass restart](mass-restart.md#what-remains) | See there | No change |
