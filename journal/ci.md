# CI on two cores

## Problem

CI took 39 minutes. Five packages ran in turn for 18 of them: e2e 312 s, faults 251 s, simulation 239 s, scenarios 197 s and
upgrade 92 s. `go vet` compiled every dependency again with profile-guided optimization, and every unit test ran twice.

## Measurements

All are from two cores at a load average of 20 to 30, so the wall times are upper bounds. CPU time includes the nodes.

| Run | Wall time | CPU time |
|---|---|---|
| `clients/ingest`, with a 10 s hold | 50 s | 3 s |
| `clients/rules`, with a 10 s hold | 152 s | 19 s |
| The crash scenario | 174 s | 17 s |
| `meta/member`, four tests at a time | 88 s | 23 s |
| The 14 unit test packages without goroutines | 46 s | 23 s |
| Five simulation seeds, with `GOGC=100` and `GOGC=800` | | 5.8 s and 4.7 s |
| Compiling and linking with `-tags failpoints`, after the build without it | | 28 s |
| Finding that an executable is current | | 0.7 s |

A small cluster needs about a tenth of a core, so a dozen can run at once. The bound is then the total CPU time.

## Decision

- Three phases with real timeouts run in turn: the small clusters, the race detector, and the million spans.
- The simulation, the linter, the race build and the unit tests without goroutines read no clock. They run throughout at `nice 19`.
- A unit test runs once: with the race detector if its package has goroutines, and otherwise without.
- One set of compiler flags serves everything but releases and benchmarks. The getting-started test used to replace it.
- `golangci-lint` comes prebuilt where micromamba exists. That meant going from 2.15.0 to 2.12.2.

## Rejected

| Option | Reason |
|---|---|
| The million spans beside other clusters | Its 12 busy processes would starve nodes with 3 s timeouts, and the background work uses the idle time anyway. Not tried |
| All unit tests at low priority | Seven packages have real timeouts. Not tried |
| A short hold in every test | The review expected 4 minutes from it. Once packages overlap, the longest is the fault schedule, which keeps 30 s. Three tests use 10 s; most others observe pending spans or reopen stored clusters |
| Keeping `localcluster`'s import of `node` | It linked the server into 19 test executables, but also invalidated their cached results. `BuildBinary` now lists the source directories for that |

## The hold as a setting

The release of cuts was the obvious use of the hold. These had 30 s built in without naming it:

| Constant | Effect at 10 minutes, or below 9 s | Now |
|---|---|---|
| 300 s for which PromQL replaces an unsettled window | Every instant query would be empty | The hold plus 270 s |
| The thresholds of two alerts | Both would always fire | They add `spanfold_cluster_hold_seconds` |
| Remote write's allowance for sealing | `--remote-write-max-age` could skip every window | It adds the hold |
| One transaction for all deleted cut records | It could exceed 128 writes after an outage | At most 64 per tick, and a hold is at most 60 flush intervals |
| Decide's commit every 9 s | A shorter hold would wait for the commit | At most a third of the hold |

Decide's memory needed no change, because a trace expires `--trace-memory` after its spans are stored. A finalized stream is
still closed after 90 s, which bounds the time with one copy, so a long hold loses the gain of finalizing.
