# No test covered the read from a replica's new address

- **Found by** an independent tester (a model), in a review of the change to `TestFinalizedStreamIsReadAtItsReplicasNewAddress` ([one slow holder](slow-holders.md)).
- **Symptom.** The test passed on its three seeds when `readReplica` was changed to call the address in the stream's record.
- **Cause.** Few seeds depend on that call. The mutation fails the same 2 of 40 seeds, 7 and 27, with and without the test's new wait. The wait takes at most 1 s on 12 seeds, so it did not weaken the test.
- **Fix.** A test that always makes the call. The product is unchanged.
- **Test.** `TestReaderCallsReplicaAtItsCurrentAddress`, which fails with the mutation.
