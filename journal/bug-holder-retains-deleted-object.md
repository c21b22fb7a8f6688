# A worker tried to repair a deleted object for good

**Found by** an independent tester (a model) of [maintenance by partition](maintenance.md), in the code, and reproduced in the simulator.

**Symptom.** A worker lacks its copies of a scope, as after the loss of its disk, and is briefly unreachable while those objects are deleted. It then reports "no copy of object is readable", and the cluster stays not redundant. No data is lost.

**Cause.** The auditor stops asking a worker that has no entry. That worker requested an audit only for a scope of which it had files, so it kept its last result until the partition moved or the workers changed.

**Fix.** It also requests one when an expired result lists objects for it.

**Tests.** `TestHolderForgetsUnrepairedObjectAfterItsDeletion`.
