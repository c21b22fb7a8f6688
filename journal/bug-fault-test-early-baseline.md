# The fault test measured its resources before any span was stored

**Found by** `make faults`. Seed 8 ended with 48 open files on a worker, where the limit was 46. Seeds 2 and 11 had done so on an unreleased branch.

**Cause.** The test was wrong. It took its baseline at the first settled window. In release 0.2.0 that implied that spans had passed the hold, but settling no longer waits for it.
On that branch, samples of the descriptors showed full connection pools between the workers, whose level never grew. They were not sampled in this run.

**Fix.** The baseline waits for the hold again. The limit of 25% is unchanged.
