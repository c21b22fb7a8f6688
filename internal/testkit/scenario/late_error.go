package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	promisedHold = 30 * time.Second
	// The traces of each delay start 1 s apart, so that they cover every phase of the flush interval.
	tracesPerDelay = windowSeconds
)

var errorDelays = []time.Duration{20 * time.Second, 29 * time.Second, 45 * time.Second}

// lateErrorTrace is a trace whose last span is an error, sent errorDelay after the others.
type lateErrorTrace struct {
	spans      []span
	errorDelay time.Duration
	// acknowledgedAfter is the time from sending the first span to the acknowledgment of the error.
	acknowledgedAfter time.Duration
}

// sendLateErrorTraces returns tracesPerDelay consecutive traces for each of errorDelays.
func (run *environment) sendLateErrorTraces(ctx context.Context) ([]lateErrorTrace, error) {
	traces := make([]lateErrorTrace, len(errorDelays)*tracesPerDelay)
	run.progress.Printf("%d traces land on all %d collectors; their error spans follow after %v", len(traces), len(run.traffic.collectors), errorDelays)
	group, ctx := errgroup.WithContext(ctx)
	for index := range traces {
		traces[index].errorDelay = errorDelays[index/tracesPerDelay]
		start := time.Now().Add(time.Duration(index%tracesPerDelay) * time.Second)
		group.Go(func() error { return traces[index].sendSpans(ctx, run.traffic, start, index) })
	}
	return traces, group.Wait()
}

func (trace *lateErrorTrace) sendSpans(ctx context.Context, traffic *traffic, start time.Time, errorCollectorIndex int) error {
	if err := load.SleepUntil(ctx, start); err != nil {
		return err
	}
	// Each collector gets one span that matches the overflowing rule, and one that only the error can keep.
	healthyCount := 2 * len(traffic.collectors)
	trace.spans = traffic.generateTrace(healthyCount + 1)
	for index := 0; index < healthyCount; index += 2 {
		trace.spans[index].customerID = ""
	}
	if err := traffic.distributeSpans(ctx, trace.spans[:healthyCount]); err != nil {
		return err
	}
	if err := load.SleepUntil(ctx, start.Add(trace.errorDelay)); err != nil {
		return err
	}
	trace.spans[healthyCount].isError, trace.spans[healthyCount].end = true, time.Now()
	err := traffic.deliverBatches(ctx, trace.spans[healthyCount:], 1, errorCollectorIndex, 0)
	trace.acknowledgedAfter = time.Since(start)
	return err
}

func (run *environment) checkLateErrorTraces(ctx context.Context, traces []lateErrorTrace) error {
	for sameDelay := range slices.Chunk(traces, tracesPerDelay) {
		statusCounts := map[string]int{}
		for _, trace := range sameDelay {
			status, err := trace.checkStoredTrace(ctx, run.client)
			if err != nil {
				return fmt.Errorf("trace %s, whose error was acknowledged after %v: %w", trace.spans[0].traceID, trace.acknowledgedAfter, err)
			}
			statusCounts[status]++
		}
		run.reportProof("with the error span %v late, %d traces are whole and %d are marked incomplete",
			sameDelay[0].errorDelay, statusCounts[api.TraceComplete], statusCounts[api.TraceIncomplete])
	}
	return nil
}

// checkStoredTrace requires a whole trace or, beyond the hold, one that accounts for its folded spans. It returns the status.
func (trace *lateErrorTrace) checkStoredTrace(ctx context.Context, client *api.Client) (string, error) {
	actual, err := client.GetTrace(ctx, trace.spans[0].traceID.String())
	if err != nil {
		return "", err
	}
	stored, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(actual.Trace)
	if err != nil {
		return "", err
	}
	missingCount := len(trace.spans) - stored.SpanCount()
	isWhole := actual.Status == api.TraceComplete && missingCount == 0
	isMarked := actual.Status == api.TraceIncomplete && slices.Contains(actual.Reasons, api.ReasonLateError) && int(actual.FoldedSpanCount) == missingCount
	if isWhole || (isMarked && trace.errorDelay > promisedHold) {
		return actual.Status, nil
	}
	return "", fmt.Errorf("status=%s reasons=%v folded_span_count=%d with %d spans missing; expected a whole trace, or beyond %v the reason %s and an equal count",
		actual.Status, actual.Reasons, actual.FoldedSpanCount, missingCount, promisedHold, api.ReasonLateError)
}
