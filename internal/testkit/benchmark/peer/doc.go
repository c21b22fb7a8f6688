// Package peer measures a tuned OpenTelemetry Collector on the traffic and the rules of the Spanfold benchmark.
//
// make bench-peer measures the OpenTelemetry Collector v0.165.0 on the traffic and the rules of make bench. It accepts
// the same workload and client flags.
//
//	make bench-peer   # Configurations A, B and C
//	make bench-peer PEER_CONFIGURATIONS=C BENCH_FLAGS='--rate 20000'
//	make build-peer   # The two binaries, which need no other file
//	bin/spanfold-bench-peer --executable bin/peer-collector --configuration C --gomaxprocs 8 --output-directory /tmp
//
// The configurations are:
//   - A: Receive and discard.
//   - B: tail_sampling (30 s wait; errors, the keep rules, 3% of the rest), and span_metrics as one fixed rule.
//   - C: The same tail_sampling, and every recording rule in signal_to_metrics.
//
// The module peer/ assembles the Collector from published components and an exporter that only counts. CI does not
// build it. Each run selects free ports, so several can run at once.
//
// # Output
//
// The last line is acknowledged spans per CPU-second (user plus system) of the Collector, from the first span until its
// output is complete. Startup is excluded. Ack latency, peak RSS and CPU µs per span come before it.
//
//   - Check. The driver regenerates the traffic, and compares the spans received, the error traces kept, their spans,
//     and each rule's total number of matches with Spanfold's rule evaluator. On any difference it prints no CPU
//     figure. It does not compare values, labels, or the traces kept by keep rules and by the 3% sample.
//   - Sustained. It prints Sustained: yes and exits with 0 only if no attempt failed, ack p99 from the due time is at
//     most --max-ack-latency (1 s), and the counts are right within --max-output-delay (10 s) after the last ack and
//     the configured waits. To find the maximum rate, bisect --rate on the exit code. Queues absorb a short overload
//     and the heap needs several collection cycles to reach its final size, so confirm the result with --duration 180s
//     or more. A reply later than --abort-latency (5 s) ends the run, because an overloaded Collector exhausts memory.
//
// # Tuning
//
//   - --gomaxprocs, --gogc, --gomemlimit. Default: All cores, 400, off. Effect: The Collector's Go runtime. It holds 30
//     s of spans, so high rates need a memory limit.
//   - --batch-size, --batch-timeout. Default: 8192, 1s. Effect: The batch processors before tail_sampling and in each
//     leaf of the filter tree.
//   - --sampler-shards. Default: GOMAXPROCS / 4. Effect: Event loops of tail_sampling.
//   - --copy-cost. Default: 25. Effect: Shapes the tree of filter processors that splits the rules by service name.
//     Lower is deeper.
//   - --[no-]prefilter. Default: On. Effect: One filter processor before the narrow rules that have no resource
//     condition.
//
// The driver plans the tree from a sample of the same traffic, so the Collector is configured with each service's
// volume and resource attributes. Spanfold has no such information.
//
// # Differences
//
// The Collector has no durability, replication, deduplication, event-time windows or storage here. Kept spans and
// metrics are discarded without being encoded. In C the metrics are deltas per batch, which a backend would still have
// to merge.
//
// The Collector implements rules as follows:
//   - count_over_time, rate: A sum; a backend divides for the rate.
//   - sum_over_time, avg_over_time: A histogram's sum and count. The sum is a float64, rounded at each addition.
//   - min_over_time, max_over_time: An exponential histogram's minimum and maximum.
//   - histogram_over_time: Explicit buckets as given, or an exponential histogram with its own scale.
//   - quantile_over_time: Approximate: an exponential histogram, from which a backend estimates.
//   - count_distinct_over_time: Not available: one series per value, which a backend counts.
//   - %, ^: Rewritten with other operators: only for integers, and only for the exponent 2.
//   - event.KEY: A transform processor copies the last event's value to the span.
//   - by (name), kind, status: A transform processor copies them to attributes.
//   - Decimal strings as numbers; arrays: Int and ContainsValue, for the attributes that are known to need them.
package peer
