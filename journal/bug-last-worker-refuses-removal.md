# With one worker left, a dead node could not be removed

**Found by** an independent tester (a model) of earlier fixes, with `last_worker_refuses_removal`.

**Symptom.** With two of three workers dead, `node remove --disk-lost` kept saying that the node had answered a recent poll.

**Cause.** A regression of [the fix of status](bug-last-worker-reports-all-down.md). A resigned coordinator now serves reports, which
the removal took as evidence that the committed reachability was current.

**Fix.** The removal looks the node up in those reports, and probes it if it is absent.

**Cost.** One more call per removal.

**Test.** `TestLastWorkerRemovesOnlyStoppedNodes`.
