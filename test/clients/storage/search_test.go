package storage_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/s3"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// bucketProxy counts the attempts to read a trace block from SeaweedFS.
type bucketProxy struct {
	config    s3.Config
	readCount atomic.Int64
	isDown    atomic.Bool
}

// startBucketProxy answers those attempts with blocks instead, unless that is nil.
func startBucketProxy(t testing.TB, blocks http.Handler) *bucketProxy {
	proxy := &bucketProxy{}
	_, proxy.config = clustertest.StartSeaweedFS(t)
	target, err := url.Parse(proxy.config.URL)
	otlptest.CheckNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/blocks.") {
			if proxy.readCount.Add(1); blocks != nil {
				blocks.ServeHTTP(writer, request)
				return
			}
		}
		if proxy.isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	proxy.config.URL = server.URL + target.Path
	return proxy
}

// sendSingleSpanTraces sends traceCount error traces of about 1 KiB that last from startTime to endTime.
func (environment environment) sendSingleSpanTraces(t *testing.T, traceCount int, startTime, endTime int64) {
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for range traceCount {
		span, payload := spans.AppendEmpty(), make([]byte, 1024)
		_, _ = rand.Read(payload) // It never fails.
		span.SetTraceID(pcommon.TraceID(payload))
		span.SetSpanID(pcommon.SpanID{1})
		span.Attributes().PutEmptyBytes("payload").FromRaw(payload)
		span.SetStartTimestamp(pcommon.Timestamp(startTime * 1e9))
		span.SetEndTimestamp(pcommon.Timestamp(endTime * 1e9))
		span.Status().SetCode(ptrace.StatusCodeError)
	}
	environment.sendTraces(t, traces)
}

func (environment environment) checkTraceCount(start, end int64, limit, expected int) (warning string, err error) {
	const format = "%s/tempo/api/search?limit=%d&start=%d&end=%d"
	response, err := http.Get(fmt.Sprintf(format, environment.Description.API, limit, start, end))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if actual := strings.Count(string(body), `"traceID"`); actual != expected {
		return "", fmt.Errorf("the search has %d traces, expected %d: %s: %.300s", actual, expected, response.Status, body)
	}
	return response.Header.Get("Warning"), err
}

func TestSearchLimitsBucketReads(t *testing.T) {
	t.Parallel()
	const oldTraceCount, maxReadCount = 600, 30
	proxy := startBucketProxy(t, nil)
	environment := startCluster(t, listBucketArguments(proxy.config, "--s3-upload-age=2s")...)
	store, oldTime := environment.openMetadata(t), time.Now().Unix()+2
	environment.sendSingleSpanTraces(t, oldTraceCount, oldTime-3600, oldTime)
	waitUntil(t, func() error {
		blocks, err := state.ReadRecords[state.Object](store, state.CollectionBlocks.Range())
		if !slices.ContainsFunc(blocks, (*state.Object).IsUploaded) {
			return errors.Join(err, errors.New("no block is uploaded"))
		}
		return nil
	})
	checkSearch := func(name string, start, end int64, limit, traceCount int, maxReadCount int64) (warning string) {
		waitUntil(t, func() (err error) {
			proxy.readCount.Store(0)
			warning, err = environment.checkTraceCount(start, end, limit, traceCount)
			if actual := proxy.readCount.Load(); actual > maxReadCount {
				t.Errorf("%s: %d reads of the bucket, expected at most %d", name, actual, maxReadCount)
				return nil
			}
			return err
		})
		t.Logf("%s: %d reads of the bucket", name, proxy.readCount.Load())
		return warning
	}
	checkSearch("traces that end in the range", oldTime, oldTime+1, 1000, oldTraceCount, maxReadCount)
	checkSearch("traces that end after the range", oldTime-1800, oldTime-1700, 1000, oldTraceCount, maxReadCount)

	proxy.isDown.Store(true)
	newTime := time.Now().Unix() + 5
	environment.sendSingleSpanTraces(t, 1, newTime, newTime)
	actual := checkSearch("one local trace", newTime, newTime+1, 1000, 1, 0)
	if !strings.Contains(actual, "long trace may be missing") {
		t.Errorf("the warning is %q, expected one about the omitted block", actual)
	}
	checkSearch("a limit that local blocks fill", oldTime, newTime+1, 1, 1, 0)
}
