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

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	maxInputBytes = 128 << 20
	// rewriteCount run objects are merged again once that many remain only for rules with long intervals.
	rewriteCount = 16
)

// Partition runs one partition on one worker. It keeps no state between commits.
type Partition struct {
	task.Consumer
	rules   *ruleset.Cache
	options LargeRuleOptions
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
type runsByEnd map[int64][]sortedtable.Iterator

// Advance commits one batch of outputs, and the windows that it lets seal, if one is due.
func (partition *Partition) Advance(snapshot *state.Snapshot) error {
	cursor := &snapshot.Cursors[state.KindMerge][partition.Partition]
	outputs := slices.DeleteFunc(slices.Clone(snapshot.Outputs), cursor.HasConsumed)
	if cursor.ShortenedAfter == 0 {
		return partition.migrateLongLabels(snapshot, outputs)
	}
	previousBoundary := max(cursor.SealedBefore, snapshot.Coordinator.FirstWindow)
	batch, err := partition.BeginBatch(snapshot, task.Offer{
		Watermark: snapshot.FindWatermark(state.KindStore), Outputs: outputs, OwnCollection: state.CollectionRuns,
		Progress: findOfferedProgress(snapshot), IsProgressUrgent: true,
		IsUrgent: findSealableBoundary(snapshot, cursor, previousBoundary) > previousBoundary,
	})
	if batch == nil || err != nil {
		return err
	}
	defer batch.Release()
	for _, output := range batch.Outputs {
		batch.Cursor.Counts.Add(output.Counts, 0)
	}
	sealableBoundary := findSealableBoundary(snapshot, &batch.Cursor, previousBoundary)
	if awaitsShortenedLabels(snapshot, &batch.Cursor) {
		sealableBoundary = previousBoundary
	}
	batch.Cursor.SealedBefore = limitToLargeWindow(snapshot, partition.Partition, previousBoundary, sealableBoundary)
	runs, err := partition.openRuns(batch, snapshot, previousBoundary)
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
	if err := partition.addRuns(batch, runs); err != nil {
		return err
	}
	return batch.CommitCursor()
}

// findOfferedProgress returns the newest progress for whose settled windows the snapshot's outputs hold all residuals.
// Merge waits for store only while that has deferred spans of such a window to evaluate.
func findOfferedProgress(snapshot *state.Snapshot) state.Progress {
	evaluated, stored := snapshot.FindEvaluatedCut().GetProgress(), snapshot.FindProgress(state.KindStore)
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

// openRuns returns the batch's runs, the stored runs of the windows that now seal, and the stored
// runs that are rewritten, without the rows of large windows.
// It deletes the run objects that are then no longer needed.
func (partition *Partition) openRuns(
	batch *task.Batch, snapshot *state.Snapshot, previousBoundary int64,
) (runsByEnd, error) {
	tables, sealedBefore := map[int64][]*sortedtable.Reader{}, batch.Cursor.SealedBefore
	for _, item := range batch.Items {
		table, err := sortedtable.OpenBytes(item.Data)
		if err != nil {
			return nil, err
		}
		if item.Time > previousBoundary { // Only a window with a loss seals before all its residuals have arrived.
			tables[item.Time] = append(tables[item.Time], table)
		}
	}
	replaced := selectReplacedObjects(batch.Own, sealedBefore)
	for _, stored := range batch.Own {
		isReplaced := slices.Contains(replaced, stored)
		if isReplaced {
			batch.DeleteObject(stored.Name)
		}
		for _, section := range stored.Sections {
			if section.Time > previousBoundary && (section.Time <= sealedBefore || isReplaced) {
				table, err := partition.Objects.OpenTableForScan(stored, section)
				if err != nil {
					return nil, err
				}
				tables[section.Time] = append(tables[section.Time], table)
			}
		}
	}
	return partition.spillLargeWindows(batch, snapshot, tables)
}

// selectReplacedObjects returns the run objects that are wholly sealed. Once rewriteCount others have
// outlived the window in which they were written, it returns those too.
func selectReplacedObjects(objects []*state.Object, sealedBefore int64) []*state.Object {
	var replaced, longLived []*state.Object
	for _, stored := range objects {
		if stored.MaxTime <= sealedBefore {
			replaced = append(replaced, stored)
		} else if stored.CreatedAt < sealedBefore {
			longLived = append(longLived, stored)
		}
	}
	if len(longLived) >= rewriteCount {
		replaced = append(replaced, longLived...)
	}
	return replaced[:min(len(replaced), task.MaxDeletedObjects)]
}

// addRuns writes one run for each unsealed window end.
func (partition *Partition) addRuns(batch *task.Batch, runs runsByEnd) error {
	var items []task.Item
	for _, windowEnd := range slices.Sorted(maps.Keys(runs)) {
		if windowEnd > batch.Cursor.SealedBefore {
			data, err := aggregate.WriteRun(aggregate.MergeRows(runs[windowEnd]))
			if err != nil {
				return fmt.Errorf("merge the residuals of window end %d: %w", windowEnd, err)
			}
			if len(data) > 0 { // Readers identify a section by its offset, which an empty one shares with the next.
				items = append(items, task.Item{Time: windowEnd, Data: data})
			}
		}
	}
	return batch.AddSections(state.CollectionRuns.SelectPartition(partition.Partition), items)
}
