package compact

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// A status reads a page of each run of the folded index, and forwarding needs the status of every kept trace. A merge
// rewrites only 6 bytes per trace. The index is therefore merged far more eagerly than the other collections.
const (
	foldedShardBytes = 64 << 20
	// A run is merged with all newer runs of its period unless it is over foldedSizeRatio times their total size.
	foldedSizeRatio = 4
	// maxFoldedMergeBytes bounds the duration of a merge and the free disk space that it needs.
	maxFoldedMergeBytes = 24 * foldedShardBytes
)

// foldedRun is the objects of the folded index that have equal times: one from decide, or the shards of one merge.
// Any grouping would be correct, because a merge accepts any objects, and a lookup reads each by its own range.
type foldedRun struct {
	objects       []*state.Object
	maxTime, size int64
}

// groupFoldedRuns returns the runs of objects, which are in time order.
func groupFoldedRuns(objects []*state.Object) []foldedRun {
	var runs []foldedRun
	for index, stored := range objects {
		if index == 0 || compareTimes(objects[index-1], stored) != 0 {
			runs = append(runs, foldedRun{maxTime: stored.MaxTime})
		}
		run := &runs[len(runs)-1]
		run.objects = append(run.objects, stored)
		run.size += stored.Size
	}
	return runs
}

func compareTimes(left, right *state.Object) int {
	return cmp.Or(cmp.Compare(left.MaxTime, right.MaxTime), cmp.Compare(left.MinTime, right.MinTime))
}

// selectFoldedInputs returns the objects of consecutive runs of one period, or nil. objects are in time order.
// A past period becomes one run, and the current period has a logarithmic number of them.
func selectFoldedInputs(objects []*state.Object, now, periodSeconds int64) []*state.Object {
	runs := groupFoldedRuns(objects)
	for index, oldest := range runs {
		inputs, newerBytes := slices.Clip(oldest.objects), int64(0)
		for _, newer := range runs[index+1:] {
			isTooLarge := oldest.size+newerBytes+newer.size > maxFoldedMergeBytes
			hasTooManyObjects := len(inputs)+len(newer.objects) > task.MaxDeletedObjects
			isOtherPeriod := newer.maxTime/periodSeconds != oldest.maxTime/periodSeconds
			// In a legacy run, the first fingerprint of a trace with a span count would mean that it was folded.
			isOtherFormat := newer.objects[0].HasSecondFingerprints != oldest.objects[0].HasSecondFingerprints
			if isTooLarge || hasTooManyObjects || isOtherPeriod || isOtherFormat {
				break
			}
			inputs = append(inputs, newer.objects...)
			newerBytes += newer.size
		}
		hasPeriodEnded := oldest.maxTime/periodSeconds < now/periodSeconds
		if newerBytes > 0 && (hasPeriodEnded || oldest.size <= foldedSizeRatio*newerBytes) {
			return inputs
		}
	}
	return nil
}

// advanceFoldedIndex is Advance for index, which is the folded index or its span counts.
func (partition *Partition) advanceFoldedIndex(
	snapshot *state.Snapshot, index state.Collection,
) (hasSentCommit bool, err error) {
	collection := index.SelectPartition(partition.index)
	objects, err := state.ReadRecords[state.Object](partition.environment.Meta, collection.Range())
	if err != nil {
		return false, err
	}
	slices.SortStableFunc(objects, compareTimes)
	retentionSeconds := state.ToSeconds(snapshot.FindRetention().TraceRetention)
	cursor := &snapshot.Cursors.Compact[partition.index]
	cursorName := state.KindCompact.FormatName(partition.index)
	attempt := task.Begin(partition.environment, partition.objects, cursorName, cursor.Revision)
	defer attempt.Release()
	replaced, err := partition.selectExpiredFoldedObjects(snapshot, index, objects, retentionSeconds)
	if err == nil && len(replaced) == 0 {
		periodSeconds := retentionSeconds / state.RetentionDivisor
		now := snapshot.Coordinator.ClusterTime
		if seconds := computePostponement(snapshot, partition.index, time.Duration(periodSeconds)*time.Second); seconds > 0 {
			now -= seconds
			objects = slices.DeleteFunc(objects, func(stored *state.Object) bool { return stored.MaxTime > now })
		}
		replaced = selectFoldedInputs(objects, now, periodSeconds)
		err = partition.mergeFoldedObjects(attempt, index, replaced)
	}
	if err != nil {
		return false, fmt.Errorf("compact %s: %w", collection, err)
	}
	if len(replaced) == 0 {
		return false, nil
	}
	for _, old := range replaced {
		attempt.Delete(old.Key)
	}
	partition.committedRevision, err = attempt.Commit(cursor)
	return true, err
}

func (partition *Partition) mergeFoldedObjects(
	attempt *task.Attempt, index state.Collection, inputs []*state.Object,
) (err error) {
	if len(inputs) == 0 {
		return nil
	}
	merged := mergeContents(inputs)
	hasLegacyInput := slices.ContainsFunc(inputs, func(input *state.Object) bool { return !input.HasSecondFingerprints })
	addShard := func(shard []byte, fingerprints fingerprint.Range) error {
		_, err := attempt.AddObject(index.SelectPartition(partition.index), shard, state.Contents{
			MinTime: merged.MinTime, MaxTime: merged.MaxTime, PrecedingCut: merged.PrecedingCut, Fingerprints: fingerprints,
			HasSecondFingerprints: !hasLegacyInput, SplitCount: merged.SplitCount,
		})
		return err
	}
	if index == state.CollectionCounts {
		tables := make([]*sortedtable.Reader, len(inputs))
		for inputIndex, input := range inputs {
			if tables[inputIndex], err = partition.objects.OpenTableForScan(input, input.SelectWhole()); err != nil {
				return err
			}
		}
		return decide.WriteSpanCountShards(mergeRows(tables), foldedShardBytes, addShard)
	}
	sets := make([]fingerprint.Set, len(inputs))
	for inputIndex, input := range inputs {
		sets[inputIndex] = decide.OpenFoldedObject(partition.objects, input)
	}
	return fingerprint.Merge(sets, foldedShardBytes, addShard)
}

// selectExpiredFoldedObjects returns the first objects, of a list in time order, on which no status can depend.
//
// A trace that returns up to one retention after it was indexed is then stored for another retention, and must stay
// incomplete. So an object expires once every span acknowledged up to one retention after it has been stored or
// folded, and no trace block from that time remains.
func (partition *Partition) selectExpiredFoldedObjects(
	snapshot *state.Snapshot, index state.Collection, objects []*state.Object, retentionSeconds int64,
) ([]*state.Object, error) {
	relatives := snapshot.Settings.GetLayout().ListRelatives(partition.index)
	storedBefore := snapshot.FindStoredWatermark(relatives).CoveredTime
	emptyBefore := min(snapshot.Coordinator.FindRetentionTimes().Traces, storedBefore)
	candidates := selectExpired(objects, emptyBefore-retentionSeconds)
	now := partition.environment.Scheduler.Uptime()
	// A restore adds the index before the blocks.
	if len(candidates) == 0 || snapshot.IsRestoring() || now < partition.nextFullReadTimes[index] {
		return nil, nil
	}
	lastTime := candidates[len(candidates)-1].MaxTime + retentionSeconds
	catalog, err := partition.environment.NewReader().Read(state.CollectionBlocks.SelectPartitionTimes(relatives, 0, lastTime)...)
	if err != nil {
		return nil, err
	}
	for _, block := range catalog.Objects {
		emptyBefore = min(emptyBefore, block.FirstWindow, block.MinTime)
	}
	expired := selectExpired(candidates, emptyBefore-retentionSeconds)
	if len(expired) == 0 {
		interval := time.Duration(len(catalog.Objects)) * fullReadIntervalPerObject
		partition.nextFullReadTimes[index] = now + interval
	}
	return expired, nil
}
