# A restore's gap missed spans that a wrong clock had admitted

**Found by** a model that read [restore-gap.md](restore-gap.md), and reproduced in the simulation. After a backup, the clocks of a collector and a client step
beyond `--max-clock-skew`. The collector acknowledges a future span, the cluster is lost, and the restored one seals that window with 0 of 1 spans.

**Cause.** A collector's own clock extended admission by up to 10 minutes, and the gap ends one skew after the restore.

**Fix.** A collector that knows the cluster time, from its polls and its monotonic clock, refuses a window more than the skew, and at least two minutes, beyond it.
Extending every gap instead would leave 10 more minutes partial after each restore, and still not cover the case below.

**Cost.** Such a request is refused, with a retryable status, for up to 10 minutes longer.

**Still open**, if most clocks and a client are ahead. No fix is possible. Take three histories after one backup at time T, for any D:

1. The cluster is down for D, restarts, and receives a span of time T + D.
2. It restarts at once with all clocks ahead by D, and receives the same span. It is then lost, and restored at T with correct clocks.
3. It is lost and restored at T without any of that.

The old cluster has the same disks, clocks and requests in 1 and 2, so it acknowledges the span in both, or never resumes after downtime.
The new cluster has the same backup and clocks in 2 and 3, so it seals the window T + D in both, or never seals any window.

A second developer (a model) tried three ways around that. A bound on admission in the backup stops history 1 until the next backup, which a cluster with right clocks must not need.
A record of the admitted time outside the cluster needs a store that survives it, and a restore needs only the backup. Refusing the clocks' time until the clients confirm it changes nothing,
because the only client in 1 and 2 confirms it.

A step that a running coordinator observes could be refused until its vote ends. That only delays the same loss by 1 to 10 minutes,
and would stop ingest for as long after each real correction. A single collector's clock also still decides until its second poll,
and up to two minutes ahead with a smaller skew.

**Tests.** `TestRestoreAfterClockStepOfCollector`. `TestRestoreAfterClockStepOfMostNodes` and `TestRestoreAfterRestartWithWrongClocks`,
which is history 2, are expected to fail.
