// Package scalerun measures a cluster that runs on several machines. scripts/scale-run.sh starts its tools, which are
// subcommands of spanfold-bench:
//
//   - sample, on each machine: the processes' CPU time and memory, the state of the cores, the network, and the nodes'
//     counters of bytes between nodes and of each step's time.
//   - observe, once: from a watch on the metadata, when half, 90% and all of the partitions or streams have committed
//     each flush, when each window settles, and the moves of partitions.
//   - alerts: one query per rule in turn, in open loop.
//   - preload: the catalog entries of a full retention.
//   - report and chart: a table of where the time went in each period, and the course of the run.
//
// The first three, and spanfold generate --latency-log, write CSV rows of a Unix time, a metric, a series and a value.
// Periodic series have a row every 10 s, unless their value is 0.
package scalerun
