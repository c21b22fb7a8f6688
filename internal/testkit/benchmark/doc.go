// Package benchmark measures unique acknowledged spans per CPU-second on a local multi-process cluster.
//
//	make bench
//	make bench-dense BENCH_FLAGS='--collectors 8 --rate 20000 --duplicate-share 0.05'
//	make bench-dense BENCH_FLAGS='--lateness 10m --node-argument=--partitions=12'
//
// make bench-tiny, bench-text, bench-uneven and bench-capture run other workloads, which the Makefile describes.
// make bench runs the fleet shape, with 3,333 spans/s per collector (FLEET_COLLECTORS), and then the dense shape, with
// 3 collectors (DENSE_RATE). BENCH_EXECUTABLE selects a binary of any release. The nodes are processes in 3 zones, with
// default settings except for a lateness of 15 s. The benchmark accepts every workload and client flag, and needs ss of
// iproute2. It ends with a summary, whose last line is the headline number: unique acknowledged spans per CPU-second
// (user plus system) of all nodes, etcd included, from the first span until the last window seals.
//
//   - Compaction. --compaction-period 1m waits about 3 minutes after the last seal, until all trace blocks are merged.
//     The headline then includes the CPU time of that wait, less the rate of the idle cluster in the next 30 s.
//   - Alignment. The traffic waits up to 2 minutes, unmeasured, so that it ends together with a window of every rule.
//     The measured idle time is then the same in every run. --no-align starts at once.
//   - Check. After the measurement, the benchmark regenerates the traffic and checks the results. On any difference it
//     prints no headline number, exits with 1 and keeps the data directory.
//   - Many collectors. Each takes 4 consecutive ports between 10000 and 30000.
//   - Stored bytes are the sizes of the nodes' files at the last seal, with all copies and without etcd and logs. They
//     include input that garbage collection has not deleted yet.
//
// # Output
//
// Every 30 s, a progress line on stderr has the rate, the cores of the cluster and of the generator, RSS by role,
// stored bytes, the size and key count of etcd's database, the unreduced backlog, and how many cuts each step is behind
// the newest.
//
// The report's lines are:
//   - Table by role: CPU time, killed processes included. Peak RSS and peak private memory (RssAnon, sampled every
//     second), each as the sum and the maximum of the nodes' peaks.
//   - Steady state: Rate, cores and µs per span from 50 s after the start to the end of the main traffic.
//   - Error trace readable: From the due time of a trace's last request until a reply has all its spans. 7 traces, each
//     polled at an eighth of its age, from 0.25 to 2 s.
//   - Window settled; sealed: From the window's end; from its end plus the lateness. The status is polled every 0.5 s.
//   - Query latency: After the last seal: up to 300 sequential lookups of random error traces, and as many reads of a
//     random rule's last hour.
//   - B/span: TCP payload in both directions on the OTLP ports and between nodes, by caller>callee, and write_bytes of
//     /proc/PID/io. The bytes by method, in all and across zones, are spanfold_peer_bytes_total.
//   - B/stored span: One copy of every trace block, divided by the raw spans of the audits.
//
// The polls count in the cluster's CPU time. The queries and the check do not.
//
// # Scenarios
//
// Offsets run from the start of the traffic, and the flags combine.
//
//   - 3x burst, in which 30% of all traces have errors: --rate 100000 --duration 4m --extra-rate 200000 --extra-offset
//     1m --extra-duration 1m --extra-error-trace-share 0.4.
//   - One of 100 collectors with 10 times the others' load: --collectors 100 --rate 100000 --extra-rate 9000
//     --extra-collectors 1.
//   - Kill a node, and restart it 10 s later: --fault=kill:collector-1@30s+10s.
//   - Pause a node until the run ends: --fault=pause:worker-2@30s.
//   - Change every tenth rule, with a 40 s rollout: --rule-change 30s --duration 3m.
//   - One trace of 64 spans on 8 collectors, whose error spans come 20 s late: --late-error 30s.
//
// For each fault, the report has the latency of first attempts at healthy collectors in the following 15 s, and their
// refusals. A collector is healthy except from the start of its own fault until 15 s after its end. With a lateness
// below 22 s, a late error whose trace ends in a window's last seconds may be rejected as out of window, and its trace
// is then not checked.
//
// # Profiles
//
// --tls runs the cluster with TLS on every port, mutual TLS between nodes and a token on every request.
//
// --profile takes consecutive 15 s CPU profiles from every node's --monitor-listen, from the first span until the last
// seal. It writes one merged profile per role to --profile-dir (bin/profiles), for go tool pprof, and prints µs per
// span by step and role. A stack belongs to the first step in internal/testkit/benchmark/profile.go that matches one of
// its frames. not profiled is the CPU time from /proc minus the samples.
//
// # Checks
//
// --check auto selects the large check above 3 million spans, and with --late-error or --check-last.
//
//   - Decoded spans. --check full: All. --check large: Those of a seeded set of small services, about a tenth of all
//     spans and at most 30 million (--check-spans).
//   - Window audits. --check full: All. --check large: All, against the generator's plan. No lower bound on duplicate.
//   - Rules. --check full: All; beyond 2×10⁹ spans × rules, a seeded subset with every function (--check-rules).
//     --check large: All rows of up to 200 rules that match only those services, which are chosen to cover every
//     function. The total of fleet:spans.
//   - --high-cardinality-rule. --check full: As any rule. --check large: Per window: the total, the exact number of
//     groups, and about 2,000 seeded groups.
//   - Traces. --check full: About 2,000 seeded traces (--check-traces). --check large: About 300 seeded error traces
//     (--check-error-traces), with the large trace and the late error's.
//   - Spans in doubt. --check full: One subset must explain all replies. --check large: Each count has a range. A value
//     is compared if its row has all or none of them.
//
// With few services, every service may exceed the large check's budget; the report says how many functions it covered,
// of 9. The large check uses all cores. It retains 32 bytes per match of a compared rule and, with the high-cardinality
// rule, 8 bytes per span of two windows. --check-last 10m skips older windows and traces.
//
// # Several machines
//
// Apply the rules of spanfold generate --write-rules to a new cluster. Give every generator the same workload flags and
// --start:
//
//	spanfold generate --rate 2000000 --duration 15m --start "$START" --shard-count 4 --shard-index "$INDEX" \
//	    --endpoint grpc://collector-0:4317 --endpoint http://collector-0:4318 --ledger "ledger-$INDEX.json"
//	spanfold-bench check --api http://worker-0:9480 ledger-*.json
//
// spanfold-bench check waits for the last seal and runs the large check. The ledgers must cover all of the cluster's
// input, and may come from several workloads. It fails if a shard is missing or was interrupted. With
// --sealed-only it checks the windows that have sealed so far instead.
//
// scripts/scale-run.sh runs these steps with many nodes per machine, TLS, zones and faults. The package
// scalerun has its tools.
package benchmark
