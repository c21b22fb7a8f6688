package limits

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const fullWindowCount, groupsPerWindow = 20, 10_000

// costlyQuery would take minutes of CPU time.
var costlyQuery = url.QueryEscape("sum_over_time(quantile_over_time(0.5, sin(vector(time()))[18h:1s])[18h:1s])")

// sendRequest returns an error with the response's body unless its status is 200.
func sendRequest(ctx context.Context, method, address, contentType, body string) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
	if err != nil {
		return err
	}
	// With Expect, a refusal of the declared length does not race with the upload.
	request.Header = http.Header{"Content-Type": {contentType}, "Expect": {"100-continue"}}
	return completeRequest(&http.Transport{ExpectContinueTimeout: progressTimeout, DisableKeepAlives: true}, request)
}

func completeRequest(transport *http.Transport, request *http.Request) error {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %s", response.StatusCode, content)
	}
	if code := cmp.Or(response.Header.Get("Grpc-Status"), response.Trailer.Get("Grpc-Status"), "0"); code != "0" {
		return fmt.Errorf("gRPC status %s", code)
	}
	return err
}

// openResponse returns the unread body of a successful response. It is closed when the test ends.
func openResponse(t *testing.T, address, acceptedType string) io.ReadCloser {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
	otlptest.CheckNoError(t, err)
	request.Header.Set("Accept", acceptedType)
	// A new connection has small socket buffers.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	otlptest.CheckNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		content, _ := io.ReadAll(response.Body)
		t.Fatalf("%.200s: status is %d, expected 200: %s", address, response.StatusCode, content)
	}
	return response.Body
}

func (test *environment) getPath(ctx context.Context, format string, arguments ...any) error {
	return sendRequest(ctx, http.MethodGet, test.cluster.Description.API+fmt.Sprintf(format, arguments...), "", "")
}

// sendGroups fills fullWindowCount windows with groupsPerWindow groups each, and the next window with
// one. No group occurs in two windows. It returns the start of the first window.
func (test *environment) sendGroups(t *testing.T) int64 {
	serverKind := protowire.AppendVarint(protowire.AppendTag(nil, fieldKind, protowire.VarintType), 2)
	firstWindow := time.Now().Unix()
	for windowIndex := range int64(fullWindowCount + 1) {
		spans := make([][]byte, groupsPerWindow)
		if windowIndex == fullWindowCount {
			spans = spans[:1]
		}
		for index := range spans {
			spans[index] = encodeSpan(time.Unix(firstWindow+windowIndex, 0), serverKind, encodeField(fieldName, fmt.Append(nil, windowIndex, index)))
		}
		otlptest.CheckNoError(t, exportWithRetries(t, test.grpc, encodeRequest(spans...), exporter.Options{}))
	}
	return firstWindow
}

func (test *environment) checkQueryParameters(t *testing.T) {
	for _, parameter := range []struct {
		path, expectedMessage string
		limit                 int
	}{
		{"/spanfold/v1/results?rule=by_name&end=1&top=%d", "1 to 10000", 10_000},
		{"/prometheus/api/v1/query_range?query=1&start=0&step=1&end=%d", "at most 11000 steps", 11_000},
		{"/tempo/api/search?limit=%d", "0 to 1000", 1000},
		{"/tempo/api/search?spss=%d", "0 to 100", 100},
		{"/tempo/api/search/tags?limit=%d", "0 to 50000", 50_000},
	} {
		checkBoundary(t, parameter.limit, parameter.expectedMessage, func(value int) error { return test.getPath(t.Context(), parameter.path, value) })
	}
	checkBoundary(t, 256<<10, "limit of 262144", func(byteCount int) error {
		return test.getPath(t.Context(), "/prometheus/api/v1/query?query=1%s", strings.Repeat("+", byteCount-len("query=1")))
	})
	checkBoundary(t, 64<<10, "the limit is 65536", func(byteCount int) error {
		return test.getPath(t.Context(), "/tempo/api/search?q=%s", url.QueryEscape("{"+strings.Repeat(" ", byteCount-2)+"}"))
	})
}

// checkSealingDuringCostlyQuery keeps one PromQL query running, which would take minutes of CPU time,
// and expects acknowledgments and the sealing of every window up to lastWindow in the meantime.
func (test *environment) checkSealingDuringCostlyQuery(t *testing.T, lastWindow int64) {
	getStatus := func() api.Status {
		status, err := test.native.GetStatus(t.Context())
		if err != nil {
			t.Log(err)
		}
		return status
	}
	// sendUntilSealed logs the longest acknowledgment, and the longest time from a window's closing to its sealing.
	sendUntilSealed := func(condition string, window int64) {
		var maxAcknowledgmentTime time.Duration
		var maxSealingDelaySeconds int64
		waitUntil(t, "the windows had sealed "+condition, func() bool {
			start := time.Now()
			otlptest.CheckNoError(t, exportWithRetries(t, test.grpc, encodeRequest(encodeSpan(start)), exporter.Options{}))
			maxAcknowledgmentTime = max(maxAcknowledgmentTime, time.Since(start))
			status := getStatus()
			maxSealingDelaySeconds = max(maxSealingDelaySeconds, status.ClosedBefore-status.SealedBefore)
			return status.SealedBefore > window
		})
		t.Logf("%s: max_acknowledgment_time=%s max_sealing_delay_seconds=%d", condition, maxAcknowledgmentTime, maxSealingDelaySeconds)
	}
	const windowCountDuringQuery = 5
	sendUntilSealed("without a query", lastWindow-windowCountDuringQuery)

	checkRefusal(t, test.getPath(t.Context(), "/prometheus/api/v1/query?timeout=1s&query=%s", costlyQuery), "--promql-timeout")
	ctx, cancel := context.WithCancel(t.Context())
	var query sync.WaitGroup
	defer query.Wait()
	defer cancel()
	query.Go(func() {
		for ctx.Err() == nil {
			if err := test.getPath(ctx, "/prometheus/api/v1/query?query=%s", costlyQuery); ctx.Err() == nil {
				checkRefusal(t, err, "--promql-timeout")
				time.Sleep(pollInterval)
			}
		}
	})
	sendUntilSealed("during a costly query", max(lastWindow, getStatus().SealedBefore+windowCountDuringQuery))
}

func (test *environment) checkQueryCost(t *testing.T, firstWindow int64) {
	countWindows := func(groupCount int) int64 { return int64((groupCount + groupsPerWindow - 1) / groupsPerWindow) }
	checkBoundary(t, 200_000, "more than 200000 rows", func(expected int) error {
		actual, query := 0, api.ResultQuery{Rule: "by_name", Top: groupsPerWindow, End: new(firstWindow + countWindows(expected))}
		err := test.native.StreamResults(t.Context(), query, func(api.Result) error { actual++; return nil })
		if err == nil && actual != expected {
			t.Errorf("row count is %d, expected %d", actual, expected)
		}
		return err
	})
	checkBoundary(t, 100_000, "--promql-max-series", func(seriesCount int) error {
		windowCount := countWindows(seriesCount)
		return test.getPath(t.Context(), "/prometheus/api/v1/query?query=count(count_over_time(by_name[%ds]))&time=%d", windowCount, firstWindow+fullWindowCount/2+windowCount)
	})
	test.checkSampleCount(t, maxSampleCount)
}

func (test *environment) checkSampleCount(t *testing.T, limit int) {
	const subquery = "/prometheus/api/v1/query?query=count_over_time((%s)[%ds:1s])"
	otlptest.CheckNoError(t, test.getPath(t.Context(), subquery, "vector(1)", limit/5-5))
	checkRefusal(t, test.getPath(t.Context(), subquery, "vector(1)", limit/5+5), "steps of the subqueries")
	// Each step holds ten samples: the nine operands, and a scalar or the innermost result.
	nested := "vector(time())" + strings.Repeat("^vector(time())", 8)
	otlptest.CheckNoError(t, test.getPath(t.Context(), subquery, nested, limit/10-5))
	checkRefusal(t, test.getPath(t.Context(), subquery, nested, limit/10+5), "too many samples")
}

// checkQueryConcurrency occupies every slot of the results API with a client that does not read.
func (test *environment) checkQueryConcurrency(t *testing.T) {
	const smallQuery = "/spanfold/v1/results?end=1"
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 16 {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, test.cluster.Description.API+"/spanfold/v1/results", nil)
		otlptest.CheckNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		otlptest.CheckNoError(t, err)
		defer response.Body.Close()
	}
	queuedContext, cancelQueued := context.WithTimeout(ctx, 2*time.Second)
	defer cancelQueued()
	if actual := test.getPath(queuedContext, smallQuery); !errors.Is(actual, context.DeadlineExceeded) {
		t.Errorf("query 17 returned %v, expected it to wait for a slot", actual)
	}
	otlptest.CheckNoError(t, test.getPath(ctx, "/spanfold/v1/status"))
	cancel()
	otlptest.CheckNoError(t, test.getPath(t.Context(), smallQuery))
}
