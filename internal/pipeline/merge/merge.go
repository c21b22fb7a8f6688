// Package merge is step 6: each partition of the rules' groups merges residuals into sorted runs, and seals windows.
//
// A window passes through these states:
//
//	open     Collectors admit its spans. Queries merge its runs on demand.
//	settled  Still open. The runs hold every span that was acknowledged up to state.SettleDelaySeconds after its end,
//	         except those with a copy on a missing stream.
//	closed   Every stream has confirmed a later admission floor, so it gets no further span.
//	sealed   Its final rows are in a results object, and never change.
//
// A sealed value is exact. A window seals only once decide has committed the cut that closed it in every stream,
// so the count of its unique spans is final. Each output's counts are committed with its residuals, and a partition
// consumes each output once. When the partition's count of evaluated spans equals decide's, its runs therefore hold
// them all. No timeout takes part: state.Progress, which ignores missing streams, only says what is settled.
//
// The residuals of a rule window that is too large for the shared runs are only copied to shards; see LargeMerger.
package merge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const maxInputBytes = 128 << 20

// Partition runs one partition on one worker. No result depends on its state between commits.
type Partition struct {
	task.Consumer
	rules   *ruleset.Cache
	options LargeRuleOptions
	// hasRewriteBacklog is true if the latest batch has rewritten as many bytes as it may.
	hasRewriteBacklog bool
}

// NewPartition returns the partition with the given index.
func NewPartition(
	environment *state.Environment, objects *object.Client, rules *ruleset.Cache, options LargeRuleOptions, index int,
) *Partition {
	return &Partition{rules: rules, options: options.applyDefaults(), Consumer: task.Consumer{
		Environment: environment, Objects: objects, Step: state.KindMerge, Partition: index,
		MaxInputBytes: maxInputBytes,
	}}
}

// runsByEnd holds the runs to merge, by the end of their rule window.
type runsByEnd map[int64]tableMerge

// cursorBatch is a batch with the cursor that will replace the partition's.
type cursorBatch struct {
	*task.Batch
	Cursor state.MergeCursor
}

// beginBatch returns nil if no commit is due.
func (partition *Partition) beginBatch(snapshot *state.Snapshot, offer task.Offer) (*cursorBatch, error) {
	cursor := snapshot.Cursors.Merge[partition.Partition]
	batch, err := partition.BeginBatch(snapshot, &cursor.ConsumerCursor, offer)
	if batch == nil {
		return nil, err
	}
	return &cursorBatch{batch, cursor}, err
}

// Advance commits one batch of outputs, and the windows that it lets seal, if one is due.
func (partition *Partition) Advance(snapshot *state.Snapshot) error {
	cursor := &snapshot.Cursors.Merge[partition.Partition]
	outputs := slices.DeleteFunc(slices.Clone(snapshot.Outputs), cursor.HasConsumed)
	if cursor.ShortenedAfter == 0 {
		return partition.migrateLongLabels(snapshot, outputs)
	}
	previousBoundary := max(cursor.SealedBefore, snapshot.Coordinator.FirstWindow)
	batch, err := partition.beginBatch(snapshot, task.Offer{
		Watermark: snapshot.FindWatermark(state.KindStore), Outputs: outputs, OwnCollection: state.CollectionRuns,
		Progress: findOfferedProgress(snapshot, cursor.GetProgress().Cut), IsProgressUrgent: true,
		IsUrgent: partition.hasRewriteBacklog || findSealableBoundary(snapshot, cursor, previousBoundary) > previousBoundary,
	})
	if batch == nil || err != nil {
		return err
	}
	defer batch.Release()
	for _, output := range batch.Outputs {
		batch.Cursor.Counts.Add(output.Counts, 0)
	}
	if err := partition.addTuples(batch); err != nil {
		return err
	}
	sealableBoundary := findSealableBoundary(snapshot, &batch.Cursor, previousBoundary)
	if awaitsShortenedLabels(snapshot, &batch.Cursor) {
		sealableBoundary = previousBoundary
	}
	batch.Cursor.SealedBefore = limitToLargeWindow(snapshot, partition.Partition, previousBoundary, sealableBoundary)
	plan, err := partition.planRuns(batch, snapshot, previousBoundary)
	if err != nil {
		return err
	}
	runs, err := plan.openRuns()
	if err != nil {
		return err
	}
	// A commit that merges residuals and seals only empty windows counts as a merge.
	if len(runs) == 0 || slices.Min(slices.Collect(maps.Keys(runs))) <= batch.Cursor.SealedBefore {
		batch.Step = "seal"
	}
	if err := partition.addResults(batch, snapshot, runs, previousBoundary); err != nil {
		return fmt.Errorf("seal the windows in [%d, %d): %w", previousBoundary, batch.Cursor.SealedBefore, err)
	}
	if err := plan.addRuns(runs); err != nil {
		return err
	}
	return batch.CommitCursor(batch.Cursor)
}

// findOfferedProgress returns the newest progress for whose settled windows the snapshot's outputs hold all residuals.
// Merge waits for store only while that has deferred spans of such a window to evaluate. The result is empty
// if reduce has not passed knownCut.
func findOfferedProgress(snapshot *state.Snapshot, knownCut int64) state.Progress {
	evaluated, stored := snapshot.FindEvaluatedCutAfter(knownCut).GetProgress(), snapshot.FindProgress(state.KindStore)
	switch {
	case evaluated.FindSettledBoundary(snapshot.Settings) <= snapshot.FindFirstDeferredWindow(),
		failpoint.HasDefect(failpoint.SettleWithoutDeferredSpans):
		return evaluated
	case stored.FindSettledBoundary(snapshot.Settings) <= snapshot.FindFirstWaitingWindow():
		return stored
	default:
		return state.Progress{}
	}
}
