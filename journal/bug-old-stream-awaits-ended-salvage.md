# A stream waited for a salvage that had ended

- **Found by** an independent tester (a model) of [the salvage of streams](bug-recovery-discards-intact-streams.md).
- **Symptom.** In the simulation, a stream was never closed or reduced, so 19 of 30 acknowledged spans were never stored.
- **Cause.** Close, reduce and discard left a stream to the salvage whenever its record was 1,000,000,000 revisions old, whether or not a salvage ran. That also holds after an upgrade
  from release 0.4.0, whose salvage ends without the streams, and for a stream that stays idle for that many revisions.
- **Fix.** They leave it only while a partition salvages. Otherwise it is closed first and then reduced, as in release 0.4.0.
- **Test.** `TestStreamFromBeforeEndedSalvageIsClosed`.
