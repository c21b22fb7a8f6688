package harness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// CheckLargeResults is CheckResults for any amount of traffic. See verify.CheckLarge.
func (run *Run) CheckLargeResults(ctx context.Context, options verify.LargeOptions) (*verify.Report, error) {
	run.options.Progress.Print("Comparing all counts, and a sample of the rules and traces, with the generator")
	var ledgers []*load.Ledger
	for _, traffic := range run.Traffic {
		ledgers = append(ledgers, traffic.ledger)
	}
	sources, err := CombineLedgers(ledgers, false)
	if err != nil {
		return nil, err
	}
	return verify.CheckLarge(ctx, sources, run.Client, options)
}

// CombineLedgers returns one source per distinct workload and start time. It fails unless the ledgers
// cover every span of those workloads once, or with isGrowing at most once.
func CombineLedgers(ledgers []*load.Ledger, isGrowing bool) ([]verify.Source, error) {
	type fleetKey struct {
		config         workload.Config
		startUnixNanos int64
	}
	var keys []fleetKey
	shards := map[fleetKey][]*load.Ledger{}
	for _, ledger := range ledgers {
		key := fleetKey{ledger.Config, ledger.StartUnixNanos}
		if shards[key] == nil {
			keys = append(keys, key)
		}
		shards[key] = append(shards[key], ledger)
	}
	sources, failures := make([]verify.Source, len(keys)), make([]error, len(keys))
	for index, key := range keys {
		sources[index], failures[index] = combineShards(shards[key], isGrowing)
	}
	return sources, errors.Join(failures...)
}

func combineShards(shards []*load.Ledger, isGrowing bool) (verify.Source, error) {
	fleet, err := workload.NewFleet(shards[0].Config, time.Unix(0, shards[0].StartUnixNanos))
	if err != nil {
		return verify.Source{}, err
	}
	source := verify.Source{
		Fleet: fleet, Failures: map[workload.RequestID]verify.Attempt{},
		DefaultLatency: load.MaxUnlistedLatency, BlockLatencies: map[int]time.Duration{},
	}
	var spanCount int64
	hasShard := map[int]bool{}
	for _, shard := range shards {
		if hasShard[shard.ShardIndex] {
			return source, fmt.Errorf("two ledgers of one workload have shard index %d", shard.ShardIndex)
		}
		spanCount, hasShard[shard.ShardIndex] = spanCount+shard.SpanCount, true
		maps.Copy(source.BlockLatencies, shard.BlockLatencies)
		for _, attempt := range shard.Failures {
			if attempt.RetryCount > 0 || fleet.Config().DuplicateShare > 0 { // Another attempt may have made the spans durable.
				attempt.Outcome = load.OutcomeInDoubt
			}
			source.Failures[attempt.RequestID] = verify.Attempt{Outcome: convertOutcome(&attempt), Message: attempt.Message}
		}
	}
	if spanCount > fleet.CountSpans() || spanCount < fleet.CountSpans() && !isGrowing {
		return source, fmt.Errorf("the %d ledgers with seed %d and start %d cover %d spans, expected %d: a shard is missing, had other flags or was interrupted",
			len(shards), fleet.Config().Seed, fleet.Start().Unix(), spanCount, fleet.CountSpans())
	}
	return source, nil
}
