# Collectors that stopped together stayed registered

**The fix has run only in the simulation, with 18 stopping collectors, and not at the size of the finding.**

- **Found by** a run with 3,000 collectors and 144 workers, at e7704636.
- **Symptom.** Of 2,954 idle collectors that got SIGTERM at once, 541 exited within 12 s and stayed registered, each after etcd's "too many requests". Some streams lost both nodes, so sealing waited for an operator.
- **Cause.** The [backoff for that refusal](slow-workers.md) never ran. It compared the error with etcd's declared one, whose code is `ResourceExhausted`. etcd 3.7.4 returns a value without a gRPC status, which arrives as `Unknown`. The unit test's server sent the declared error, and the simulation injected the classified one, so both passed.
- **Fix.** The refusal is recognized by its message, as in etcd's own client. Both steps of a stop share 90 s, where each had 45 s. A stop also gave up after one timeout. It now retries that while the polls show a rising revision, so a stop without a quorum still ends promptly.
- **Not changed.** The closes of a stop commit directly, not in [a combiner's batch](zone-loss-at-scale.md). In a mass stop both replicas close each stream, and a batch with a conflict is halved, so batches might add transactions. That was not measured.
- **Limit.** A stop still gives up if its call times out before any refusal, and no poll shows a new revision during that attempt.
- **Tests.** `TestCommitClassifiesErrors` sends the value that etcd's handler returns through a real gRPC server. `TestMassStopDeregistersEveryCollectorAtLimitedCommitRate`, `TestStoppedCollectorDeregistersAfterLongOverloadOfOneStep` and `TestStoppedCollectorDeregistersAfterTimeoutsOfProgressingStore` use the same classification. No test overloads a real etcd.
