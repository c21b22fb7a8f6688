# A resumed combiner restored a deleted stream, and sealing stopped

**Fixed.** An independent tester (a model) found it by reading. No release has it.

**Cause.** A collector sent a standby's registration to its combiner, and repeated it directly after a timeout. Its only guard, besides the two incarnations, is that the stream's key is absent.
That holds again once the stream is consumed. A paused combiner still had the first request, and committed it on resuming: the stream was listed again from position 0.
The combiner resumed at the moment of the deletion. In 12 simulated seeds, sealing then stopped for the remaining 5 minutes in 6, and the other 6 kept a stream or files. A registration with an unknown result had been harmless before, because its ID never got a record.

**Fix.** The direct registration has a new ID, so a delayed one again lists only an empty stream. Closes are still repeated, because they compare a revision.
A deadline in the request was rejected: a combiner can pause after checking it.

**Test.** `TestResumedCombinerRestoresNoDeletedStream` in `test/simulation`. With a later resumption the record returned too, but no promise failed. One such run on real processes showed no harm either.

## Found with it

| Finding | Change |
|---|---|
| A relay with broken links made both replicas of a stream unreachable. A witness reached them, so the coordinator resigned, in 4 of 4 seeds | A relayed collector is no suspect. `TestCoordinatorRemainsAfterRelayLosesItsCollectors` |
| A worker that the polls name as slow still relayed them | It does not. `TestSlowWorkerIsNoRelay` |
| On real processes, a collector stayed registered after SIGTERM, because the meta node that it called was stopping too | A prompt failure is repeated twice. `TestStoppedCollectorDeregistersAfterFailedCommit` |
| No random fault ran with relays | `TestPromisesHoldWithRelayedPolls` |
