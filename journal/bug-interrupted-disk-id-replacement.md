# A power loss during the replacement of a disk ID left two IDs

**Found by** seed 1228 of `TestRulesAcrossSpansAreExactUnderOverlappingFaults`: a collector detected a rollback of its disk, and lost power in the same millisecond.

**Cause.** The node renamed its ID's file. The simulator makes each directory entry durable separately, which journaling file systems do not, so a rename can leave both names or neither.
With both, a start took the lower ID, which could be that of the disk before the rollback. With neither, the disk passed for one of release 0.3.0.

**Fix.** The new file is durable before the old one is deleted. A start that finds several replaces them all, which is safe because registration follows the replacement.
It costs one more sync per rollback. `TestInterruptedReplacementOfDiskIDIsRepeated` covers it.
