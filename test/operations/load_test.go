//go:build longtests

package operations_test

import (
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const tracesPerRequest, spansPerTrace = 50, 2

// sentRequest is an acknowledged request. All its spans end at endTime, and only its first trace has an error.
// The spans of all requests have the durations 1 ns, 2 ns and so on.
type sentRequest struct {
	endTime      time.Time
	errorTraceID pcommon.TraceID
}

func buildLoadRequest(requestIndex int) (ptrace.Traces, sentRequest) {
	traces, endTime := ptrace.NewTraces(), time.Now()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for range tracesPerRequest {
		var traceID pcommon.TraceID
		_, _ = rand.Read(traceID[:]) // It never fails.
		for index := range byte(spansPerTrace) {
			span := spans.AppendEmpty()
			number := requestIndex*tracesPerRequest*spansPerTrace + spans.Len()
			span.SetTraceID(traceID)
			span.SetSpanID(pcommon.SpanID{index + 1})
			span.SetParentSpanID(pcommon.SpanID{index})
			span.SetStartTimestamp(pcommon.NewTimestampFromTime(endTime.Add(-time.Duration(number))))
			span.SetEndTimestamp(pcommon.NewTimestampFromTime(endTime))
			span.Attributes().PutInt("number", int64(number))
		}
	}
	spans.At(0).Status().SetCode(ptrace.StatusCodeError)
	return traces, sentRequest{endTime: endTime, errorTraceID: spans.At(0).TraceID()}
}

// startLoad sends up to 2,000 spans/s. stop returns once the last request is acknowledged.
func (cluster *smallDiskCluster) startLoad() (stop func() []sentRequest) {
	testContext := cluster.t.Context()
	ctx, cancel := context.WithCancel(testContext)
	var requests []sentRequest
	var sender sync.WaitGroup
	sender.Go(func() {
		for ctx.Err() == nil {
			traces, request := buildLoadRequest(len(requests))
			encoded := otlptest.EncodeTraces(cluster.t, traces)
			for isAcknowledged := false; !isAcknowledged && testContext.Err() == nil; time.Sleep(50 * time.Millisecond) {
				_, err := cluster.exporter.Export(testContext, encoded, exporter.Options{})
				isAcknowledged = err == nil
			}
			requests = append(requests, request)
		}
	})
	cluster.t.Cleanup(sender.Wait)
	return func() []sentRequest {
		cancel()
		sender.Wait()
		return requests
	}
}

func (cluster *smallDiskCluster) runAPICommand(arguments ...string) (string, error) {
	return cluster.runCommand(strings.Join(arguments, " ") + " --api=" + cluster.Description.API)
}

func (cluster *smallDiskCluster) retryCommand(arguments ...string) {
	metadataWaiter.WaitUntil(cluster.t, func() error {
		_, err := cluster.runAPICommand(arguments...)
		return err
	})
}

func (cluster *smallDiskCluster) waitUntilSealed(end time.Time) {
	metadataWaiter.WaitUntil(cluster.t, func() error {
		return cluster.checkStatus(func(status api.Status) bool { return status.SealedBefore > end.Unix() })
	})
}
