# A worker's slow reduce is never taken over (open)

**Found by** an independent reader (a model) of the tests: the simulation's slow reduce spares workers. **No fix has been attempted yet.**

- A finalized stream belongs to the worker of one partition for as long as that answers polls, so nothing seals while its reduce hangs.
  `TestStreamsOfSlowWorkerAreTakenOver` is expected to fail.
- While more than 32 streams are late, no live collector's stream is taken over, even if its reduce fails. That limit protects the workers in
  [a zone's failure](whole-brief.md). `TestFailingReduceIsTakenOverWhileManyStreamsAreLate` is expected to fail.
