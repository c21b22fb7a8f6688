// Package faults injects a seeded schedule of faults into clusters of real processes under load.
//
// Each cluster receives 500 spans/s with 51 rules. Clients retry re-batched at other collectors, and read results and
// traces throughout. make test runs one cluster with six faults. make faults runs twelve seeded clusters with over 200,
// and prints the counts and longest delays by fault type.
//
// Each node has its own network namespace, and the test's namespace routes between them. That needs root, unshare and
// iproute2. Without them make test leaves out the partitions and says so, and make faults fails.
//
// The fault types are:
//   - kill, pause: SIGKILL or SIGSTOP.
//   - partition_two_way, partition_one_way, partition_link: Packets, etcd's included, are dropped between one node and
//     all others, in one direction, or between two nodes.
//   - clock_step: One wall clock steps by 20 s, 15 min or 48 h in either direction, and back.
//   - empty_disk, roll_back_disk: A node restarts with no data, or with a copy that is 3 to 15 s old.
//   - corrupt_streams, corrupt_objects, corrupt_etcd: A node restarts with a flipped bit, a zeroed range or a
//     truncation in every such file.
//   - quorum_kill, quorum_pause, quorum_partition: Two meta nodes are killed or paused, or all of etcd's peer traffic
//     is dropped.
//   - kill_all: All nodes are killed at once. In half of the cases one disk is also emptied.
//   - rolling_restart: SIGTERM and a restart for each node in turn.
//   - scale_collector, scale_worker, scale_meta: A node is added, and another leaves through node drain and node
//     remove.
//   - remove_lost_node, remove_without_quorum: A killed node is removed with --disk-lost --join, and replaced.
//
// Only an explicit -schedule selects these, alone or with faults:
//   - split: The partition count doubles. The resources' limits then apply to their level after the split.
//   - change_settings: The sample ratio, the hold and the lateness change.
//
// -trace-rules adds rules across spans, sample rules and a keep rule with a trace bound.
//
// A fault with a duration lasts 14 to 18 s, and a single one also until a window seals over 10 s after its start. Every
// second fault of the first five items overlaps two of the first three on other nodes. The next begins once the
// cluster is redundant. The seed selects the faults, their targets and delays, and one of three layouts: all roles in
// one process, separate collectors, or separate collectors, workers and meta nodes. It does not reproduce the
// processes' timing.
//
// Besides the history check, these limits apply:
//   - Time without a new sealed window: 30 s. After overlapping faults or a loss of the quorum, it counts from their
//     end.
//   - Time to acknowledge a request, with retries: 12 s, and no span is rejected. During overlapping faults, or with
//     several collectors stopped at once, a request may take longer, and may then be rejected only for its lateness.
//   - Goroutines, open files, etcd directories, stream segments, and the etcd keys, files and bytes of everything but
//     blocks, results and decide's log and archive: At the end, at most 25% above their level before the first fault.
//     The rule history counts separately, less 3 keys per rule set.
//   - Processes: None exits by itself, and sealed_before never decreases.
//
// make test only logs an excess of the first two limits, which depend on the machine's speed.
//
// Logs, and the data of a failed cluster, stay in bin/faults/seed-N. To run one seed or chosen faults, or to run from
// prebuilt binaries:
//
//	make faults FAULT_FLAGS='-first-seed 7 -seed-count 1'
//	make faults FAULT_FLAGS='-seed-count 3 -schedule kill,empty_disk+pause'
//
//	go build -tags failpoints -o bin/spanfold-failpoints ./cmd/spanfold && go test -c -o bin/faults.test ./test/faults
//	bin/faults.test -executable bin/spanfold-failpoints -schedule seeded -seed-count 12 -interfaces -output-directory bin/faults
//
// # Other promises under faults
//
// make faults passes -interfaces. Clients then also read new and old windows through the Prometheus and Tempo APIs
// every 2 s, and all windows at the end. Workers export to receivers in the test, which fail 2% of requests before
// recording them and 2% after. The expected values are the native replies that the history check has compared with the
// reference. TestEachInterfaceCheckReportsItsDefects shows that each check can fail.
//
// The checks are:
//   - promql_sealed: Each sealed row of every rule has its labels and value from its window's end, and is stale one
//     interval later.
//   - promql_partial: An unsealed count is labeled, and lies between the earlier settled count and the sealed one.
//   - promql_snapshot: No window is both partial and sealed in one reply.
//   - promql_total: sum_over_time and the counter equal the sum of the windows, on every node.
//   - promql_exemplar: query_exemplars returns the exemplars of the native API.
//   - tempo_trace, tempo_status: A trace that a search found has each stored span once, unchanged. It is PARTIAL unless
//     it is complete, and otherwise only for a stall, if the native as_of is 30 s old.
//   - tempo_search: A search returns only stored matches and, below its limit, all those of sealed windows. It omits a
//     trace whose matches end outside the range only with a warning.
//   - remote_write_value, remote_write_missing: Every sealed sample, exemplar and stale marker arrives, and no other.
//   - remote_write_progress: Each window with a sample has both window-end gauges, whose values equal their times.
//   - remote_write_order: All partitions finish a window before any starts the next.
//   - remote_write_partial: A :partial series is a group of the sealed window. A span count never decreases on a retry,
//     and is at most the sealed one.
//   - remote_write_settled: The first :partial count includes the spans acknowledged up to 10 s after the window's end.
//     If there were no others, every rule's sample arrives and equals the sealed one.
//   - forward_content, forward_missing: Every stored span arrives with all its fields, and no other.
//   - forward_status: The added attributes are valid, and only a kept trace without folded spans is complete.
//   - rule_change: An acknowledged change or suspension is in its rule set, with the stated activation time.
//   - redundancy: The cluster is not called redundant while a stream is finalized and not closed.
//   - backup_results, backup_traces: A restored cluster has exactly the rows sealed before the backup's first stated
//     time, and every stored span acknowledged before its second, unchanged.
//   - retention_early: No window or span is deleted within its retention.
//   - retention_whole: An expiring window has all its groups or none. An expiring kept trace is whole, absent or marked
//     expired.
//
// A read may fail during the faults, but not after them. The low four bits of the seed select a variant:
//
//   - 1: Nodes compact and upload after 20 s instead of compacting after 5 minutes. The in-memory S3 server alternates
//     70 s of service with 35 s of status 503 or of delayed requests.
//   - 2: --max-close-bytes=0, so a failure finalizes streams instead of copying them.
//   - 4: Every 17 s a client changes a recording rule and a keep rule: at once, with a rollout and an overlap, or to
//     exceed the cardinality budget. It also suspends and resumes them.
//   - 8: Forwarding uses gRPC instead of HTTP.
//
// A run fails unless its paths ran during the faults: etcd must have listed compacted objects and finalized streams,
// the bucket must have failed requests, and a rule change and a backup must have succeeded. The log has the counts, as
// coverage:.
//
// A backup is updated every 11 s, and must pass spanfold inspect after each failed update. After the history check, the
// last one taken during a fault is restored into a new cluster. Meanwhile the first cluster restarts with a retention
// that excludes its first 4 minutes, and gets more traffic and five more faults while clients read the expiring data.
// The oldest window and trace must then leave the API and the catalog, and the bucket must lose blocks.
//
// # What the fault runs do not check
//
//   - A power loss, which only the simulator covers, a full or stalled disk, and the loss of two disks.
//   - That reads were throttled or requests refused at a memory limit. 500 spans/s reach neither; -rate raises the
//     load.
//   - TLS and tokens, an external etcd, and a real S3 or Prometheus server.
//   - The tag and label endpoints, instant queries, rule previews and the web page.
//   - A change of a rule's interval, a rollback, and suspension by a raw budget.
//   - Exports during the expiry, and so the expiry of unsent data. A span retention shorter than the trace retention.
//   - Faults during a restore, and a backup taken while data expires.
//   - That an exemplar is the span with the greatest value, or exists for a row without an error.
package faults
