# Huge pages, and goroutines that are reused

**The huge pages were removed again,** because they [halve the rate of an overloaded collector](overload-comparison.md). The code is in `experiments/huge-pages.diff`.

| Target | Result |
|---|---|
| Less CPU time by huge pages | Met: 3 to 5% |
| A collector at 3,333 spans/s under 200 MiB | Met: its peak rose from 125 to 135 MiB |
| Less CPU time by reusing goroutines | About 0.5%, so it is not in the product |

## Problem

A collector wakes five times a second, and its steps take about twice as long as in a microbenchmark, because caches and the TLB are cold. In a virtual machine a TLB miss walks two page tables.
Go requests no huge pages, and many distributions grant them only on request (mode `madvise`).

## Design

Every 10 s, if the process has mapped more memory, it advises and collapses each new 2 MiB of its code and of the first 256 MiB of its heap, or a quarter of its memory if that is less.
The bound limits what stays resident after the runtime has released it. The large tables of decide request their own. `GODEBUG=disablethp=1` turns it off.

Collapsing needs Linux 6.1, and for code `CONFIG_READ_ONLY_THP_FOR_FS`. Without them, the kernel's background thread does it slowly, or not at all.

## Measurements

CPU µs per span in the steady state, of 6 collectors at 20,000 spans/s. The clusters of one column ran simultaneously, once, on a busy virtual machine. Results were not checked in these runs.

| | 40 s: collectors; workers | 60 s, with TLS |
|---|---|---|
| Ordinary pages | 12.71; 6.00 | 10.24; 5.51 |
| Heap | 12.11; 5.89 | |
| Heap and code | 12.21; 5.55 | 10.03; 5.22 |

Advice without collapsing gave a collector only 8 MiB of huge pages in 100 s, against 82, because its heap is already mapped when the advice comes.

## Reusing goroutines

A scheduler that runs each task on the most recently idle goroutine lowered stack growth from 0.6 to 0.1% of the collectors' samples, and from 2.5 to 1.7% of the workers'.
No pair of runs resolves that. Its idle goroutines would also hide a leak from the fault tests, which count goroutines. It is in `experiments/goroutine-pool.diff`.
