//go:build longtests

package operations_test

import (
	"bytes"
	"errors"
	"fmt"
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
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// sendSpan retries one span until the collector acknowledges it.
func (cluster *interruptedCluster) sendSpan(
	collectorID string, traceID pcommon.TraceID, index byte, statusCode ptrace.StatusCode,
) {
	traces := ptrace.NewTraces()
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(traceID)
	span.SetSpanID(pcommon.SpanID{index + 1})
	span.SetParentSpanID(pcommon.SpanID{index})
	span.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now()))
	span.SetEndTimestamp(span.StartTimestamp())
	span.Status().SetCode(statusCode)
	url := cluster.FindNode(collectorID).OTLPHTTP + otlp.HTTPTracesPath
	request := otlptest.EncodeTraces(cluster.t, traces)
	cluster.waitUntil(func() error {
		response, err := http.Post(url, otlp.ContentTypeProtobuf, bytes.NewReader(request))
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("the status is %d, expected 200", response.StatusCode)
		}
		return errors.Join(err, response.Body.Close())
	})
}

// waitUntilSettled returns the window that holds the current time, once it has settled.
func (cluster *interruptedCluster) waitUntilSettled() (window api.Window) {
	start := time.Now().Unix() / 5 * 5
	cluster.waitUntil(func() error {
		windows, err := cluster.client.ListWindows(cluster.t.Context(), &start, new(start+1))
		if len(windows) == 0 || !windows[0].Settled {
			return errors.Join(err, fmt.Errorf("the windows are %+v, expected a settled one", windows))
		}
		window = windows[0]
		return nil
	})
	cluster.t.Logf("window %d has settled %s after its end", start, time.Since(time.Unix(start+5, 0)))
	return window
}

func (cluster *interruptedCluster) waitForTrace(id pcommon.TraceID, expectedStatus string, expectedSpanCount int) {
	cluster.waitUntil(func() error {
		trace, err := cluster.client.GetTrace(cluster.t.Context(), id.String())
		spanCount := bytes.Count(trace.Trace, []byte(`"spanId"`)) - trace.PendingSpanCount
		if err == nil && (trace.Status != expectedStatus || spanCount != expectedSpanCount) {
			err = fmt.Errorf("trace %s is %s with %d spans, expected %s with %d",
				id, trace.Status, spanCount, expectedStatus, expectedSpanCount)
		}
		return err
	})
}

func TestLongMissingPairDoesNotStopSettling(t *testing.T) {
	cluster, pair := startInterruptedCluster(t, 3), []string{"collector-1", "collector-2"}
	hiddenID, newID := pcommon.TraceID{0xe1}, pcommon.TraceID{0xe2}
	cluster.waitUntilSettled()
	cluster.sendSpan("collector-0", hiddenID, 0, ptrace.StatusCodeOk)
	cluster.sendSpan(pair[0], hiddenID, 1, ptrace.StatusCodeError)
	for _, id := range pair {
		clustertest.RequireNoError(t, cluster.SignalNode(id, syscall.SIGSTOP))
	}
	for _, id := range pair {
		clustertest.RequireNoError(t, cluster.StopNode(id, syscall.SIGKILL))
	}
	cluster.sendSpan("collector-0", newID, 0, ptrace.StatusCodeError)
	window := cluster.waitUntilSettled()
	if window.State != api.StatePartial || !slices.Equal(window.MissingCollectors, pair) {
		t.Errorf("the window is %+v, expected a partial one without %v", window, pair)
	}
	cluster.waitUntil(func() error {
		status, err := cluster.client.GetStatus(t.Context())
		if !matchProblem("storing waits for it")(status) || status.SealedBefore > window.WindowStart {
			return errors.Join(err, fmt.Errorf("status is %+v, expected no release and no seal", status))
		}
		t.Log(strings.Join(status.Problems, "\n"))
		return nil
	})
	cluster.waitUntilSettled()
	cluster.waitForTrace(newID, api.TracePending, 0)
	for _, id := range pair {
		clustertest.RequireNoError(t, cluster.RestartNode(id))
	}
	cluster.checkSealedResults(3)
	cluster.waitForTrace(hiddenID, api.TraceComplete, 2)
	cluster.waitForTrace(newID, api.TraceComplete, 1)
}

func TestLongSlowCollectorIsTakenOver(t *testing.T) {
	cluster := startInterruptedCluster(t, 2, "--enable-failpoints")
	directory := cluster.FindNode("collector-1").DataDirectory + failpoint.DirectorySuffix
	clustertest.RequireNoError(t, os.MkdirAll(directory, 0o700))
	path := filepath.Join(directory, string(failpoint.BeforeCommit("reduce")))
	clustertest.RequireNoError(t, os.WriteFile(path, []byte(failpoint.StallAction), 0o600))
	const roundCount = 2
	for round := range byte(roundCount) {
		cluster.sendSpan("collector-1", pcommon.TraceID{1, round}, 0, ptrace.StatusCodeOk)
		cluster.sendSpan("collector-0", pcommon.TraceID{1, round}, 1, ptrace.StatusCodeError)
		cluster.waitUntilSettled()
	}
	cluster.checkSealedResults(2 * roundCount)
	cluster.waitForTrace(pcommon.TraceID{1}, api.TraceComplete, 2)
}
