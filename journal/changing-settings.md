# Changing settings in a running cluster

| Target | Result |
|---|---|
| The sample ratio, lateness and hold change under load and faults, with exact results | Met in the simulator, and without load with real processes |
| No change leaves a trace silently partial | Met in the simulator, also across a restore |
| A restore into other settings | Met for the ratio, hold and lateness. The window and trace memory must still be equal, and [the partitions no longer](splitting.md) |
| Exports and raw budgets change without a restart | Met |
| Status says when to add workers or partitions | Built. Its thresholds were not tried at full size |
| The ratio in trace blocks, for ad hoc metrics | Not built here. See [sample rules](sample-rules.md#the-ratio-in-the-blocks) |

## Where a change takes effect

A script sends traces, changes the ratio, and expects those traces to have the old one. Three places could apply it:

| Option | Traces from before the command that get the new ratio |
|---|---|
| Decide uses its snapshot's ratio | Those of the last 3 s, and of minutes during a backlog |
| The next cut has it | The same, because decide skips cuts without a record |
| The cuts after the next recorded one have it | None. Chosen. The command waits for up to a flush interval |

A shorter hold cannot simply replace the old one: the cuts in the hold were promised more. Switching after the old hold has passed is wrong too, because a cut that a stall has left unreleased
would be released by an earlier cut than its own hold needs. So each cut stores the end of its hold, which never falls.
The first version stopped there, so after a change from 10 minutes to 30 s one flush would have released 57 flushes of spans. The end now advances by at least half of the time between two cuts, which at most doubles the rate.

About ten deadlines derive from the hold, such as those of stalled traces and of slow reducers. After a change from 5 minutes to 30 s they would all report a backlog for 5 minutes.
A snapshot therefore has the longest hold of any unstored cut, and only the cuts and the API have the configured one.

The lateness applies to all open windows at once. Keeping the old one for the windows before the change would delay a shorter lateness by the whole old one, and protects no result: a rejected span is reported to its client.

## Sampled traces

Decide recomputed `hash < ratio` for each verdict, expiry, backup and status. With two ratios, that stores a part of a trace. The decision is now in the trace's state, at 4 more bytes of memory per trace (36 to 40),
and 6 bytes of log for a sampled one. Objects of earlier releases have no decision, and get that of their cluster's first ratio.

A trace that was folded and forgotten can return under a higher ratio, so the plan was that every `complete` status consults the folded index. That would also demand a root span of every sampled trace,
and add index reads to each of their lookups and exports, in clusters that never change the ratio. The samples of all ratios are nested, so a trace below the lowest ratio so far cannot have been folded, and needs no such proof.
The first version compared with the lowest ratio ever. Lowering the ratio then turned old sampled traces without a root from `complete` into `incomplete`. The comparison now ends at the trace's last cut.
Rules with their own ratios must lower this bound.

## A restore into a longer lateness

A new cluster opens the windows of its whole lateness, and a restore refused any that the backup had sealed. Dropping the backup's rows would lose results. The coordinator now closes those windows,
and gives them up once decide's final counts are zero. A cluster with remote write still refuses, because its cursors already point at them.

## Credentials

The first idea was to store the path of a headers file, and leave the secret on the workers. Then an `admin` token could send that file, or any other of that form, to its own server.
So the API takes contents and no path, never returns them, and binds headers to the URL with which they came.
A change reopens the destinations and rebuilds the export partitions, as a restart does. Their tasks start on first use, because six kinds for each partition would otherwise wake each second on every worker.
