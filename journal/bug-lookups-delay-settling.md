# Trace lookups delayed settling and alerts

- **Found by** an independent tester (a model).
- **Symptom.** 24 clients look up one trace of 40,000 spans on a worker with 2 cores. One run each, on a busy machine; without the lookups, windows settle after 11.2 to 11.9 s:

  | Executable | Format | Cores | Settled after, s | A small query: median, slowest |
  |---|---|---|---|---|
  | Before | Native | 1.85 | 12.8 to 14.3 | 324 ms, 8.0 s |
  | Paced, 1 MiB chunks | Native | 1.15 | 11.6 to 11.7 | 2 ms, 0.18 s |
  | The same | Tempo's JSON | 1.83 | 11.8 to 13.2 | 303 ms, 0.74 s |
  | Paced, 128 KiB chunks | Native | 1.06 | 11.1 to 12.2 | 3 ms, 0.66 s |
  | The same | Tempo's JSON | 0.97 | 11.2 to 11.3 | 2 ms, 0.08 s |

- **Cause.** Lookups were outside of the [reads' CPU share](read-isolation.md), so 16 of them competed with the pipeline.
- **Fix.** A lookup has a task while it holds its slot, and each write of its response is a checkpoint. One charge is at most 50 ms, which the conversion of 1 MiB to Tempo's JSON exceeded, so chunks have 128 KiB.
- **Cost.** Under that flood, the node answers 7 lookups per second instead of 13. A trace above 128 KiB repeats its resources more often.
- **Test.** `TestTraceLookupsWaitWhileReadsExceedTheirCPUShare`.

## Not fixed

- Long PromQL queries that hold all slots of `--promql-max-concurrency` still block small ones: one waited 30 s behind 24 subqueries, while settling was unaffected. `TestSmallQueryDoesNotWaitForLongOnes` is expected to fail.
- A search's summaries of its matching traces are not charged. 24 clients that found that trace used 1.9 of the 2 cores, but delayed settling by only 0.3 s, and a small query by 0.1 s.
