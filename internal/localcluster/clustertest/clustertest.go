// Package clustertest starts multi-process clusters for tests.
package clustertest

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/spanfold/spanfold/internal/localcluster"
)

// builds maps a list of build tags to the function that builds it once.
var builds sync.Map

// BuildBinary returns the path of the spanfold executable with the given build tags.
func BuildBinary(tb testing.TB, tags ...string) string {
	tb.Helper()
	tagList := strings.Join(tags, ",")
	stored, _ := builds.LoadOrStore(tagList, sync.OnceValues(func() (string, error) { return localcluster.BuildExecutable(context.Background(), tags...) }))
	build, _ := stored.(func() (string, error))
	executable, err := build()
	if err != nil {
		tb.Fatal(err)
	}
	return executable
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
	return cluster
}
