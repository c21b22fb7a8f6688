# Overload has caused collapses whose cause is unproved

Superseded by [the flow-control window](flow-control.md).

- **Found by** the developers' runs [at scale](scale.md) and [with load shedding](load-shedding.md). Before 0.1.0, one at 1,350,000 spans/s had a median acknowledgment of 18 s.
  A later one on a contended host had a p99 of 17.8 s.
- **Cause:** unknown. One known weakness is that slow workers look like a fault to collectors, which refuse only at `--max-backlog-bytes`, so all results fall behind.
- **A reproduction.** With 30,000 spans/s, and two workers limited to 2% of a core each, decide made no progress for minutes, because its writes to the other worker failed. The coordinator committed as little as a cut per minute,
  and the workers grew to 600 MiB. With a backlog limit of 200 MB, the collectors refused there, and no acknowledgment took over 0.4 s. In all three runs, every acknowledged span was counted once after the limit was lifted.
- **A failed attempt.** The coordinator made all collectors refuse once merge was 3 minutes behind. That passes the test below, but refused nothing on real processes, where the coordinator is one of the workers that lack CPU time.
  The [refusal for memory](bug-stall-exhausts-worker-memory.md) has the same dependency.
- **An earlier refusal cannot make exact results timely.** It moves the queue from the collectors' disks to the clients, which either deliver the same work later or drop spans.
- **Test:** `TestSlowWorkersCauseBackpressure`, expected to fail, shows only that weakness, with a blocked decide. No test shows a collapse.
