# Journal

One entry per design decision, with the options tried, their figures and the failures. An entry describes its own time, and starts with a
link to its successor if it has one. The [manual](../README.md#documentation) describes the current product.

*The brief* is the project's original requirements: its [four guarantees](../docs/concepts.md#guarantees) with 600 collectors, 24 workers, 2M spans/s and 1,400 rules.

## Protocols

- [Simplifications of the starting design](protocol-simplifications.md)
- [Settling in 20 s, and without missing streams](settling.md)
- [Ending a stream without copying it](stream-finalization.md)
- [The admission floor during refusals](admission-floor.md)
- [Steps of most clocks](clock-steps.md)
- [Moving clients off a refusing collector](client-refusals.md)
- [Overload, and clients that wait for each reply](overload.md)
- [Refusing the heaviest senders under overload](load-shedding.md)
- [A collector on all its cores, and under overload](parallel-ingest.md)
- [The end of a loss](loss-bound.md)
- [Continuing without lost objects](lost-objects.md)
- [Remembering folded traces](folded-index.md)
- [Liveness from heartbeats](heartbeats.md)
- [Moving a partition by following](planned-moves.md)
- [Telling a slow worker from a busy one](slow-workers.md)
- [One reducer assignment](reducer-assignment.md)
- [One flow-control window](flow-control.md)
- [Windows that may lack over 1% of their spans](withheld-windows.md)
- [PromQL steps that depend on a withheld window](withheld-steps.md)
- [Loading and following a partition of decide](decide-load.md)
- [Searching the archive on its holders](archive-search.md)
- [Verdicts that wait, and decide's share of a flush](decide-verdicts.md)
- [From a cut to its results](flush-delay.md)
- [One slow holder](slow-holders.md)
- [Combiners](combiners.md)
- [Relaying digests and verdicts](relay.md)
- [The loss of a zone with 3,000 collectors](zone-loss-at-scale.md)
- [Slow hosts: shedding work instead of moving partitions](slow-hosts.md)
- [Recovery from a mass restart with a backlog](mass-restart.md)
- [Following the metadata, status and usage with 3,000 collectors](coordination-cost.md)
- [A trace ID with a large share of all spans](hot-traces.md)

## Metadata

- [The version gate](version-gate.md)
- [Changing settings in a running cluster](changing-settings.md)
- [Splitting partitions](splitting.md)
- [Recovering etcd from disks that cannot be trusted](meta-rejoin.md)
- [etcd on full disks, and recovery from logs that may be stale](meta-full-disks.md)
- [A meta node restarts while another is down](meta-absent-member.md)
- [A catalog that sorts by time](catalog.md)
- [Maintenance by partition](maintenance.md)
- [Packing the catalog into pages](catalog-pages.md)
- [One watch per node instead of reading the metadata](metadata-watch.md)

## Storage

- [One sorted table format for residuals, results and traces](sorted-tables.md)
- [Compressed OTLP rows, against Parquet](parquet-blocks.md)
- [Trace blocks by column, against rows with a zstd dictionary](column-blocks.md)
- [The cost of a kept span](kept-spans.md)
- [Placing and writing the copies of an object](object-writes.md)
- [Object storage and retention](storage.md)
- [Full disks](disk-space.md)
- [Backup and restore](backup.md)
- [The windows of a backup's gap](restore-gap.md)
- [What may delete data](deletion-audit.md)
- [Store's cost per span during a backlog](store-backlog.md)

## Ingest

- [Decoding OTLP](otlp-decoding.md)
- [One invalid value in a request](invalid-values.md)
- [Memory that a request can claim](request-limits.md)
- [The cost of the log](log-cost.md)
- [One log for all replicas of a node](shared-log.md)
- [Reading requests in batches](batched-reads.md)
- [An OTLP server on the framing libraries](unary-server.md)
- [Scanning again at reduce, against extracting at ingest](ingest-extraction.md)
- [Dictionary codes instead of compressed requests](span-codes.md)
- [The cost after columns](cost-after-columns.md)
- [A commit interval of 210 ms for light traffic](commit-interval.md)
- [Validating only new attributes](attribute-lookup.md)
- [Huge pages, and goroutines that are reused](huge-pages.md)
- [Reusing the connections between nodes](peer-connections.md)
- [Fewer bytes between zones](bytes-between-zones.md)
- [Dictionaries that last for a flush](long-dictionaries.md)

## Rules

- [Rule index](rule-index.md)
- [Evaluating rules over dictionary codes](batch-evaluation.md)
- [A lazy DFA for regular expressions](lazy-dfa.md)
- [Exact aggregates](exact-aggregates.md)
- [Large rules](large-rules.md)
- [Rules across spans](rules-across-spans.md)
- [The cost of rules across spans](cost-of-rules-across-spans.md)
- [Sample rules and trace bounds](sample-rules.md)
- [Reduce on all cores](parallel-reduce.md)
- [What rules share](shared-rules.md)
- [Requests, rules and a collector's fixed costs](requests-and-rules.md)
- [What a large rule costs the others](large-rule-pace.md)
- [50,000 rules, and a change every minute](large-rule-sets.md)
- [Hash aggregation, against sort-merge](sort-merge-aggregation.md)
- [Correcting what a rule means, without mixing residuals](rule-semantics.md)
- [Rule updates by many teams](rule-workflow.md)
- [What happens to spans before Spanfold](upstream-sampling-and-import.md)
- [Importing real configurations](importing-real-configurations.md)
- [Memory limits of regular expressions and traces](memory-limits.md)
- [Computed labels and histogram sums](computed-labels.md)

## Interfaces

- [The Prometheus view](prometheus-view.md)
- [Search by scanning rows on the workers](trace-search.md)
- [An attribute index in trace blocks](attribute-index.md)
- [Searching whole traces](whole-trace-search.md)
- [Reads with a team's token](team-reads.md)
- [Ad hoc metrics over stored traces](ad-hoc-metrics.md)
- [The speed of scans](scan-speed.md)
- [Exports read the stored objects](export.md)
- [The web page and the usage endpoint](web-page.md)
- [Monitoring, raw budgets and suspension](monitoring.md)
- [Teams: ownership and raw budgets](teams.md)
- [The teams' ingest quota and usage](team-quota.md)
- [TLS and tokens](security.md)
- [Rolling restarts, and the Helm chart](rolling-restarts.md)
- [Multipart uploads and role credentials](s3-uploads.md)
- [Finalizing rows once, and caching them on query nodes](row-cache.md)
- [Exact quantiles of very many values](large-quantiles.md)
- [Keeping reads from delaying the pipeline](read-isolation.md)
- [Cumulative counters in remote write](remote-write-counters.md)
- [Refusals and connections of the exports](export-refusals.md)

## Measurements

- [Measurements of release 0.1.0 and its predecessors](measurements-0.1.0.md)
- [The baseline](baseline.md)
- [Where the CPU time went](runtime-cost.md)
- [Tuning the peer](peer-benchmark.md)
- [Scale](scale.md)
- [600 collectors in three zones](whole-brief.md)
- [Measuring bytes, compaction and captures](benchmark-method.md)
- Release 0.4.0: [the full size](full-size-0.4.0.md), [limits on one machine](limits-0.4.0.md), [scaling laws](scaling-laws-0.4.0.md), [recovery](recovery-experiments-0.4.0.md), [the hot path](hot-path-0.4.0.md) and [the read path](read-path-0.4.0.md)
- [One procedure for the full-size run](full-size-procedure.md)
- [The brief's size with failures](full-size-failures.md)
- [The medium size](medium-size.md)
- [The large size](large-size.md)
- [The final runs](final-runs.md)
- [One worker at a time tries to replace the coordinator](coordinator-claim.md)
- [The cost per span after the changes that touch no format](cost-without-format-changes.md)
- [Huge pages made an overloaded collector slower](overload-comparison.md)
- [The cost per span after combiners and compressed appends](cost-after-combiners.md)
- [The cost per span after long dictionaries](cost-after-dictionaries.md)
- [Cache misses, decoding and the memory of chains](cache-misses.md)
- [The final costs per span](final-costs.md)
- [The final measurements of reads](final-reads.md)

## Tests and assumptions

- [Checking promises from a client history](checker.md)
- [Deterministic simulation](simulation.md)
- [Fault tests on real processes](fault-tests.md)
- [The promises, and an independent check](promises.md)
- [CI on two cores](ci.md)
- [Assumptions about etcd and fsync](assumptions-etcd-fsync.md)
- [Assumptions about gRPC, OTLP, remote write, S3 and clocks](assumptions-protocols.md)
- [CI on many cores](ci-on-many-cores.md)
- [Finite CPU time and bandwidth in the simulator](simulated-capacity.md)
- [Simulation tests that failed for some seeds](simulation-seeds.md)

## Bugs

Each file `bug-NAME.md` in [this directory](.) says who found a bug, its cause, the fix with its cost and test, or why it is still open. [Their cost in a healthy cluster](cost-of-fixes.md) was measured once.
