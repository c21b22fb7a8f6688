# What the fixes after 0.3.0 cost in a healthy cluster

Release 0.3.0 and commit 939c9f53 each ran three times, alternately, in the fleet shape of [the manual's command](../docs/performance.md#cost), on 32 otherwise idle cores.
The table has medians and ranges. All six runs had exact results. Later fixes, faults, the dense shape and 600 collectors were not measured.

| | 0.3.0 | 939c9f53 |
|---|---|---|
| CPU µs per span | 17.25 (16.64–17.26) | 17.17 (16.63–17.61) |
| Bytes per span between nodes | 198.1 (198.1–198.2) | 198.5 (198.2–198.6) |
| Acknowledgment p99, ms | 76 (76–76) | 76 (76–77) |
| Peak resident memory, MiB | 2,152 (2,144–2,170) | 2,197 (2,193–2,205) |

Only the memory differs by more than the ranges, by 2%.
