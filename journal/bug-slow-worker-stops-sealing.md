# A worker's slow reduce was never taken over (partly fixed)

**Found by** an independent reader (a model) of the tests: the simulation's slow reduce spares workers. With one worker's reduce blocked, nothing sealed.

**Cause.** A finalized stream belonged to the worker of one partition for as long as that answered polls.

**Fix.** If such a stream needs a flush and has no commit for a minute, the next worker reduces it too. Both commit against the stream's revision, so each range counts once.
Lateness is not the trigger, because that would repeat the work of workers that are only overloaded.

**Cost.** After a minute's outage of decide, two workers may compute the same flush, and one loses the commit.

**Test.** `TestStreamsOfSlowWorkerAreTakenOver`.

**Open, and not attempted.** While more than 32 streams are late, no live collector's stream is taken over, even if its reduce fails. That limit protects the workers in
[a zone's failure](whole-brief.md). `TestFailingReduceIsTakenOverWhileManyStreamsAreLate` is expected to fail. No third worker steps in either, and one that commits each of its streams every minute keeps them.
