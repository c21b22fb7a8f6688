# A copied cluster with wrong clocks deleted the original's uploads

- **Found by:** a model that read the deletion audit.
- **Symptom:** In the simulation, clocks 20 minutes ahead and a retention of 1 minute deleted a block that a claim retained for 10.
- **Cause:** A cluster compared all claims with its own retention clock, which follows a wrong time after two of its own retentions.
- **Fix:** The sweeper also reads the bucket's time of the claim that it has just written, and uses the earlier of the two.
- **Cost:** One HEAD request per sweep. A slow clock of the bucket delays deletion. A copy still does not know of the original's downtime, so it may delete at the retention's wall-clock end.
- **Test:** `TestWrongClocksDeleteNothingFromTheBucket`.
