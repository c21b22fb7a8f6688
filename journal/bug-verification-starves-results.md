# Verification reached sealed results last, or never

**Found by** a reviewer (a model) by calculation, and shown by an independent tester (a model) with `verification_starves_results`.

**Symptom.** A worker with 1.4 GiB of blocks still had 10 of 10 corrupt results after four starts of 15 s.

**Cause.** Each pass handled 256 MiB in name order, so `results` followed all `blocks`, and each start began with the same files.
With more than a day's budget on a disk, the first names were due again before the last were reached.

**Fix.** Missing and damaged copies come first, then results and the pipeline's objects, then blocks in an order that differs in each
process. These take up to 10 s of each pass, whatever their size. The daily verification has its own budget, which grows with the
disk, and takes the oldest first. Failing copies go last and take turns.

**Rejected.** A cursor on disk: a restarted worker may have an old disk, so it must read everything again anyway.

**Cost.** After a start, a worker reads at the disk's speed for up to two thirds of the time, until all copies are verified.

**Tests.** `TestOnlyTheDiskLimitsVerificationAfterStart`, `TestEachStartVerifiesResultsFirstAndThenOtherBlocks`.
