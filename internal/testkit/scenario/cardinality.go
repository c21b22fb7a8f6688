package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
)

const (
	cardinalitySpansPerRequest = 20
	reasonCardinality          = "cardinality"
	maxPeakRSSBytes            = 256 << 20

	backlogFlag     = "--max-backlog-bytes"
	maxBacklogBytes = 2 << 20
	// A burst request holds 256 KiB that do not compress.
	burstSpansPerRequest = 32
	burstPayloadBytes    = 8 << 10
	// maxBurstBytes bounds the disk use if a collector never refuses. It is a multiple of the limit
	// because each hedged append closes the active stream, which moves its backlog to the workers.
	maxBurstBytes = 4 * maxBacklogBytes
)

var cardinalityScenario = Scenario{
	Name: "cardinality", lateness: time.Minute, rules: cardinalityRules, execute: executeCardinality,
	cluster: localcluster.Options{CollectorCount: 8, NodeArguments: []string{fmt.Sprint(backlogFlag, "=", maxBacklogBytes)}},
}

func executeCardinality(ctx context.Context, run *environment) error {
	run.traffic.hasUniqueCustomers = true
	run.startLoad(ctx, cardinalitySpansPerRequest)
	run.progress.Printf("Every span has a new customer ID, and the rule %s has max_groups=%s", customerRuleName, customerMaxGroups)
	traces, err := run.sendLateErrorTraces(ctx)
	if err != nil {
		return err
	}
	if err := run.waitForOverflowProblem(ctx); err != nil {
		return err
	}
	if err := run.traffic.stopLoad(); err != nil {
		return err
	}
	if err := run.exhaustRawCapacity(ctx); err != nil {
		return err
	}
	windows, err := run.checkPromises(ctx)
	if err != nil {
		return err
	}
	return errors.Join(run.checkLateErrorTraces(ctx, traces), run.checkMemoryBound(windows))
}

func (run *environment) waitForOverflowProblem(ctx context.Context) error {
	return run.waitForStatus(ctx, "a problem that names "+customerRuleName, func(status api.Status) bool {
		index := slices.IndexFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, customerRuleName) })
		if index >= 0 {
			run.reportProof("the status names the rule: %s", status.Problems[index])
		}
		return index >= 0
	})
}

// exhaustRawCapacity fills every collector's backlog, and returns once each has accepted the request that it refused.
func (run *environment) exhaustRawCapacity(ctx context.Context) error {
	run.progress.Printf("Sending large spans until every collector exceeds %s=%d", backlogFlag, maxBacklogBytes)
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for collectorIndex := range run.traffic.collectors {
		group.Go(func() error {
			refusedSpans, err := run.fillBacklog(ctx, collectorIndex)
			if err != nil {
				return err
			}
			return waitUntil(ctx, func() error { return run.traffic.exportSpans(ctx, collectorIndex, refusedSpans) })
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	run.reportProof("all %d collectors refused with a retryable status, and within %v accepted the same requests, with no operator action",
		len(run.traffic.collectors), time.Since(start).Round(time.Second))
	return nil
}

// fillBacklog sends requests to a collector until it refuses one because of its backlog, and returns the spans of that one.
func (run *environment) fillBacklog(ctx context.Context, collectorIndex int) ([]span, error) {
	id := run.traffic.collectors[collectorIndex].id
	for range maxBurstBytes / (burstSpansPerRequest * burstPayloadBytes) {
		spans := run.traffic.generateTrace(burstSpansPerRequest)
		for index := range spans {
			spans[index].payload = make([]byte, burstPayloadBytes)
			_, _ = rand.Read(spans[index].payload) // It never returns an error.
		}
		var refusal error
		err := waitUntil(ctx, func() error {
			err := run.traffic.exportSpans(ctx, collectorIndex, spans)
			if err != nil && strings.Contains(err.Error(), backlogFlag) {
				refusal, err = err, nil
			}
			return err
		})
		switch {
		case err != nil:
			return nil, err
		case refusal == nil:
		case errors.Is(refusal, errSpansRejected) || exporter.GetRetryDelay(refusal) <= 0:
			return nil, fmt.Errorf("%s refused a request, expected a retryable status with a retry delay: %w", id, refusal)
		default:
			return spans, nil
		}
	}
	return nil, fmt.Errorf("%s accepted %d bytes with %s=%d, expected a refusal", id, maxBurstBytes, backlogFlag, maxBacklogBytes)
}

// checkMemoryBound requires that the groups beyond the budget were kept raw, and that no node exceeded maxPeakRSSBytes.
func (run *environment) checkMemoryBound(windows []api.Window) error {
	var foldedCount, overflowCount uint64
	for _, listed := range windows {
		foldedCount += listed.Audit.Folded
		overflowCount += listed.Audit.RawByReason[reasonCardinality]
	}
	// The budget admits 50 of the about 500 spans of a collector's flush.
	if foldedCount == 0 || overflowCount < 4*foldedCount {
		return fmt.Errorf("the audits have %d folded spans and %d raw as %s, expected some folded and at least 4 times as many raw", foldedCount, overflowCount, reasonCardinality)
	}
	usages, err := run.cluster.MeasureUsage()
	if err != nil {
		return err
	}
	var peakRSSBytes int64
	for id, usage := range usages {
		if usage.PeakRSSBytes > maxPeakRSSBytes {
			return fmt.Errorf("the peak RSS of %s is %d bytes, expected at most %d", id, usage.PeakRSSBytes, maxPeakRSSBytes)
		}
		peakRSSBytes = max(peakRSSBytes, usage.PeakRSSBytes)
	}
	run.reportProof("memory stayed bounded: %d spans were folded and %d kept raw as %s; the largest peak RSS of a node was %d MiB",
		foldedCount, overflowCount, reasonCardinality, peakRSSBytes>>20)
	return nil
}
