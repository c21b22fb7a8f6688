//go:build longtests

package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// TestLongRecoveryFromWrongClocks follows "Wrong clocks" in docs/operations.md.
func TestLongRecoveryFromWrongClocks(t *testing.T) {
	t.Parallel()
	const offset = 2 * time.Hour
	cluster := clustertest.StartCluster(t, localcluster.Options{
		Executable: clustertest.BuildBinary(t, "failpoints"), CollectorCount: 1, WorkerCount: 2, NodeArguments: nodeArguments,
	})
	client := api.NewClient(cluster.Description.API)
	rules := "groups: [{name: sums, rules: [{record: amount, expr: '{} | sum_over_time(span.amount)'}]}]"
	_, err := client.ApplyRules(t.Context(), api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: rules}}})
	requireNoError(t, err)
	before := sentSpan{TraceNumber: 1, Kind: kindFolded, EndTime: time.Now().Unix()}
	exportSpans(t, cluster, []sentSpan{before})
	time.Sleep(windowSeconds * time.Second)

	stepTime := time.Now()
	clustertest.SetClockOffset(t, cluster, offset)
	root := sentSpan{TraceNumber: 2, Kind: kindError, EndTime: stepTime.Add(offset).Unix()}
	child := root
	child.IsChild = true
	exportSpans(t, cluster, []sentSpan{root, child})
	waitUntil(t, func() error {
		exportSpans(t, cluster, []sentSpan{{TraceNumber: 3, Kind: kindFolded, EndTime: time.Now().Add(offset).Unix()}})
		status, err := client.GetStatus(t.Context())
		if status.SealedBefore <= root.EndTime {
			return errors.Join(err, fmt.Errorf("sealed_before is %d, expected more than %d", status.SealedBefore, root.EndTime))
		}
		return nil
	})
	clustertest.SetClockOffset(t, cluster, 0)
	collector, err := exporter.Dial(cluster.FindNode("collector-0").OTLPHTTP)
	requireNoError(t, err)
	defer collector.Close()
	request, err := encodeRequest([]sentSpan{{TraceNumber: 5, Kind: kindFolded, EndTime: time.Now().Unix()}})
	requireNoError(t, err)
	waitUntil(t, func() error {
		if _, err := collector.Export(t.Context(), request, exporter.Options{}); err == nil {
			t.Fatal("a span of a closed window was admitted")
		}
		status, err := client.GetStatus(t.Context())
		if !strings.Contains(fmt.Sprint(status.Problems), "wrong clocks have closed") {
			return errors.Join(err, fmt.Errorf("the problems are %q, expected closed windows", status.Problems))
		}
		return nil
	})

	directory := t.TempDir()
	decodeLines[any](t, "backup", directory, "--api", cluster.Description.API)
	requireNoError(t, cluster.Stop())
	cluster, client = startCluster(t, "")
	decodeLines[any](t, "restore", directory, "--discard-from", stepTime.Format(time.RFC3339), "--api", cluster.Description.API)
	// The gap lasts for the clock skew from the start of the restore.
	after := sentSpan{TraceNumber: 4, Kind: kindFolded, EndTime: time.Now().Unix() + 60}
	exportSpans(t, cluster, []sentSpan{after})
	waitUntil(t, func() error { return checkResults(t.Context(), client, []sentSpan{before, after}) })
	if actual, err := describeTrace(t.Context(), client, root); !strings.HasSuffix(actual, "spans=[error failure]") {
		t.Errorf("the trace from the wrong time is %q with error %v, expected both spans", actual, err)
	}
}
