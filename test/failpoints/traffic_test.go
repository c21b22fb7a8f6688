//go:build longtests

package failpoints

import (
	"context"
	"fmt"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	observationInterval = 5 * time.Second
	// sendSpans sends one span of each of traceCount traces.
	traceCount = 100
	rootSpan   = 1
	childSpan  = 2
)

// startLoad sends light traffic, with re-batched retries at the other collector, and records the
// results that a client reads meanwhile. stopLoad adds the attempts to the history.
func (test *environment) startLoad() (stopLoad func()) {
	config := workload.NewDefaultConfig()
	config.Rate, config.BatchSpans, config.Duration, config.Services, config.Routes = 100, 20, time.Hour, 10, 4
	fleet, err := workload.NewFleet(config, time.Now())
	test.requireNoError(err)
	target := load.Target{ShardCount: 1}
	for _, node := range test.cluster.Description.Nodes {
		if node.OTLPGRPC != "" {
			target.Endpoints = append(target.Endpoints, "grpc://"+node.OTLPGRPC, node.OTLPHTTP)
		}
	}
	options := load.Options{Timeout: 10 * time.Second, MaxAttempts: 5, RetryDelay: 250 * time.Millisecond, MaxInFlight: 1000, Connections: 2}

	ctx, cancel := context.WithCancel(test.Context())
	var group errgroup.Group
	var attempts []load.Attempt
	group.Go(func() error {
		_, err := load.Send(ctx, fleet, target, options, func(attempt load.Attempt) { attempts = append(attempts, attempt) })
		return err
	})
	group.Go(func() error {
		for load.SleepUntil(ctx, time.Now().Add(observationInterval)) == nil {
			_ = test.history.Observe(ctx, test.client) // Queries may fail while nodes are down.
		}
		return nil
	})
	return func() {
		cancel()
		test.requireNoError(group.Wait())
		test.requireNoError(harness.RecordAttempts(test.Context(), test.history, fleet, attempts))
	}
}

// sendSpans sends the span spanNumber of the same traces in every call, and requires an acknowledgment.
func (test *environment) sendSpans(collectorID string, spanNumber byte, end time.Time, statusCode ptrace.StatusCode) {
	test.Helper()
	traces := ptrace.NewTraces()
	resourceSpans := traces.ResourceSpans().AppendEmpty()
	resourceSpans.Resource().Attributes().PutStr("service.name", "checkout")
	spans := resourceSpans.ScopeSpans().AppendEmpty().Spans()
	for index := range traceCount {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1, byte(index)})
		span.SetSpanID(pcommon.SpanID{spanNumber})
		if spanNumber != rootSpan {
			span.SetParentSpanID(pcommon.SpanID{rootSpan})
		}
		span.SetName(fmt.Sprint("operation-", index)) // Every merge partition gets some groups.
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-time.Second)))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
		span.Status().SetCode(statusCode)
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	test.requireNoError(err)
	client, err := exporter.Dial(test.cluster.FindNode(collectorID).OTLPHTTP)
	test.requireNoError(err)
	defer client.Close()
	test.waitUntil(func() error {
		attempt := verify.Attempt{Request: request, SentAt: time.Now()}
		outcome, err := client.Export(test.Context(), request, exporter.Options{})
		if outcome.RejectedSpanCount > 0 || (err != nil && !exporter.IsRetryable(err)) {
			test.Fatalf("%s rejected spans: outcome=%+v error=%v", collectorID, outcome, err)
		}
		if attempt.RepliedAt = time.Now(); err == nil {
			attempt.Outcome = verify.OutcomeAcknowledged
		}
		test.history.RecordAttempt(attempt)
		return err
	})
}
