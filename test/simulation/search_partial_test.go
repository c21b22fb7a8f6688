package simulation_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/server/tempoapi"
)

var continuationPattern = regexp.MustCompile(`the search is partial: .* continue with end=(\d+): it has covered the spans that end from start=(\d+)`)

// checkSearchPage checks one search of the traces in endTimes, which holds Unix seconds by trace ID. It returns the end
// with which to continue, or 0 after a complete response.
func (cluster *cluster) checkSearchPage(t *testing.T, endTimes map[string]int64, start, end int64) (nextEnd int64) {
	path := fmt.Sprintf("%sapi/search?limit=1000&start=%d&end=%d", tempoapi.PathPrefix, start, end)
	response := httptest.NewRecorder()
	tempoapi.NewHandler(cluster.getQueryService()).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	var document struct {
		Traces  []struct{ TraceID, RootTraceName string }
		Metrics struct{ CompletedJobs, TotalJobs int }
	}
	if err := json.Unmarshal(response.Body.Bytes(), &document); err != nil {
		t.Errorf("GET %s returned status %d and %q, expected traces", path, response.Code, response.Body)
		return 0
	}
	mark := ""
	if groups := continuationPattern.FindStringSubmatch(response.Header().Get("Warning")); groups != nil {
		nextEnd, _ = strconv.ParseInt(groups[1], 10, 64)
		start, _ = strconv.ParseInt(groups[2], 10, 64)
		mark = fmt.Sprintf("<partial search: from %s>", time.Unix(start, 0).UTC().Format(time.RFC3339))
		if nextEnd != start-1 || nextEnd >= end {
			t.Errorf("GET %s continues with end=%d, expected %d and progress", path, nextEnd, start-1)
			return 0
		}
	}
	if metrics := document.Metrics; (metrics.CompletedJobs < metrics.TotalJobs) != (mark != "") {
		t.Errorf("GET %s has metrics %+v and the warning %q, expected both or neither to be partial", path, metrics, response.Header().Get("Warning"))
	}
	isReturned := map[string]bool{}
	for _, trace := range document.Traces {
		isReturned[trace.TraceID] = true
		if name := trace.RootTraceName; !strings.HasPrefix(name, mark) || strings.Contains(name, "<partial") != (mark != "") {
			t.Errorf("GET %s names trace %s %q, expected the mark %q", path, trace.TraceID, name, mark)
		}
	}
	for id, endTime := range endTimes {
		if start <= endTime && endTime <= end && !isReturned[id] {
			t.Errorf("GET %s omits trace %s, which ends at %d in the covered range from %d", path, id, endTime, start)
		}
	}
	return nextEnd
}

// The slow bucket makes either the scan or the summaries of its matches reach the request's timeout.
func TestPartialSearchesCoverRangeTogether(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		traceCount             int
		traceInterval, latency time.Duration
		// laterLatency applies from the timeout of the first request.
		laterLatency time.Duration
	}{
		"slow scan":      {60, 10 * time.Second, 2500 * time.Millisecond, 0},
		"slow summaries": {300, time.Second, time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, _ func(...testSpan)) {
				cluster.startBucket(10 * time.Second)
				start, endTimes := cluster.Now().Unix(), map[string]int64{}
				for index := range testCase.traceCount {
					id := pcommon.TraceID(fmt.Appendf(nil, "%016x", index))
					endTimes[id.String()] = cluster.Now().Unix()
					cluster.sendErrorRoot(id, 0)
					cluster.sleep(testCase.traceInterval)
				}
				cluster.sleep(2 * time.Minute)
				cluster.waitUntil(recoveryTimeout, cluster.checkUploaded)
				cluster.bucket.latency = testCase.latency
				cluster.startActivity(25*time.Second, func() { cluster.bucket.latency = testCase.laterLatency })
				pageCount := 0
				for end := cluster.Now().Unix(); end >= start; pageCount++ {
					end = cluster.checkSearchPage(t, endTimes, start, end)
				}
				if pageCount < 2 {
					t.Errorf("the search took %d pages, expected a partial one before the last", pageCount)
				}
			})
		})
	}
}
