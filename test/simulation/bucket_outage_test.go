package simulation_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/server/promapi"
	"github.com/spanfold/spanfold/internal/server/tempoapi"
	"github.com/spanfold/spanfold/internal/state"
)

// searchFrom returns the response to a search of all traces since start, and how long it took.
func (cluster *cluster) searchFrom(start time.Time) (*httptest.ResponseRecorder, time.Duration) {
	path := fmt.Sprintf("%sapi/search?limit=100&start=%d&end=%d", tempoapi.PathPrefix, start.Unix(), cluster.Now().Unix())
	request := httptest.NewRequestWithContext(context.Background(), http.MethodGet, path, nil)
	recorder, startTime := httptest.NewRecorder(), cluster.Elapsed()
	tempoapi.NewHandler(cluster.getQueryService()).ServeHTTP(recorder, request)
	return recorder, cluster.Elapsed() - startTime
}

func TestBucketOutageFailsOnlySearchesOfUploadedBlocks(t *testing.T) {
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		oldTime := cluster.Now()
		for _, span := range buildErrorRoots(oldTime) {
			span.endTime = cluster.Now()
			sendSpans(span)
			cluster.sleep(3 * time.Second)
		}
		cluster.sleep(3 * time.Minute)
		cluster.bucket.outageCount++
		recentTime := cluster.Now()
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(time.Minute)
		for range 4 {
			cluster.startActivity(0, func() {
				response, elapsed := cluster.searchFrom(oldTime)
				namesBucket := strings.Contains(response.Body.String(), "from object storage")
				if response.Code != http.StatusServiceUnavailable || !namesBucket || elapsed > 17*time.Second {
					t.Errorf("the wide search got %d %q after %s, expected 503 from object storage within 17s",
						response.Code, response.Body, elapsed)
				}
			})
		}
		cluster.sleep(time.Second)
		response, elapsed := cluster.searchFrom(recentTime)
		if !strings.Contains(response.Body.String(), wholeTraceID.String()) || elapsed > time.Second {
			t.Errorf("the recent search got %q after %s, expected trace %s within 1s",
				response.Body, elapsed, wholeTraceID)
		}
		cluster.sleep(time.Minute)
	})
}

// A cluster cannot tell whether it is a copy whose original still lists the objects.
func TestWrongClocksDeleteNothingFromTheBucket(t *testing.T) {
	retention := state.Retention{TraceRetention: 10 * time.Minute, SpanRetention: time.Minute, ResultRetention: time.Hour}
	runWithRetention(t, retention, func(cluster *cluster, sendSpans func(...testSpan)) {
		expectBlock := func(expected bool) {
			isBlock := func(key string) bool { return strings.Contains(key, "/blocks.") && strings.Contains(key, "_") }
			actual := slices.ContainsFunc(slices.Collect(maps.Keys(cluster.bucket.values)), isBlock)
			if actual != expected {
				t.Errorf("at %s has_uploaded_block=%v, expected %v", cluster.Elapsed(), actual, expected)
			}
		}
		cluster.startBucket(10 * time.Second)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(3 * time.Minute)
		expectBlock(true)
		cluster.retention.TraceRetention = time.Minute
		cluster.restartAllNodes()
		cluster.setClockOffset(20 * time.Minute)
		for index := range 36 {
			cluster.sleep(10 * time.Second)
			sendSpans(testSpan{traceID: lateRootTraceID, index: index, endTime: cluster.Now().Add(20 * time.Minute)})
		}
		if lead := cluster.readSnapshot().Coordinator.FindRetentionTimes().Traces - cluster.Now().Unix(); lead < 600 {
			t.Errorf("the retention time is %d s ahead, expected it to follow the wrong clocks", lead)
		}
		expectBlock(true)
		cluster.sleep(3*time.Minute + retention.ComputeTraceDeletionDelay()) // The claim of the initial retention keeps the block.
		expectBlock(false)
	})
}

func TestRecentSearchFindsOverlappingTraceWithUploadedMatch(t *testing.T) {
	var violation error
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(3 * time.Minute)
		start := cluster.Now().Unix()
		sendSpans(testSpan{traceID: wholeTraceID, index: 1, endTime: cluster.Now()})
		cluster.sleep(time.Minute)
		var search struct{ Traces []struct{} }
		cluster.fetchTempoDocument(fmt.Sprintf("api/search?q={status=error}&start=%d&end=%d", start, start+60), &search)
		if len(search.Traces) != 1 {
			violation = fmt.Errorf("the search returned %d traces, expected 1", len(search.Traces))
		}
	})
	if violation != nil {
		t.Error(violation)
	}
}

func TestRateOfRecentWindowsWorksDuringBucketOutage(t *testing.T) {
	var violation error
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, _ func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		const content = `groups: [{name: base, rules: [{record: spans, expr: '{} | count_over_time()'}]}]`
		service, ctx := cluster.getQueryService(), context.Background()
		_, err := service.ApplyRules(ctx, api.ApplyRequest{Files: []api.RuleFile{{Content: content}}})
		var limits promapi.Limits
		cluster.failures = append(cluster.failures, err, kong.ApplyDefaults(&limits))
		cluster.sleep(time.Minute)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(3 * time.Minute)
		cluster.bucket.outageCount++
		path, recorder := promapi.PathPrefix+"api/v1/query?query=rate(spans_total[20s])", httptest.NewRecorder()
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)
		promapi.NewHandler(service, limits).ServeHTTP(recorder, request)
		// The series exists only because of a span in an uploaded window.
		if recorder.Code != http.StatusOK || !strings.Contains(recorder.Body.String(), `,"0"]`) {
			violation = fmt.Errorf("the query got %d %q, expected 200 with the value 0", recorder.Code, recorder.Body)
		}
	})
	if violation != nil {
		t.Error(violation)
	}
}
