package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// Without --id, the default ID differs from the one that wrote the directory, as it does under a new host name.
func TestRenamedHostsKeepTheirData(t *testing.T) {
	t.Parallel()
	test := startEnvironment(t, makeSmallClusterOptions(t))
	nodes := test.cluster.Description.Nodes
	for index := range test.collectors {
		request := newBatch()
		request.addErrorSpan(makeTraceID("renamed", index), rootSpan, time.Now())
		test.sendBatch(t, index, request)
	}
	for _, node := range nodes {
		requireNoError(t, test.cluster.StopNode(node.ID, syscall.SIGKILL))
	}
	for index := range nodes {
		node := &nodes[index]
		node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return strings.HasPrefix(argument, "--id=") })
		if index%2 == 0 { // Release 0.1.0 wrote no such file.
			requireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "node-id-v1")))
		}
		if index > 0 { // The first node has neither that file nor an etcd member, so it would wait for the metadata.
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			output, _ := exec.CommandContext(ctx, node.Command[0], append(node.Command[1:], "--id=other")...).CombinedOutput()
			cancel()
			if !strings.Contains(string(output), "not to --id=other") {
				t.Fatalf("%s with another --id printed %q, expected a refusal", node.ID, output)
			}
		}
		requireNoError(t, test.cluster.RestartNode(node.ID))
	}
	var status api.Status
	waitUntil(t, "the cluster was redundant", func() bool {
		status, _ = test.client.GetStatus(t.Context()) // It fails until the metadata has recovered.
		return status.Redundant
	})
	checkEqual(t, "node count", len(status.Nodes), len(nodes))
	checkEqual(t, "whole error trace count", test.checkPromises(t).WholeErrorTraceCount, len(test.collectors))
}
