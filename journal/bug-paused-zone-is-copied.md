# The backlogs of a paused zone were copied to the workers

**Found by** an independent tester (a model), who reviewed a changed test.

**Symptom.** `TestCollectorsReduceTheBacklogsOfALargeZone` failed some seeds with "no collector has kept a backlog". It had been given more traffic, and still failed 1 of 10.

**Cause.** Streams are closed after 8 silent polls, but a paused node is unreachable only after 12 s. The zone's own worker therefore still counted toward the limit of four copies per worker.

**Fix.** A worker that has missed two polls does not count.

**Test.** That test, with its original workload. It passes 24 of 24 seeds.
