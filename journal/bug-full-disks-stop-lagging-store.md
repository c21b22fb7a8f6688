# Disks that fill while store lags leave it no space (not fixed)

- **Found by** an independent tester (a model) of [the salvage of streams](bug-recovery-discards-intact-streams.md).
- **Symptom.** In the simulation, every node was a collector and a worker, with a disk of 6 MiB and a headroom of 1 MiB. Store lagged for 2 minutes, while incompressible error spans arrived at up to 160 KiB/s.
  In 5 of 6 seeds, it had not stored all acknowledged spans 10 minutes later. When replicas freed their records at the reduce, as up to release 0.4.0, that was so in 3 of 6.
- **Cause.** Reduce and store share the headroom. Outputs use it up, and no longer free the records behind them, so no block fits.
- **Rejected on paper.** A replica on a full disk could free reduced records at once. That only returns to 3 of 6, and a recovery of the metadata would then lose those spans. The stall loses none.
- **Possible fix.** Reserve a part of the headroom for blocks.
- **Test.** `TestFullDisksLetLaggingStoreFinish` is expected to fail. It requires that larger disks end the stall without a loss.
