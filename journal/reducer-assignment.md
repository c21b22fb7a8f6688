# One reducer assignment

**Met, in the simulator:** windows settle within 45 s with a slow collector, and with a lost zone of 10 collectors; a stall of decide, store or merge moves no stream.
**Met, in one run with 600 collectors on separate machines:** windows settled within 27 s while a zone was cut off, and within 16 s when 20 collectors were killed.
**Not measured:** a collector with a third of its CPU time. [The overload run](flow-control.md#the-overload-run) covers real processes.

## The problem

Release 0.4.0 had four mechanisms that chose a stream's reducer: takeovers, their throttle, collectors that kept a finalized backlog, and a second worker after a minute.
All but one moved work to the workers. Under overload they took the streams of healthy collectors, which then used 43 to 81% of their CPU time ([limits](limits-0.4.0.md),
[experiments](recovery-experiments-0.4.0.md)). A slow stream also became missing, so windows settled with 60 to 82% of their spans.

## The decision

The coordinator's record names one reducer per stream. Reduce commits by compare-and-swap on the stream's record, so the name affects only progress.

| Question | Choice | Rejected |
|---|---|---|
| Must a move close the stream? | No. Both replicas have every position of a cut, so the peer reduces an open stream from its own disk | Closing, as before. The slow owner opened a new stream, which was late again 15 s later, and each close copied a backlog |
| When is a live reducer slow? | It is 8 s behind the median of the others' streams, while decide, store and merge are current | The first stream to finish, which made all others late after every stall |
| What if the next one is as slow? | Each move doubles the time, and the old reducer still finishes its flush | A fixed time, within which a large flush might finish nowhere |
| Who takes it? | Only a collector none of whose streams is behind. A worker does so only if no collector is left, or the only busy one has had no commit for a minute | The least loaded node, which exists under any overload |
| When does it return? | An open stream after 5 minutes | Never, which lets the load drift; at once, which repeats the delay at every flush |
| When is a stream missing? | No live replica can finalize or serve it for 20 s | Failed fetches, which only show that a worker is busy |

A failure of over four streams per worker still finalizes them without copying, because 400 backlogs of the brief are about 5 GB (computed). That no longer affects the reducer.
Those that remain after 90 s are copied at random times within another 90 s.

## What failed

- **The median alone.** With 33 of 35 collectors hung, it is never current, and nothing sealed. Hence the second rule: no commit for a minute, although decide has the verdicts.
- That rule at first also required some other stream to be current. The one healthy collector was idle before the minute ended, which stopped the timers.
- **Not solved:** if the only reachable copy is damaged after decide has read it, the stream is late and not missing, so results wait for its other node.

## A stopped collector stayed registered

A close was repeated only once after a conflict. At a stop, the collector's own close loop, the peer and reduce can each commit the record first. It is now tried eight times.
`TestStoppedCollectorDeregistersAfterConflicts` injects the conflicts, and fails with two attempts. The run with 50 real stops was not repeated.
