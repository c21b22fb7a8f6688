package simulation_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/server/tempoapi"
	"github.com/spanfold/spanfold/internal/state"
)

// queryTempoRange queries the range from start until now. It returns "" or the failure.
func (cluster *cluster) queryTempoRange(t *testing.T, path, query string, start time.Time, document any) string {
	target := fmt.Sprintf("/tempo/api/%s?limit=1000&start=%d&end=%d&q=%s", path, start.Unix(), cluster.Now().Unix(), url.QueryEscape(query))
	response := httptest.NewRecorder()
	tempoapi.NewHandler(cluster.getQueryService()).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil))
	if err := json.Unmarshal(response.Body.Bytes(), document); err != nil {
		return fmt.Sprintf("status %d: %s", response.Code, response.Body)
	}
	return ""
}

func (cluster *cluster) checkTraceCount(t *testing.T, query string, start time.Time, expected int) {
	var response api.SearchResponse
	if failure := cluster.queryTempoRange(t, "search", query, start, &response); failure != "" || len(response.Traces) != expected {
		t.Errorf("%s returns %d traces and the failure %q, expected %d", query, len(response.Traces), failure, expected)
	}
}

func (cluster *cluster) checkExactCount(t *testing.T, query string, start time.Time, expected int) {
	var response api.MetricsResponse
	failure := cluster.queryTempoRange(t, "metrics/query", query+" | count_over_time()", start, &response)
	if failure != "" || response.Accuracy != api.AccuracyExact || response.Series[0].Value != float64(expected) {
		t.Errorf("%s returns %+v and the failure %q, expected exactly %d", query, response, failure, expected)
	}
}

// Each trace has a failed child in a block from before a split, and its root in one from after it.
func TestQueriesRelateSpansAcrossBlocks(t *testing.T) {
	const traceCount = 24
	runWithSettings(t, 1, useTwoPartitions, func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		start, ids := cluster.Now().Add(-time.Second), listSpreadTraces(1, traceCount)
		for _, id := range ids {
			cluster.sendUntilFinal(testSpan{traceID: id, index: 1, endTime: cluster.Now(), isError: true})
		}
		cluster.sleep(time.Minute)
		cluster.splitPartitions(2)
		for index, id := range ids {
			cluster.sendUntilFinal(testSpan{traceID: id, endTime: cluster.Now(), customer: 1 + index%2})
		}
		cluster.sleep(time.Minute)
		checkQueries := func() {
			for _, query := range []string{`{ span.customer = 1 } > { status = error }`, `{ root.span.customer = 2 && status = error }`} {
				cluster.checkTraceCount(t, query, start, traceCount/2)
				cluster.checkExactCount(t, query, start, traceCount/2)
			}
			cluster.checkTraceCount(t, `{} !< { status = error } !> { span:parentID != nil } | { status = unset }`, start, 0)
			cluster.checkExactCount(t, `{ trace:errorCount > 0 }`, start, 2*traceCount)
		}
		checkQueries()
		failed := cluster.listMachines(state.RoleWorker)[0]
		failed.killNode()
		cluster.sleep(30 * time.Second)
		checkQueries()
		cluster.startNode(failed)
		cluster.startBucket(10 * time.Second)
		cluster.waitUntil(recoveryTimeout, cluster.checkUploaded)
		checkQueries()
	})
}

// The root of a job is stored long after its failed child.
func TestSearchRelatesSpansOfLongJob(t *testing.T) {
	const jobDuration = 40 * time.Minute
	runWithRetention(t, buildRetention(3*time.Hour, 3*time.Hour), func(cluster *cluster, send func(...testSpan)) {
		start, id := cluster.Now().Add(-time.Second), pcommon.TraceID{1}
		send(testSpan{traceID: id, index: 1, endTime: cluster.Now(), isError: true})
		cluster.sleep(jobDuration)
		send(testSpan{traceID: id, endTime: cluster.Now(), duration: jobDuration, customer: 1})
		cluster.sleep(time.Minute)
		for query, expected := range map[string]int{
			`{ trace:duration > 30m && status = error }`: 1, `{ span.customer = 1 } >> { status = error }`: 1,
			`{ span.customer = 2 } >> { status = error }`: 0, `{ status = error } | { trace:spanCount = 1 }`: 0,
		} {
			cluster.checkTraceCount(t, query, start, expected)
		}
	})
}

// The parent's filter is the more selective one. The uploaded blocks between it and the range exceed the budget of the
// search for overlapping traces.
func TestSearchFindsMatchWhoseParentEndsOutsideRange(t *testing.T) {
	const blockCount = 40
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, send func(...testSpan)) {
		cluster.startBucket(time.Second)
		id := pcommon.TraceID{1}
		send(testSpan{traceID: id, endTime: cluster.Now(), customer: 1, isError: true})
		for index := range blockCount {
			cluster.sleep(10 * time.Second)
			cluster.sendErrorRoots(listSpreadTraces(byte(2+index), 6))
		}
		start := cluster.Now()
		send(testSpan{traceID: id, index: 1, endTime: start})
		cluster.sleep(2 * time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.checkUploaded)
		for _, query := range []string{`{ span.customer = 1 } > {}`, `{ root.span.customer = 1 }`, `{} && { span.customer = 1 }`} {
			cluster.checkTraceCount(t, query, start, 1)
		}
	})
}
