package benchmark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// A measured delay exceeds the true one by at most its poll interval.
const (
	windowPollInterval = 500 * time.Millisecond
	// A probe's poll interval is its age divided by tracePollDivisor, within these bounds.
	minTracePollInterval, maxTracePollInterval = 250 * time.Millisecond, 2 * time.Second
	tracePollDivisor                           = 8
	// traceProbeTimeout runs from the due time of the trace's last request.
	traceProbeTimeout = 2 * time.Minute
	traceProbeCount   = 7
)

// observeWindows measures when each window with traffic settles and seals. It polls once more after ctx ends.
func (current *measurement) observeWindows(ctx context.Context) error {
	options, report := current.options, &current.report
	windowSeconds := int64(options.Window / time.Second)
	firstEnd := time.Unix((current.start.Unix()/windowSeconds+1)*windowSeconds, 0)
	// delays has one element per window. A delay runs from the window's end plus offset.
	appendDelays := func(delays []time.Duration, boundary int64, offset time.Duration) []time.Duration {
		for {
			end := firstEnd.Add(time.Duration(len(delays)) * options.Window)
			if end.Unix() > boundary || end.Sub(current.start) >= options.Workload.Duration+options.Window {
				return delays
			}
			delays = append(delays, time.Since(end)-offset)
		}
	}
	// The polls cost the cluster CPU time, so they run only while a window has ended and is not sealed.
	pollStatus := func() error {
		if len(appendDelays(slices.Clone(report.SealDelays), time.Now().Unix(), 0)) == len(report.SealDelays) {
			return nil
		}
		if status, err := current.fetchStatus(context.WithoutCancel(ctx)); err == nil { // A fault may make a poll fail.
			report.SettleDelays = appendDelays(report.SettleDelays, max(status.SettledBefore, status.SealedBefore), 0)
			report.SealDelays = appendDelays(report.SealDelays, status.SealedBefore, options.Lateness)
		}
		return nil
	}
	if err := repeatPeriodically(ctx, windowPollInterval, pollStatus); err != nil {
		return err
	}
	return pollStatus()
}

// errorTrace describes the spans of one error trace within one block.
type errorTrace struct {
	hexID       string
	spanCount   int
	lastDueTime time.Time
}

// drawErrorTrace returns a random error trace of a block, and false if the block has none.
func drawErrorTrace(fleet *workload.Fleet, blockIndex int, random *rand.Rand) (errorTrace, bool) {
	block := fleet.NewBlock()
	block.Plan(blockIndex)
	traces := map[uint64]errorTrace{}
	var errorKeys []uint64
	for _, request := range slices.DeleteFunc(block.Requests, func(request workload.Request) bool { return request.IsDuplicate }) {
		for _, span := range block.IterateSpans(request.ID.RequestIndex) {
			trace := traces[span.GetTraceKey()]
			if span.IsError() && trace.hexID == "" {
				trace.hexID, errorKeys = span.FormatTraceID(), append(errorKeys, span.GetTraceKey())
			}
			traces[span.GetTraceKey()] = errorTrace{trace.hexID, trace.spanCount + 1, request.DueTime}
		}
	}
	if len(errorKeys) == 0 {
		return errorTrace{}, false
	}
	return traces[errorKeys[random.IntN(len(errorKeys))]], true
}

// observeTraces measures when error traces, evenly spaced over the main traffic, become readable.
func (current *measurement) observeTraces(ctx context.Context) error {
	random := rand.New(rand.NewPCG(current.options.Workload.Seed, 0))
	delays := make(chan time.Duration, traceProbeCount)
	for index := range traceProbeCount {
		if trace, isFound := drawErrorTrace(current.fleet, index*current.fleet.CountBlocks()/traceProbeCount, random); isFound {
			current.report.TraceProbeCount++
			go func() { delays <- current.probeTrace(ctx, trace) }()
		}
	}
	for range current.report.TraceProbeCount {
		if delay := <-delays; delay > 0 {
			current.report.TraceDelays = append(current.report.TraceDelays, delay)
		}
	}
	return nil
}

// probeTrace returns the time from the last due time, which precedes the last ack, until a reply has all spans.
// It returns 0 if no reply has them before traceProbeTimeout or the end of ctx.
func (current *measurement) probeTrace(ctx context.Context, trace errorTrace) time.Duration {
	ctx, cancel := context.WithDeadline(ctx, trace.lastDueTime.Add(traceProbeTimeout))
	defer cancel()
	for next := trace.lastDueTime.Add(minTracePollInterval); load.SleepUntil(ctx, next) == nil; {
		reply, err := current.run.Client.GetTrace(ctx, trace.hexID)
		if err == nil && bytes.Count(reply.Trace, []byte(`"endTimeUnixNano"`)) >= trace.spanCount {
			return time.Since(trace.lastDueTime)
		}
		interval := time.Since(trace.lastDueTime) / tracePollDivisor
		next = time.Now().Add(min(max(interval, minTracePollInterval), maxTracePollInterval))
	}
	return 0
}

// QueryReport describes sequential queries of one type.
type QueryReport struct {
	Name       string
	QueryCount int
	Latency    load.Latency
}

// measureQueries times lookups of random error traces, and reads of the last hour of random rules.
func (current *measurement) measureQueries(ctx context.Context) error {
	const maxQueryCount, maxQueryPeriod = 300, 10 * time.Second
	config, client, fleet := current.options.Workload, current.run.Client, current.fleet
	config.HighCardinalityRule = false
	rules := slices.DeleteFunc(workload.GenerateRules(config), func(rule workload.Rule) bool { return rule.Keep })
	random := rand.New(rand.NewPCG(config.Seed, 1))
	since := current.options.makeLargeOptions(config.Seed).Since
	for _, queryType := range []struct {
		name      string
		drawQuery func() func() error // Returns nil if the draw found nothing to query.
	}{
		{"trace by ID", func() func() error {
			trace, isFound := drawErrorTrace(fleet, random.IntN(fleet.CountBlocks()), random)
			if !isFound || trace.lastDueTime.Unix() < since {
				return nil
			}
			return func() error { _, err := client.GetTrace(ctx, trace.hexID); return err }
		}},
		{"one rule", func() func() error {
			query := api.ResultQuery{Rule: rules[random.IntN(len(rules))].Name, Start: new(fleet.ComputeEnd().Add(-time.Hour).Unix())}
			return func() error { return client.StreamResults(ctx, query, func(api.Result) error { return nil }) }
		}},
	} {
		report := QueryReport{Name: queryType.name}
		var latencies load.LatencyHistogram
		deadline := time.Now().Add(maxQueryPeriod)
		for drawCount := 0; drawCount < maxQueryCount && time.Now().Before(deadline); drawCount++ {
			runQuery := queryType.drawQuery()
			if runQuery == nil {
				continue
			}
			start := time.Now()
			err := runQuery()
			if failure, isAPIError := errors.AsType[*api.Error](err); isAPIError && failure.StatusCode == http.StatusNotFound {
				continue // The trace's error spans were not acknowledged.
			} else if err != nil {
				return fmt.Errorf("query %s: %w", queryType.name, err)
			}
			latencies.AddLatency(time.Since(start))
			report.QueryCount++
		}
		report.Latency = latencies.SummarizeLatency()
		current.report.Queries = append(current.report.Queries, report)
	}
	return nil
}
