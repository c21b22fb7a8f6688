# CI on many cores

**Target:** 10 to 12 minutes on 32 idle cores. **Met:** 8 minutes in a fresh clone with a warm build cache. Beside other work, at a load average of 400, it took 15 minutes, and seven packages failed, most of them on timeouts of etcd.

## Problem

CI took 25 minutes in the [layout for two cores](ci.md): three phases in sequence, and three packages of cluster tests at a time.
Those tests mostly wait for holds and seals, so more cores alone do not shorten them.

## Decision

`CORE_COUNT`, by default `nproc`, sets the concurrency. Below 16 cores the phases still run in sequence, and two cores keep their package counts.

| | 2 cores | 32 cores |
|---|---|---|
| Cluster packages, and tests in each | 3, 5 | 16, 8 |
| Unit test packages | 2 | 10 |
| Race build | At low priority, beside the cluster tests | Before any test, because it would use every core |
| Phases with real timeouts | In sequence | Three jobs: the clusters; the faults under the race detector; the unit tests under it, then the million spans |

The expected time is the build plus the longest job.

## Rejected

| Option | Reason |
|---|---|
| All four phases at once | The unit tests and the million spans are both CPU-bound, and would compete with nodes that have 3 s timeouts. Not tried |
| Splitting the simulation among processes | About half of its top-level tests run in sequence, so it seemed the longest job. It took 265 s and 15 minutes of CPU time at `nice 19` on 32 busy cores, and no test over 31 s |

## Simulation tests in parallel

The simulation took 11 to 20 minutes, often on one or two cores. Only the seeds of a test ran in parallel, and many tests have few seeds.
With the tests themselves parallel, the package needs about 45 core-minutes, and under 5 minutes on 12 cores. The tests of defects stay sequential, because a defect is global.

A seed could also run forever. While a killed process unwound, reduce's deferred wait for its workers suspended the goroutine of the fault instead. That wait now ends at once.
