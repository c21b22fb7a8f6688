# A restore's gap missed spans that a wrong clock had admitted

**Found by** a model that read [restore-gap.md](restore-gap.md), and reproduced in the simulation. After a backup, the clocks of a collector and a client step
beyond `--max-clock-skew`. The collector acknowledges a future span, the cluster is lost, and the restored one seals that window with 0 of 1 spans.

**Cause.** A collector's own clock extended admission by up to 10 minutes, and the gap ends one skew after the restore.

**Fix.** A collector that knows the cluster time, from its polls and its monotonic clock, refuses a window more than the skew, and at least two minutes, beyond it.
Extending every gap instead would leave 10 more minutes partial after each restore, and still not cover the case below.

**Cost.** Such a request is refused, with a retryable status, for up to 10 minutes longer.

**Still open.** If most clocks step, that may be a correction, so the cluster admits their time, however far ahead. No finite gap covers that, and neither the backup nor
the new cluster has a trace of it. A collector's clock also still decides until its second poll, and up to two minutes ahead with a smaller skew.

**Tests.** `TestRestoreAfterClockStepOfCollector`, and `TestRestoreAfterClockStepOfMostNodes`, which is expected to fail.
