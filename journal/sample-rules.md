# Sample rules and trace bounds

| Target | Result |
|---|---|
| No ratio or change of it leaves a trace silently partial | Met in the simulator, through crashes, a missing stream, a deleted rule and a restore |
| A decision considers every span within the hold, and is made once | Met in the simulator. The history checker verifies each trace's ratio |
| Captured spans, shuffled to 8 collectors | With 13 kills, 3,578 retried copies, three sample rules and two bounds, the history checker found no violation in 72,528 spans and 1,634 sealed rows of edges, roots and durations |
| Nothing costs more without such rules | Met for CPU time and bytes: 17.7 µs per span before and 17.3 after, and 137 bytes between zones in both. **Missed** by 4 bytes of decide's memory per trace, which carry the ratio to the blocks |
| Their cost | Two rules of each kind: 17.4 to 18.3 µs per span, and 136 to 141 bytes between zones |
| Any of this at 2M spans/s | Not measured |

The four runs were simultaneous, once each: 6 collectors, 3 workers, 3 zones and 20,000 spans/s for 2 minutes, on 32 busy cores. Equal builds differ by about 2% there.
The first rules that were timed kept the generator's long traces, which stored 35% of the spans instead of 26%, and so measured storage.

`BenchmarkApplyPolicies` has the share of digests and decide, per span. Each figure is the median of three on the same busy machine.

| Rules | ns | Digest bytes | Log bytes |
|---|---|---|---|
| None | 304 | 14.3 | 11.0 |
| A sample rule that matches 5% of the spans | 378 | 14.9 | 11.3 |
| A bound on the span count | 396 | 14.3 | 11.0 |
| A bound on the duration | 435 | 23.3 | 12.1 |

## When a decision is final

Flags only accumulate, so a release could use uncommitted ones. A ratio does not: the first match replaces the cluster's, and may lower it. One worker could release a span as sampled and crash,
and its successor, which fetches more digests at once, could unsample the trace.

| Option | Why not |
|---|---|
| Decide at the first span, as before | A health check's matching span ends last |
| Never close a decision | A late match would store half of a trace. Its status would say so, but the weights of its spans would differ |
| Close by the time since the first span | A slowly polled stream can deliver a timely span after that time |
| Close by the coordinator's released cut | A partition that lags by a flush never reaches the newest releasing cut, so it would close nothing |
| Log each trace again when it closes | A quarter more log. And its last cut would have to advance, which keeps a folded trace `pending` for another hold |
| Close by the coordinator's own test of a cut's hold, and commit that cut in the cursor | Chosen. Releases wait for that commit only while a decision is open. A flush's commit normally covers it |

A trace that begins on a missing stream is first seen minutes after its cut, and released at once. It therefore gets the cut of its position, not of its arrival.
The simulated scenario did not notice when that was removed, so a unit test covers it.

A release without a stream would have fixed the decision before that stream's matches were known. It now stores the revocable spans singly. They [keep their ratio](bug-estimate-without-stream.md) for estimates.

An exemplar must stay stored, and is chosen a hold before the decision. Withholding all sampled exemplars was the first plan. But a trace within the lowest rule's ratio cannot be unsampled, so rules that only raise ratios lose none.

## Trace bounds

A filter is expanded into alternatives: a condition on one span, a least duration and a least span count. Sending the IDs of the matching rules would have made decide depend on rule sets,
and on their rollout. So a digest has the bounds themselves, without those that another implies. Consecutive spans mostly have the same ones, which then take no bytes.

Reduce sees only the reason `rule`. Charging a span to every bound rule whose condition it matches would let one team's keep rule exhaust another's raw budget, because `{ trace:duration > 2s }` has no condition.
The verdict therefore names the rule whose bound was reached.

## The ratio in the blocks

An estimate over stored spans needs each one's ratio. A lookup in decide's archive would cost a read per trace. A keep instead has the ratio when it changes, which is 4 bytes per row group without sample rules.
The weight belongs to the span, not the trace: if a late error keeps the rest of a sampled trace, its first spans still stand for the traces that were not sampled.
