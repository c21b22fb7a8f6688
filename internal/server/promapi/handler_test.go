package promapi

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
)

func TestInvalidParametersAreNamed(t *testing.T) {
	handler := newTestHandler(makeResults(t, 1, selectAllWindows), defaultLimits)
	for pathAndQuery, expected := range map[string]string{
		"query":                                        `\"query\"`,
		"query?query=1&time=NaN":                       `\"time\": the value is \"NaN\"`,
		"query?query=1&timeout=-1":                     `\"timeout\"`,
		"query?query=1&limit=-1":                       `\"limit\"`,
		"query?query=%zz":                              `\"form\"`,
		"query?query=" + strings.Repeat("(", 1<<20):    "above the limit",
		"query_range?query=1&end=1&step=1":             `\"start\"`,
		"query_range?query=1&start=2&end=1&step=1":     `\"end\"`,
		"query_range?query=1&start=0&end=1&step=0":     `\"step\"`,
		"query_range?query=1&start=0&end=Inf&step=1":   "11000 steps",
		"query_range?query=a[1m]&start=0&end=1&step=1": "range vector",
		"query_exemplars?query=(":                      `\"query\"`,
		"format_query?query=(":                         `\"query\"`,
		"series":                                       `\"match[]\"`,
		"labels?match[]={":                             `\"match[]\"`,
	} {
		checkResponse(t, handler, pathAndQuery, http.StatusBadRequest, expected)
	}
}

func TestLimitsRefuseLargeRequests(t *testing.T) {
	source := makeResults(t, 10, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 3600))
	handler := newTestHandler(source, Limits{MaxSamples: 200, MaxSeries: 15, Timeout: time.Minute, MaxConcurrency: 1})
	checkResponse(t, handler, formatRangeQuery("sum(calls)", 60, 60), http.StatusOK, `"600"`)
	checkResponse(t, handler, formatRangeQuery("calls + calls", 60, 60), http.StatusUnprocessableEntity, "more than 15 series")
	checkResponse(t, handler, formatRangeQuery("max(calls)", 0, 3600), http.StatusUnprocessableEntity, "more than 200 samples")
	checkResponse(t, handler, formatRangeQuery("sum by (name) (calls)", 0, 3600), http.StatusUnprocessableEntity, "more than 200 samples")
	checkResponse(t, handler, formatRangeQuery("sum(calls_total)", 0, 3600), http.StatusUnprocessableEntity, "more than 200 samples")
	checkResponse(t, handler, "label/name/values?limit=2", http.StatusOK, `["0","1"],"warnings":["results truncated`)
}

func TestReadFailureIsRetryable(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 60, 0, 3600))
	source.scanRows = func(context.Context, query.RowSelection, func(merge.ResultKey, []byte) error) error {
		return errors.New("no copy is readable")
	}
	checkResponse(t, newTestHandler(source, defaultLimits), formatRangeQuery("calls", 0, 60), http.StatusServiceUnavailable, `"unavailable"`)
}

func TestQueueIsBoundedInLengthAndTime(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 60, 0, 3600))
	source.scanRows = func(ctx context.Context, _ query.RowSelection, _ func(merge.ResultKey, []byte) error) error {
		<-ctx.Done()
		return ctx.Err()
	}
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(source, defaultLimits)
		for range defaultLimits.MaxConcurrency + maxQueuedRequestCount {
			go checkResponse(t, handler, formatRangeQuery("calls", 0, 60), http.StatusServiceUnavailable, `"timeout"`)
		}
		synctest.Wait()
		checkResponse(t, handler, "query?query=1", http.StatusServiceUnavailable, "256 are queued")
		time.Sleep(2 * defaultLimits.Timeout)
		checkResponse(t, handler, "query?query=1", http.StatusOK, `"scalar"`)
	})
}
