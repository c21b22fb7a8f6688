# Simulation tests that failed for some seeds

**Met:** no seed shows a wrong result, lost data or a stall after the changes to liveness, placement, flow control and the metadata watch.
**Not measured:** the 10,000 seeds of `make simulate`. An independent tester (a model) ran the seeds.

Two tests had each failed once on a branch and passed after a rebase, which suggested a new bug that depends on the seed. That guess was wrong: both also fail with release 0.4.0.

| Test | Failures with 0.4.0 | Failures now | Cause | Change |
|---|---|---|---|---|
| `TestStatusDoesNotCoverSpanThatIsLostWithItsSummary` | 8 of 24 | 0 of 85 | It slept 180 s for the trace to be archived, which takes 167 to 176 s now, and over 180 s in the failures. Before that, decide still counts the lost span, so `data_loss` is the right reason | It waits for the archive object |
| `TestUnconfirmedSpansExpireOnlyAfterThePairReturns` | 2 of 40 | 0 of 152 | Decide saw the root 19 to 20 s late while its reads of the killed pair failed, and the seed's trace memory was 10 s. `old_root` only expresses doubt | None: that delay is now 1 to 3 s (30 seeds) |
| `TestSpansAreReadableFromFiveSecondsAfterTheirAcknowledgment` | Not compared beyond 3 seeds, which pass | Seed 700000 | One collector's two spans were in two windows, and so exceeded `max_groups: 1`, as documented | It sends within one window |

The seed alone did not reproduce the first failure. The time of the second span, relative to the flushes, had to vary too. The branch of the second failure could not be rebuilt, so its cause there is inferred from the same symptom with 0.4.0.

## Other seeds

| Test | New seeds | Failures |
|---|---|---|
| `TestPromisesHoldUnderOverlappingFaults` | 1,300 | 0 |
| `TestIngestAndSealingContinueDuringSingleFault` | 500 | 0 |
| `TestPromisesHoldUnderLongFaults` | 600 | 0 |
| Power loss, exports, counters, object storage, accepted losses, settling and salvage | 634 runs | 0 |

Most faults of `TestPromisesHoldUnderOverlappingFaults` end within 45 s, before the flow-control window closes. `TestPromisesHoldUnderLongFaults` is new: it adds faults of up to 4 minutes, and stalls of decide, store or merge.

`runScenario` keeps its fixed seed. With another, `TestStalledStepThrottlesCollectors` fails, because status reports five throttled collectors as one problem and the test expects one collector's own.
