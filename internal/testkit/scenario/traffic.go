package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	traceInterval    = 200 * time.Millisecond
	errorTraceStride = 10
	attemptTimeout   = 10 * time.Second
	minRetryDelay    = 250 * time.Millisecond
	maxAttemptCount  = 100
)

type collector struct {
	id     string
	client *exporter.Client
}

type collectorWindow struct {
	collectorID string
	windowStart int64
}

// traffic is the OTLP clients of a scenario. It records every attempt in the history.
type traffic struct {
	collectors         []collector
	history            *verify.History
	generatedSpanCount atomic.Uint64
	failedAttemptCount atomic.Uint64
	hasUniqueCustomers bool // Each generated span gets a new customer ID. Set it before startLoad.
	// stopLoad ends the load of startLoad and waits for its retries. Later calls do nothing.
	stopLoad func() error

	mutex              sync.Mutex
	acknowledgedCounts map[collectorWindow]uint64
}

// dialCollectors uses gRPC and HTTP for alternate collectors.
func dialCollectors(cluster *localcluster.Cluster, history *verify.History) (*traffic, error) {
	result := &traffic{history: history, acknowledgedCounts: map[collectorWindow]uint64{}, stopLoad: func() error { return nil }}
	for index, node := range cluster.Description.Nodes {
		if node.OTLPGRPC == "" {
			continue
		}
		client, err := exporter.Dial([]string{"grpc://" + node.OTLPGRPC, node.OTLPHTTP}[index%2])
		if err != nil {
			return nil, errors.Join(err, result.closeClients())
		}
		result.collectors = append(result.collectors, collector{node.ID, client})
	}
	return result, nil
}

func (traffic *traffic) closeClients() error {
	err := traffic.stopLoad()
	for _, target := range traffic.collectors {
		err = errors.Join(err, target.client.Close())
	}
	return err
}

// startLoad sends traces in open loop, each spread over all collectors. It returns the spans per second.
func (traffic *traffic) startLoad(ctx context.Context, spansPerRequest int) int {
	spanCount := spansPerRequest * len(traffic.collectors)
	group, ctx := errgroup.WithContext(ctx)
	generation, cancelGeneration := context.WithCancel(ctx)
	group.Go(func() error {
		for traceIndex := 0; load.SleepUntil(generation, time.Now().Add(traceInterval)) == nil; traceIndex++ {
			spans := traffic.generateTrace(spanCount)
			spans[traceIndex%spanCount].isError = traceIndex%errorTraceStride == 0
			group.Go(func() error { return traffic.distributeSpans(ctx, spans) })
		}
		return nil
	})
	traffic.stopLoad = func() error {
		traffic.stopLoad = func() error { return nil }
		cancelGeneration()
		return group.Wait()
	}
	return spanCount * int(time.Second/traceInterval)
}

// distributeSpans delivers an equal share of spans to each collector.
func (traffic *traffic) distributeSpans(ctx context.Context, spans []span) error {
	return traffic.deliverBatches(ctx, spans, len(traffic.collectors), 0, 0)
}

// deliverBatches splits spans into batchCount requests for consecutive collectors, and returns once all
// are acknowledged. attemptCount is the number of earlier attempts with these spans.
func (traffic *traffic) deliverBatches(ctx context.Context, spans []span, batchCount, firstCollectorIndex, attemptCount int) error {
	var group errgroup.Group
	for offset, batch := range slices.Collect(slices.Chunk(spans, (len(spans)+batchCount-1)/batchCount)) {
		group.Go(func() error {
			collectorIndex := (firstCollectorIndex + offset) % len(traffic.collectors)
			if err := traffic.exportSpans(ctx, collectorIndex, batch); err != nil {
				return traffic.retrySpans(ctx, batch, collectorIndex, attemptCount+1, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// retrySpans delivers the spans of a failed attempt to other collectors. The first retry splits them into two batches.
func (traffic *traffic) retrySpans(ctx context.Context, spans []span, failedCollectorIndex, attemptCount int, failure error) error {
	if errors.Is(failure, errSpansRejected) || attemptCount == maxAttemptCount {
		return fmt.Errorf("export attempt %d, to %s: %w", attemptCount, traffic.collectors[failedCollectorIndex].id, failure)
	}
	if err := load.SleepUntil(ctx, time.Now().Add(max(minRetryDelay, exporter.GetRetryDelay(failure)))); err != nil {
		return err
	}
	batchCount := 1
	if attemptCount == 1 {
		batchCount = 2
	}
	return traffic.deliverBatches(ctx, spans, batchCount, failedCollectorIndex+1, attemptCount)
}

var errSpansRejected = errors.New("spans were rejected, and OTLP allows no retry")

// exportSpans makes one attempt. Its error is retryable unless it wraps errSpansRejected.
func (traffic *traffic) exportSpans(ctx context.Context, collectorIndex int, spans []span) error {
	request, err := encodeRequest(spans)
	if err != nil {
		return fmt.Errorf("%w: encode request: %w", errSpansRejected, err)
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	target, attempt := traffic.collectors[collectorIndex], verify.Attempt{Request: request, SentAt: time.Now()}
	outcome, err := target.client.Export(ctx, request, exporter.Options{})
	attempt.RepliedAt = time.Now()
	switch {
	case err != nil && exporter.IsRetryable(err):
		attempt.Outcome, attempt.Message = verify.OutcomeInDoubt, err.Error()
		traffic.failedAttemptCount.Add(1)
	case err != nil:
		attempt.Outcome, attempt.Message = verify.OutcomeRejected, err.Error()
		err = fmt.Errorf("%w: %w", errSpansRejected, err)
	case outcome.RejectedSpanCount > 0:
		attempt.Outcome, attempt.RejectedSpanCount, attempt.Message = verify.OutcomePartialSuccess, outcome.RejectedSpanCount, outcome.Message
		err = fmt.Errorf("%w: %s", errSpansRejected, outcome.Message)
	default:
		attempt.Outcome = verify.OutcomeAcknowledged
		traffic.countAcknowledgedSpans(target.id, spans)
	}
	traffic.history.RecordAttempt(attempt)
	return err
}

func (traffic *traffic) countAcknowledgedSpans(collectorID string, spans []span) {
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	for _, acknowledged := range spans {
		traffic.acknowledgedCounts[collectorWindow{collectorID, computeWindowStart(acknowledged.end)}]++
	}
}

func (traffic *traffic) getAcknowledgedCount(collectorID string, windowStart int64) uint64 {
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	return traffic.acknowledgedCounts[collectorWindow{collectorID, windowStart}]
}
