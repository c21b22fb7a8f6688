// Package workload generates the traffic and the rule set of a seeded synthetic fleet.
//
// Traffic is a sequence of blocks. A block is a pure function of the Config, the start time and the
// block's index, so goroutines and processes generate blocks independently, and a checker regenerates
// any request from its RequestID instead of storing it. The package reads no clock and starts no goroutine.
//
// # Parameters
//
// The defaults are the headline workload. go test -v ./internal/testkit/workload prints the measured values.
//
//   - Volume. Flags and defaults: --seed 1, --rate 10000 spans/s, --duration 60s.
//   - Span. Flags and defaults: --span-bytes 550, --span-attributes 12 (shuffled per span), --resource-attributes 15,
//     --stack-trace-bytes 2048. Measured: 583 B of request per span. With s2: 106 B in 512 KiB groups, 143 B one
//     request at a time.
//   - Trace. Flags and defaults: --trace-median-spans 8, --trace-mean-spans 25 (log-normal). Measured: Median 8, mean
//     23.7; 68% cross hosts.
//   - Errors. Flags and defaults: --error-trace-share 0.1, --error-trace-scale 2.6 (size relative to a healthy trace).
//     Measured: 10.3% of traces, 21.7% of spans.
//   - Fleet. Flags and defaults: --services 600, --routes 40, --customers 100000, --zipf-exponent 1, --host-rate 50.
//     Measured: The largest service has 14.6% of spans.
//   - Requests. Flags and defaults: --batch-spans 50, --grpc-share 0.667, --gzip-share 0.3. Measured: Mean 50; 67%
//     gRPC; 29.5% gzip.
//   - Rules. Flags and defaults: --rule-count 1400, --teams 250, --multi-service-rule-share 0.15, --global-rule-share
//     0.1, --distribution-rule-share 0.333, --matches-per-span 7, --long-interval-windows 2. Measured: 7.3 matches per
//     span; 7.4 with 10,000 rules. Four keep rules keep 0.35% of traces.
//
// The variants are:
//   - Large spans; large stack traces: --span-bytes 1100 --span-attributes 24; --stack-trace-bytes 65536.
//   - One huge error trace, which takes half of the traffic until it is complete: --large-trace-spans 100000.
//   - Queue hops: --queue-hop-share 0.05 --queue-hop-delay 2m --duration 5m.
//   - Late error spans: --error-delay 20s.
//   - Few or many errors: --error-trace-share 0.01 or 0.3.
//   - One service with half of all spans: --top-service-share 0.5.
//   - Wrong clocks: --skewed-clock-share 0.02 --clock-skew 5m.
//   - Other requests: --batch-spans 250; --batch-spans 8192 --gzip-share 1; --batch-spans 1; --json-share 1.
//   - Re-batched second copies, 1 s later, to the next collector: --duplicate-share 0.05.
//   - Other rule sets: --rule-count 10 or 10000.
//   - One more rule, by customer, service and span name: --high-cardinality-rule; its group count grows with --rate and
//     --customers.
//
// # Captures
//
// --capture FILE replaces the spans and traces of the model with those of an OTLP file, which it reads in a cycle. Each
// pass has new IDs, times and UUIDs. Each trace runs in one of services / 11 deployments, whose services have their own
// names and hosts. The rules are for the OpenTelemetry Demo: about half apply a regular expression to a URL or an ID,
// and 6.6 match a span of otel-demo-2024-12. Both checks work as with the model.
//
// # Traffic model
//
//   - Blocks. Traffic is a sequence of blocks of up to 20,000 spans. A block depends only on the flags, the start time
//     and its index, so the same binary on the same architecture regenerates any request byte for byte. A block's last
//     trace is truncated, which lowers the mean trace size, most at low rates.
//   - Hosts. There are rate / host-rate hosts, each with one collector, transport and compression. A large service has
//     many hosts and small services share one. A request larger than 5 s of one host's spans combines several hosts.
//   - Times. A child span lies within its parent. With the default batches, a span is due at most 2 s after it ends.
//   - Rules. They use every function and operator. Each has a resource condition, or none, and either a broad span
//     condition or a narrow one (one route, table, RPC method or customer). A larger set has more narrow rules, which
//     holds the matches per span constant. The estimate behind this assumes the default traffic. Every 20th team uses
//     the long interval; --window must equal the cluster's window when writing rules.
package workload
