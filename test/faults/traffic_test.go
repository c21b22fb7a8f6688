package faults

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	// segmentDuration is the interval at which clients get the current list of collectors.
	segmentDuration = 10 * time.Second
	// maxIngestDelay bounds the time to a request's acknowledgment, with retries. It is less than
	// minFaultDuration, so ingest cannot meet it by waiting for a fault to end.
	maxIngestDelay      = 12 * time.Second
	observationInterval = 5 * time.Second
	traceCountName      = "spans_by_trace"
)

var clientOptions = load.Options{Timeout: 3 * time.Second, MaxAttempts: math.MaxInt, RetryDelay: 100 * time.Millisecond, MaxInFlight: 100_000}

// traffic sends spans, reads results, and records both.
type traffic struct {
	cluster       *cluster
	fleet         *workload.Fleet
	history       *verify.History
	cancel        context.CancelFunc
	stopObserving func()
	tasks         sync.WaitGroup

	mutex            sync.Mutex
	attempts         []load.Attempt
	lateSpans        []spanKey
	acknowledgments  map[spanKey]acknowledgment // Only with -interfaces.
	observationCount int
}

func startTraffic(cluster *cluster, seed int) *traffic {
	config := workload.NewDefaultConfig()
	config.Seed, config.Rate, config.Duration, config.DuplicateShare = uint64(seed), *spanRate, segmentDuration, 0.02
	config.RuleCount, config.Teams, config.Services, config.MatchesPerSpan = 50, 20, 20, 4
	files := append(workload.FormatRuleFiles(config, workload.GenerateRules(config), window), api.RuleFile{
		// This rule shows which spans in doubt were counted, which keeps the checker's search short.
		Name: "traces.yaml", Content: "groups: [{name: traces, rules: [{record: " + traceCountName + ", expr: '{ } | count_over_time() by (trace:id)'}]}]",
	})
	if *hasTraceRules {
		files = append(files, api.RuleFile{Name: "trace_rules.yaml", Content: traceRules})
	}
	var options verify.Options
	if strings.Contains(*schedule, changeSettingsName) {
		options.ChangedSampleRates = changedSampleRatios
	}
	_, err := cluster.listNodes(roleQuery)[0].client.ApplyRules(cluster.ctx, api.ApplyRequest{Files: files})
	cluster.requireNoError(err)
	fleet, err := workload.NewFleet(config, time.Now())
	cluster.requireNoError(err)

	started := &traffic{cluster: cluster, fleet: fleet, history: verify.NewHistory(options), acknowledgments: map[spanKey]acknowledgment{}}
	started.startSending()
	started.stopObserving = cluster.startLoop(observationInterval, func(server *node) {
		if started.observeResults(server.client) == nil {
			started.observationCount++
		}
	})
	cluster.t.Cleanup(started.tasks.Wait)
	return started
}

func (traffic *traffic) startSending() {
	ctx, cancel := context.WithCancel(traffic.cluster.ctx)
	traffic.cancel = cancel
	traffic.tasks.Go(func() {
		for start := time.Now(); load.SleepUntil(ctx, start) == nil; start = start.Add(segmentDuration) {
			traffic.tasks.Go(func() { traffic.sendSegment(start) })
		}
	})
}

func (traffic *traffic) sendSegment(start time.Time) {
	target := load.Target{ShardCount: 1}
	for _, collector := range traffic.cluster.listNodes(roleCollector) {
		target.Endpoints = append(target.Endpoints, "grpc://"+collector.formatAddress(grpcPortOffset), "http://"+collector.formatAddress(httpPortOffset))
	}
	ctx, cancel := context.WithTimeout(traffic.cluster.ctx, 2*operationTimeout)
	defer cancel()
	fleet := traffic.fleet.StartAt(start)
	var attempts []load.Attempt
	summary, err := load.Send(ctx, fleet, target, clientOptions, func(attempt load.Attempt) { attempts = append(attempts, attempt) })
	traffic.cluster.requireNoError(err)
	traffic.cluster.requireNoError(harness.RecordAttempts(traffic.cluster.ctx, traffic.history, fleet, attempts))
	traffic.cluster.requireNoError(traffic.recordSpans(fleet, attempts))
	if countAnsweredSpans(attempts) != fleet.CountSpans() {
		traffic.cluster.t.Errorf("expected a final reply for every span sent from %s: %s", start.Format(time.TimeOnly), summary)
	}
	if index := slices.IndexFunc(attempts, isInvalidRejection); index >= 0 {
		traffic.cluster.t.Errorf("attempt %+v had rejected spans, expected that only below an admission floor at least %s before the reply", attempts[index], lateness)
	}
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	traffic.attempts = append(traffic.attempts, attempts...)
}

// countAnsweredSpans returns the number of unique spans with a final reply. A rejection is one, even
// after an attempt in doubt; isInvalidRejection and findSlowestAttempts decide whether it was allowed.
func countAnsweredSpans(attempts []load.Attempt) (spanCount int64) {
	for _, attempt := range attempts {
		if !attempt.IsDuplicate && (attempt.Outcome == load.OutcomeAcknowledged || attempt.Outcome == load.OutcomeRejected) {
			spanCount += attempt.SpanCount
		}
	}
	return spanCount
}

// isInvalidRejection reports whether the reply rejects spans without an admission floor, or with one that
// trails the test's clock by less than lateness. Every generated span is valid, so no fault allows either.
// The checker compares the spans with the stated floor, but accepts any floor, and any rejection without one.
func isInvalidRejection(attempt load.Attempt) bool {
	if !hasRejectedSpans(attempt) {
		return false
	}
	var floor int64
	_, bounds, _ := strings.Cut(attempt.Message, "admissible end times are ")
	_, err := fmt.Sscanf(bounds, "[%d,", &floor)
	return err != nil || time.Unix(floor, 0).Add(lateness).UnixNano() > attempt.RepliedUnixNanos
}

func hasRejectedSpans(attempt load.Attempt) bool {
	return attempt.Outcome == load.OutcomeRejected || attempt.RejectedSpanCount > 0
}

// observeResults records all windows, the partial and the newest sealed results, and some of their exemplar traces.
func (traffic *traffic) observeResults(client *api.Client) error {
	ctx, cancel := context.WithTimeout(traffic.cluster.ctx, observationInterval)
	defer cancel()
	windows, err := client.ListWindows(ctx, nil, nil)
	if err != nil {
		return err
	}
	traffic.history.ObserveWindows(windows)
	var query api.ResultQuery
	for _, listed := range windows {
		if listed.State == api.StateSealed {
			query.Start = new(listed.WindowStart - int64(3*window.Seconds()))
		}
	}
	var results []api.Result
	traceIDs := map[int64]string{} // One per window.
	err = client.StreamResults(ctx, query, func(result api.Result) error {
		if results = append(results, result); result.ExemplarTraceID != "" {
			traceIDs[result.WindowStart] = result.ExemplarTraceID
		}
		return nil
	})
	if err != nil {
		return err
	}
	traffic.history.ObserveResults(results)
	for _, traceID := range traceIDs {
		trace, err := client.GetTrace(ctx, traceID)
		if err != nil {
			return err
		}
		traffic.history.ObserveTrace(traceID, trace)
	}
	return nil
}

// finishSending returns when every request has its final reply.
func (traffic *traffic) finishSending() {
	traffic.cancel()
	traffic.stopObserving()
	traffic.tasks.Wait()
}

// findSlowestAttempts returns for each episode the attempt that ended longest after its due time. It leaves
// out requests that were in progress while ingest may have been suspended. No other may have a rejected span.
func (traffic *traffic) findSlowestAttempts(episodes []*episode) []load.Attempt {
	slowest := make([]load.Attempt, len(episodes))
	var rejected []load.Attempt
	for _, attempt := range traffic.attempts {
		index, isExempt := 0, false
		for otherIndex, other := range episodes {
			if attempt.RepliedUnixNanos >= other.start.UnixNano() {
				index, isExempt = otherIndex, isExempt || (other.maySuspendIngest() && attempt.DueUnixNanos <= other.recovered.UnixNano())
			}
		}
		if isExempt {
			continue
		}
		if computeDelay(attempt) > computeDelay(slowest[index]) {
			slowest[index] = attempt
		}
		if hasRejectedSpans(attempt) {
			rejected = append(rejected, attempt)
		}
	}
	if len(rejected) > 0 {
		reportSlowness(traffic.cluster.t, "%d attempts had rejected spans, expected none; the first is %+v", len(rejected), rejected[0])
	}
	return slowest
}

func computeDelay(attempt load.Attempt) time.Duration {
	return time.Duration(attempt.RepliedUnixNanos - attempt.DueUnixNanos)
}

// listRetries returns all attempts that share the request of attempt.
func (traffic *traffic) listRetries(attempt load.Attempt) []load.Attempt {
	return slices.DeleteFunc(slices.Clone(traffic.attempts), func(other load.Attempt) bool { return other.DueUnixNanos != attempt.DueUnixNanos })
}
