package harness

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// Source describes traffic that overlaps the main workload. It needs its own seed or offset, for distinct trace IDs.
type Source struct {
	Name     string
	Workload workload.Config
	Offset   time.Duration // From the start of the main workload.
	// CollectorCount limits the traffic to the first collectors. With 0, it goes to all.
	CollectorCount int
}

// Traffic is a source and what was sent of it.
type Traffic struct {
	Source
	Fleet   *workload.Fleet
	Summary load.Summary

	attempts []load.Attempt
	ledger   *load.Ledger
}

func planTraffic(options *Options) ([]*Traffic, error) {
	var planned []*Traffic
	for _, source := range append([]Source{{Name: "main", Workload: options.Workload}}, options.ExtraSources...) {
		fleet, err := workload.NewFleet(source.Workload, time.Now())
		if err != nil {
			return nil, fmt.Errorf("%s traffic: %w", source.Name, err)
		}
		planned = append(planned, &Traffic{Source: source, Fleet: fleet})
	}
	return planned, nil
}

// SendTraffic sends all sources, and returns the summary of the main workload, which begins at start. Call it once.
func (run *Run) SendTraffic(ctx context.Context, start time.Time) (load.Summary, error) {
	run.options.Progress.Printf("Sending %d spans/s for %v", run.options.Workload.Rate, run.options.Workload.Duration)
	group, ctx := errgroup.WithContext(ctx)
	for _, traffic := range run.Traffic {
		traffic.Fleet = traffic.Fleet.StartAt(start.Add(traffic.Offset))
		traffic.ledger = load.NewLedger(traffic.Fleet, 0)
		group.Go(func() error { return run.sendSource(ctx, traffic) })
	}
	err := group.Wait()
	return run.Traffic[0].Summary, err
}

func (run *Run) sendSource(ctx context.Context, traffic *Traffic) (err error) {
	visitAttempt := run.options.VisitAttempt
	if visitAttempt == nil {
		visitAttempt = run.makeProgressPrinter(traffic.Fleet.Start())
	}
	const endpointsPerCollector = 2
	target := load.Target{Endpoints: run.ListEndpoints(), ShardCount: 1, Credentials: run.Cluster.Credentials}
	if traffic.CollectorCount > 0 {
		target.Endpoints = target.Endpoints[:min(len(target.Endpoints), endpointsPerCollector*traffic.CollectorCount)]
	}
	traffic.Summary, err = load.Send(ctx, traffic.Fleet, target, run.options.Client, func(attempt load.Attempt) {
		if !run.options.DiscardAttempts {
			traffic.attempts = append(traffic.attempts, attempt)
		}
		traffic.ledger.AddAttempt(attempt)
		visitAttempt(attempt)
	})
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return fmt.Errorf("send traffic: %w", err)
	}
	if traffic.Summary.AcknowledgedSpanCount == 0 {
		return fmt.Errorf("the cluster acknowledged none of %d spans: %s", traffic.Summary.SpanCount, traffic.Summary.LastError)
	}
	return nil
}

func (run *Run) makeProgressPrinter(start time.Time) func(load.Attempt) {
	nextProgress := start.Add(progressInterval)
	var spanCount, attemptCount int64
	return func(attempt load.Attempt) {
		spanCount, attemptCount = spanCount+attempt.SpanCount, attemptCount+1
		if attempt.RepliedUnixNanos > nextProgress.UnixNano() {
			run.options.Progress.Printf("  %d spans sent in %d requests", spanCount, attemptCount)
			nextProgress = time.Now().Add(progressInterval)
		}
	}
}
