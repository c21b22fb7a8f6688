# Splitting partitions

| Target | Result |
|---|---|
| A split under load, with exact results through a crash at any point | Met in the simulator: a crash of the coordinator, a parent or a child in each state, and random faults |
| Every window settles within 30 s during a split | Met in the simulator |
| Real processes at 500 spans/s: 3 workers and 6 partitions become 12 and 24, the ratio and hold change, all nodes are upgraded, 6 workers leave, with a crash in each step | Met in 3 runs of 160 to 180 s: no violation, no failed request of a client without retries, and the slowest window settled after 13.2 to 15.5 s |
| Data from before one or two splits works everywhere | Met in the simulator |
| A restore into another partition count | Met |
| Merge's partitions grow too | Not built. Status warns when they are the limit |
| A split at full size | Not measured |

[The internals page](../docs/internals/splitting.md) has the design.

## Why nothing drains

The paper design had outputs drain, and then one transaction replace all cursors. It waited for deferred spans and partly released records, and guarded each flush by its layout.

- A transaction has at most 128 writes, and a child has four cursors. So 24 to 96 partitions would not fit. Each parent forks by itself instead, which limits the factor to 24.
- A drain stops settling for as long as the slowest collector takes, and deferred spans can wait for their rules indefinitely.
- If a parent keeps its index, an output of the old layout is still valid: the parent stores it. That removed the drain, both waits and the guard of a flush. It costs that a trace's blocks may be in any ancestor, which reads needed anyway.

| Rejected option | Reason |
|---|---|
| New indexes for all children, never reused | Every cursor and object of a parent needs a new owner, and `slice[partition]` a lookup |
| The parent expires the inherited log for its children | It cannot know that a trace has continued in a child, so it would record that as folded, and make a complete trace `folded_earlier` |
| Each child copies the log | The fork would take as long as the copy |

## A defect that random faults missed

The first run with real processes ended with a window whose audit lacked 116 spans. A snapshot took a slice of cursors of full length for a complete one. When the last parent forked while another was down,
that one's child had a zero cursor in place of a derived one, and served without its inherited log. In the simulator that also loses kept spans.

The crash test had killed only the last parent, and a fault at a random time rarely meets the milliseconds between two forks. `TestPromisesHoldUnderFaultsAmongTheForks` stalls one worker's commits and injects faults
just then. It finds that defect in 7 of 12 seeds, and passed 80 seeds without it.

## Merge

Growth from a window boundary looks simple, because each window's groups could have their own count. But a rule's interval lasts up to 24 hours, and counters, stale markers and the neighbors of
a tuple all cross windows. Each would need a handover between partitions. Merge is active a tenth of the time at a partition's nominal rate, so a cluster can grow about tenfold before that matters.

## Known limits

- If metadata is recovered from before a split, the forgotten partitions' blocks are adopted. Their originals stay in the bucket until another split adds those partitions again.
- A parent keeps the span identities of its children's traces until their windows close, because an identity does not reveal its trace. Its memory falls only after the lateness.
- The objects from before a split stay with the old partitions, which compact and audit more than the new ones until those expire.
