# A suspension outlasted the rule's deletion after downtime

- **Found by:** an independent tester (a model) of the core. Release 0.3.0 does not have it.
- **Symptom:** a suspended rule's deletion became due during downtime. Added again while only the workers ran, the rule stayed suspended.
- **Cause:** `retainSuspensions` compared the deletion with the stored cluster time, which lacks the downtime.
- **Fix:** it uses `ReadCurrentTime`, as the schedule does.
- **Cost:** while a rule is suspended and no coordinator has run since the node started, a request that adds a rule waits up to three more ticks.
- **Test:** `TestDeletionEndsSuspensionWhileCoordinatorIsStopped`.
