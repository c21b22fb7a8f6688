# Two recoveries from one log gave two streams the same ID

- **Found by** an independent tester (a model) of [the salvage of streams](bug-recovery-discards-intact-streams.md).
- **Symptom.** `node recover` ran twice from the same log, as from one volume snapshot, and the collectors started in another order the second time. In 2 of 60 simulated seeds,
  2 or 3 of about 50 acknowledged spans were then missing, although every disk was intact. Three runs of real processes, with an unchanged order, lost none.
- **Cause.** Both recoveries add the same step to the same revision, so revisions and incarnations repeat, and with them the IDs that were built from both. If a new stream had the ID of one from the first recovery,
  the salvage took the old replicas for the listed stream's, and skipped them. They were then freed. With the same owner the ID was harmless, because that node closed the stream with its old records.
- **Fix.** After a recovery, the ID's low 24 bits are random. Two streams with the same revision then collide once in 16 million pairs, and a listed ID still fails the registration.
- **Rejected on paper.** A step that differs for each recovery would make all revisions unique. But running nodes recognize lost writes by a fall or by half a step, and an ID has room for only 550 steps.
- **Test.** `TestSecondRecoveryFromOneLogReusesNoStreamID`.
