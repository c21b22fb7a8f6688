# A drain counted a full worker as remaining

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** With one of three workers full, the drain of another was accepted and stopped all ingest.
- **Cause:** `checkDrainIsPossible` ignored `Coordinator.Disks`.
- **Fix:** Workers with full or failing disks do not count. A disk that fills after the drain began still needs space or another worker.
- **Cost:** Such a drain is refused.
- **Test:** `TestDrainRequiresTwoWritableWorkers`.
