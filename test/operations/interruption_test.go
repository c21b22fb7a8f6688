//go:build longtests

package operations_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

var interruptedExecutable = flag.String("interrupted-executable", "", "Release to run the interruption tests with.")

// interruptedCluster has a lateness of 20 s, and one client, which sends to collector-0.
type interruptedCluster struct {
	*localcluster.Cluster
	t      *testing.T
	client *api.Client
}

func startInterruptedCluster(t *testing.T, collectorCount int, arguments ...string) *interruptedCluster {
	t.Parallel()
	const rules = `groups: [{name: test, rules: [{record: spans, expr: '{} | count_over_time()'}]}]`
	rulesPath := filepath.Join(t.TempDir(), "rules.yaml")
	clustertest.RequireNoError(t, os.WriteFile(rulesPath, []byte(rules), 0o600))
	cluster := clustertest.StartCluster(t, localcluster.Options{
		Executable: *interruptedExecutable, CollectorCount: collectorCount, RulesPath: rulesPath,
		NodeArguments: append(arguments, "--window=5s", "--lateness=20s", "--flush-interval=2s", "--partitions=1"),
	})
	return &interruptedCluster{Cluster: cluster, t: t, client: api.NewClient(cluster.Description.API)}
}

func (cluster *interruptedCluster) waitUntil(check func() error) {
	cluster.t.Helper()
	clustertest.Waiter{Timeout: 150 * time.Second}.WaitUntil(cluster.t, check)
}

// buildRequest returns spanCount spans that end in consecutive minutes from firstEndTime.
func (cluster *interruptedCluster) buildRequest(firstEndTime time.Time, spanCount int) []byte {
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index := range spanCount {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID([]byte(rand.Text())))
		span.SetSpanID(pcommon.SpanID{1})
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(firstEndTime.Add(time.Duration(index) * time.Minute)))
		span.SetEndTimestamp(span.StartTimestamp())
	}
	return otlptest.EncodeTraces(cluster.t, traces)
}

// sendRequest makes one attempt, and reports whether its response ends the connection.
func (cluster *interruptedCluster) sendRequest(request []byte, expectedStatus int) (bool, error) {
	url := cluster.FindNode("collector-0").OTLPHTTP + otlp.HTTPTracesPath
	response, err := http.Post(url, otlp.ContentTypeProtobuf, bytes.NewReader(request))
	if err != nil {
		return false, err
	}
	if response.StatusCode != expectedStatus {
		err = fmt.Errorf("the status is %d, expected %d", response.StatusCode, expectedStatus)
	}
	return response.Close, errors.Join(err, response.Body.Close())
}

func (cluster *interruptedCluster) requireStatus(request []byte, expected int) (endsConnection bool) {
	cluster.t.Helper()
	endsConnection, err := cluster.sendRequest(request, expected)
	clustertest.RequireNoError(cluster.t, err)
	return endsConnection
}

func (cluster *interruptedCluster) waitForEmptyRequestStatus(expected int) {
	cluster.waitUntil(func() error {
		_, err := cluster.sendRequest(nil, expected)
		return err
	})
}

// readResults returns the sum of all rows, and the causes of the response's warnings.
func (cluster *interruptedCluster) readResults() (spanCount int, causes []api.WarningCause, err error) {
	query := api.ResultQuery{VisitWarning: func(warning api.Warning) { causes = append(causes, warning.Cause) }}
	err = cluster.client.StreamResults(cluster.t.Context(), query, func(result api.Result) error {
		spanCount += int(result.Count)
		return nil
	})
	return spanCount, slices.Compact(causes), err
}

// checkSealedResults waits until the current window has sealed, and returns all windows.
func (cluster *interruptedCluster) checkSealedResults(
	expectedCount int, expectedCauses ...api.WarningCause,
) (windows []api.Window) {
	end := time.Now().Unix() + 1
	cluster.waitUntil(func() (err error) {
		windows, err = cluster.client.ListWindows(cluster.t.Context(), nil, &end)
		if err != nil || windows[len(windows)-1].State != api.StateSealed {
			return errors.Join(err, errors.New("the last window is not sealed"))
		}
		spanCount, causes, err := cluster.readResults()
		if err == nil && (spanCount != expectedCount || !slices.Equal(causes, expectedCauses)) {
			err = fmt.Errorf("%d spans with warnings %q, expected %d with %q",
				spanCount, causes, expectedCount, expectedCauses)
		}
		return err
	})
	return windows
}

func TestLongOverloadLosesNoSpanAndWarnsUntilMerged(t *testing.T) {
	cluster := startInterruptedCluster(t, 1, "--max-in-flight-bytes=65536")
	// An unfinished upload holds the whole budget.
	upload, err := net.Dial("tcp", strings.TrimPrefix(cluster.FindNode("collector-0").OTLPHTTP, "http://"))
	clustertest.RequireNoError(t, err)
	defer upload.Close()
	_, err = fmt.Fprintf(upload,
		"POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\nContent-Length: 65536\r\n\r\n",
		otlp.HTTPTracesPath, otlp.ContentTypeProtobuf)
	clustertest.RequireNoError(t, err)
	time.Sleep(2 * time.Second) // A concurrent request would make the collector refuse the upload instead.
	cluster.waitForEmptyRequestStatus(http.StatusServiceUnavailable)
	var requests [][]byte
	for start := time.Now(); time.Since(start) < 45*time.Second; time.Sleep(time.Second) {
		requests = append(requests, cluster.buildRequest(time.Now(), 1))
		cluster.requireStatus(requests[len(requests)-1], http.StatusServiceUnavailable)
	}
	clustertest.RequireNoError(t, upload.Close())
	cluster.waitForEmptyRequestStatus(http.StatusOK)
	for _, request := range requests {
		cluster.requireStatus(request, http.StatusOK)
	}
	cluster.waitUntil(func() error {
		spanCount, causes, err := cluster.readResults()
		if err != nil || spanCount == len(requests) {
			return err
		}
		if !slices.Contains(causes, api.WarningRefusal) {
			t.Fatalf("%d of %d spans are merged, and the warnings are %q", spanCount, len(requests), causes)
		}
		return errors.New("the retries are not merged")
	})
	cluster.checkSealedResults(len(requests))
}

func TestLongDowntimeIsStoredWhenWorkersStartFirst(t *testing.T) {
	const spanCount = 20
	cluster := startInterruptedCluster(t, 3)
	cluster.requireStatus(cluster.buildRequest(time.Now(), 1), http.StatusOK)
	time.Sleep(3 * time.Second)
	for _, node := range cluster.Description.Nodes {
		clustertest.RequireNoError(t, cluster.StopNode(node.ID, syscall.SIGKILL))
	}
	for _, stage := range []struct {
		delay  time.Duration
		prefix string
	}{{70 * time.Second, "worker-"}, {20 * time.Second, "collector-"}} {
		time.Sleep(stage.delay)
		for index := range 3 {
			clustertest.RequireNoError(t, cluster.RestartNode(fmt.Sprint(stage.prefix, index)))
		}
	}
	cluster.waitForEmptyRequestStatus(http.StatusOK)
	for range spanCount {
		cluster.requireStatus(cluster.buildRequest(time.Now(), 1), http.StatusOK)
		time.Sleep(time.Second / 2)
	}
	var foldedCount uint64
	for _, window := range cluster.checkSealedResults(1+spanCount, api.WarningOutage) {
		foldedCount += window.Audit.Folded
	}
	if foldedCount < spanCount/2 {
		t.Errorf("%d of %d healthy spans are folded, expected all but the sample", foldedCount, spanCount)
	}
}

func TestLongSpansOfNextYearCauseNoWarning(t *testing.T) {
	cluster := startInterruptedCluster(t, 1)
	cluster.requireStatus(cluster.buildRequest(time.Now().AddDate(1, 0, 0), 2100), http.StatusBadRequest)
	cluster.requireStatus(cluster.buildRequest(time.Now(), 1), http.StatusOK)
	cluster.checkSealedResults(1)
}

func TestLongDrainAcceptsTheRequestThatEndsAConnection(t *testing.T) {
	cluster := startInterruptedCluster(t, 1)
	_, err := cluster.client.DrainNode(t.Context(), "collector-0")
	clustertest.RequireNoError(t, err)
	spanCount := 0
	cluster.waitUntil(func() error {
		spanCount++
		if !cluster.requireStatus(cluster.buildRequest(time.Now(), 1), http.StatusOK) {
			return errors.New("the connection stays open")
		}
		return nil
	})
	cluster.waitForEmptyRequestStatus(http.StatusServiceUnavailable)
	cluster.checkSealedResults(spanCount)
}
