package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// ForJoins returns the coverage of results that include rules across spans, with at most the given Rule.JoinWindows.
// For 0 it is the receiver.
func (coverage *Coverage) ForJoins(joinWindows int64) *Coverage {
	snapshot := coverage.snapshot
	joinSeconds := joinWindows * snapshot.Settings.WindowSeconds()
	if joinSeconds <= coverage.joinSeconds {
		return coverage
	}
	joined := *coverage
	if joined.joinSeconds = joinSeconds; coverage.joinSeconds == 0 {
		joined.SealedBoundary, joined.SettledBoundary = snapshot.FindJoinSealedBoundary(), snapshot.FindJoinSettledBoundary()
		settleDelay, sealDelay := joined.computeJoinDelays()
		joined.settleDeadline, joined.sealDeadline = joined.settleDeadline-settleDelay, joined.sealDeadline-sealDelay
	}
	return &joined
}

// computeJoinDelays returns the most seconds by which the coverage's windows settle and seal later than for other rules.
func (coverage *Coverage) computeJoinDelays() (settleDelay, sealDelay int64) {
	settings, scheduledCount := coverage.snapshot.Settings, coverage.snapshot.Schedule.FindJoinWindows()
	if coverage.joinSeconds == 0 || scheduledCount == 0 {
		return 0, 0
	}
	joinDuration := min(settings.WindowSeconds(), processingSeconds) + processingSeconds
	return state.JoinSettleSeconds + joinDuration, scheduledCount*settings.WindowSeconds() + joinDuration
}

// FindMaxJoinWindows returns the highest Rule.JoinWindows of versions.
func FindMaxJoinWindows(versions []*rules.Rule) (count int64) {
	for _, rule := range versions {
		count = max(count, rule.JoinWindows)
	}
	return count
}

// readProvisional reads the rows of the rules across spans in the windows that the partition has not sealed for them.
func (scan *resultScan) readProvisional(ctx context.Context, partition int) error {
	if scan.only != nil && !scan.only.IsJoin() {
		return nil
	}
	objects := slices.Clone(scan.snapshot.ListObjects(state.CollectionProvisional.SelectPartition(partition)))
	slices.SortStableFunc(objects, func(left, right *state.Object) int { return cmp.Compare(left.MinTime, right.MinTime) })
	for _, stored := range objects {
		if scan.windowEnds.overlaps(stored.MinTime, stored.MaxTime) {
			if err := scan.readResultsObject(ctx, stored, scan.visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// addJoinProblem reports that the rules across spans are late, although the other rules are not as late.
func addJoinProblem(status *api.Status, snapshot *state.Snapshot) {
	const maxLagSeconds = 120
	windowSeconds := snapshot.Settings.WindowSeconds()
	settlingLag := status.SettledBefore - status.JoinSettledBefore - state.JoinSettleSeconds
	sealingLag := status.SealedBefore - status.JoinSealedBefore - snapshot.Schedule.FindJoinWindows()*windowSeconds
	if lagSeconds := max(settlingLag, sealingLag) - windowSeconds; lagSeconds >= maxLagSeconds {
		addProblem(status, fmt.Sprintf("the rules across spans are %d s behind, and their input accumulates on the workers' disks", lagSeconds),
			"give the workers more CPU time, or suspend the rules across spans that match the most spans")
	}
}
