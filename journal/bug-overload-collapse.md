# Overload has caused collapses whose cause is unproved (open)

- **Found by** the developers' runs [at scale](scale.md) and [with load shedding](load-shedding.md). Before 0.1.0, one at 1,350,000 spans/s had a median acknowledgment of 18 s.
  A later one on a contended host had a p99 of 17.8 s.
- **Cause:** unknown. One known weakness is that slow workers look like a fault to collectors, which refuse only at `--max-backlog-bytes`, so all results fall behind.
- **No fix or reproduction of the collapses has been attempted.** They need real load, and virtual time has no CPU limit.
- **Test:** `TestSlowWorkersCauseBackpressure`, expected to fail, shows only that weakness, with a blocked decide. No test shows a collapse.
