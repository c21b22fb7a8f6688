// Package clustertest starts multi-process clusters for tests.
package clustertest

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
)

// ShortHold is the hold of a cluster whose options have passed through ShortenHold.
const ShortHold = 10 * time.Second

// ShortenHold returns options with ShortHold, and with the test build that accepts it.
// It is for tests that depend neither on promise P2 nor on how long a span is pending.
func ShortenHold(tb testing.TB, options localcluster.Options) localcluster.Options {
	tb.Helper()
	options.Executable = BuildBinary(tb, "failpoints")
	options.NodeArguments = append(slices.Clip(options.NodeArguments), "--hold="+ShortHold.String())
	return options
}

// StartCluster starts a cluster that stops when the test ends. It prints the nodes' logs if the test fails.
func StartCluster(tb testing.TB, options localcluster.Options) *localcluster.Cluster {
	tb.Helper()
	var err error
	if options.Executable == "" {
		options.Executable = BuildBinary(tb)
	}
	if options.DataDirectory == "" {
		options.DataDirectory = tb.TempDir()
	}
	if options.BasePort == 0 {
		if options.BasePort, err = localcluster.FindFreeBasePort(); err != nil {
			tb.Fatal(err)
		}
	}
	cluster, err := localcluster.Start(tb.Context(), options)
	if err != nil {
		tb.Fatal(err)
	}
	StopAtCleanup(tb, cluster)
	return cluster
}

// StopAtCleanup stops cluster when the test ends. It prints the nodes' logs if the test fails.
func StopAtCleanup(tb testing.TB, cluster *localcluster.Cluster) {
	tb.Cleanup(func() {
		for _, node := range cluster.Description.Nodes {
			if tb.Failed() {
				tb.Logf("end of the log of %s:\n%s", node.ID, node.ReadLogTail())
			}
		}
		if err := cluster.Stop(); err != nil {
			tb.Error(err)
		}
	})
}
