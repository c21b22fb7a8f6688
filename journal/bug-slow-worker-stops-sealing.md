# A worker's slow reduce was never taken over

Superseded by [the reducer assignment](reducer-assignment.md).

**Found by** an independent reader (a model) of the tests: the simulation's slow reduce spares workers. With one worker's reduce blocked, nothing sealed.

**Cause.** A finalized stream belonged to the worker of one partition for as long as that answered polls.

**Fix.** If such a stream needs a flush and has no commit for a minute, the next worker reduces it too. Both commit against the stream's revision, so each range counts once.
Lateness is not the trigger, because that would repeat the work of workers that are only overloaded.

**Cost.** After a minute's outage of decide, two workers may compute the same flush, and one loses the commit. No third worker steps in, and one that commits each of its streams every minute keeps them.

**Test.** `TestStreamsOfSlowWorkerAreTakenOver`.

## Over 32 late streams

**Symptom.** While more than 32 streams were late, no live collector's stream was taken over, even if its reduce failed, so nothing sealed. That limit protects the workers in [a zone's failure](whole-brief.md).

**Fix.** The limit now throttles takeovers. A slow stream waits a minute, the latest go first, and at most one finalized stream per worker needs a flush at a time.

**Cost.** While hundreds of collectors are slow, each worker continuously reduces about one stream. No run at that scale has checked this.

**Tests.** `TestFailingReduceIsTakenOverWhileManyStreamsAreLate`, `TestWindowsSealWhileManyCollectorsAreSlow`.
