# Requests with large resources put all workers in a crash loop

- **Found by** an independent tester (a model) of the pipeline's limits, with `large_resources_exhaust_store`.
- **Symptom.** With 8 partitions and 1.5 GiB per worker, three requests with 50 resources of 1 MB killed every worker after each restart.
- **Cause.** Each partition gets all resources. A worker built the blocks of all its partitions at once, and only one build's memory was bounded.
- **Fix.** A process builds at most two blocks at once. The script's workers now peak near 900 MiB.
- **Cost.** Building blocks uses at most two cores of a worker. The effect on throughput was not measured.
- **Not covered.** Compaction, and the evaluation of deferred spans, still have only a bound per partition.
- **Test.** `TestPartitionsShareTheLimitOfConcurrentBuilds`.
