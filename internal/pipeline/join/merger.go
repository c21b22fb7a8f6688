package join

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// Merger merges the residuals of one partition of groups from all partitions of join.
type Merger struct{ step }

// NewMerger returns the partition with the given index.
func NewMerger(environment *state.Environment, objects *object.Client, rules *ruleset.Cache, index int) *Merger {
	return &Merger{step{environment: environment, objects: objects, rules: rules, kind: state.KindJoinMerge, partition: index}}
}

// mergePlan is one commit of a Merger.
type mergePlan struct {
	*Merger
	snapshot *state.Snapshot
	previous state.JoinCursor
	cursor   state.JoinCursor
	// inputs holds the residuals of each unsealed rule window, by its end: the outputs of join for the cluster windows
	// from previous.FinalBefore on, and in state.CollectionJoinRuns those for earlier ones. The latter have no FirstWindow.
	inputs map[int64][]section
	// refreshedEnds holds the ends whose provisional rows are replaced.
	refreshedEnds []int64
}

// Advance commits the sealed and provisional rows that are due.
func (merger *Merger) Advance(snapshot *state.Snapshot) error {
	snapshot = snapshot.WithResults()
	previous := snapshot.Cursors.JoinMerge[merger.partition]
	firstWindow := snapshot.FindNextJoinWindow(previous.FinalBefore)
	if previous.Revision < merger.committedRevision || firstWindow >= snapshot.Coordinator.FixedBefore {
		return nil
	}
	plan := &mergePlan{Merger: merger, snapshot: snapshot, previous: previous, cursor: previous, inputs: map[int64][]section{}}
	plan.listInputs()
	finalBefore, settledBefore := snapshot.FindJoinProgress(snapshot.Cursors.Join)
	plan.cursor.SettledBefore = snapshot.FindJoinSettledBefore(&previous)
	finalBefore = plan.limitSealing(min(finalBefore, snapshot.FindSealedBoundary()))
	settledBefore = plan.selectRefreshes(max(finalBefore, previous.FinalBefore), min(settledBefore, snapshot.FindSettledBoundary()))
	advanceCursor(snapshot, &plan.cursor, firstWindow, finalBefore, settledBefore)
	if haveSameBoundaries(&plan.cursor, &previous) && len(plan.refreshedEnds) == 0 {
		return nil
	}
	return merger.commitCursor(snapshot, &plan.cursor, plan.addEffects)
}

func (plan *mergePlan) listInputs() {
	for _, stored := range plan.listObjects(plan.snapshot, state.CollectionJoinRuns) {
		for _, listed := range stored.Sections {
			plan.inputs[listed.Time] = append(plan.inputs[listed.Time], section{listed, stored})
		}
	}
	for _, stored := range plan.snapshot.ListObjects(state.CollectionJoined) {
		for _, listed := range stored.Sections {
			if listed.Partition == plan.partition && stored.FirstWindow >= plan.previous.FinalBefore {
				plan.inputs[listed.Time] = append(plan.inputs[listed.Time], section{listed, stored})
			}
		}
	}
}

// limitSealing returns how far toward boundary one commit can seal.
func (plan *mergePlan) limitSealing(boundary int64) int64 {
	if ends := slices.Sorted(maps.Keys(plan.inputs)); len(ends) > maxWindowCount {
		return min(boundary, ends[maxWindowCount-1])
	}
	return boundary
}

// selectRefreshes sets refreshedEnds and the cursor's inputs. It returns how far toward settledBefore that settles.
// A large input waits until all partitions of join have added a window.
func (plan *mergePlan) selectRefreshes(finalBefore, settledBefore int64) int64 {
	hashes := map[int64]state.JoinInput{}
	for end := range plan.inputs {
		hashes[end] = state.JoinInput{}
	}
	maps.Copy(hashes, plan.previous.Inputs)
	maps.DeleteFunc(hashes, func(end int64, _ state.JoinInput) bool { return end <= finalBefore })
	for _, end := range slices.Sorted(maps.Keys(hashes)) {
		sections := plan.inputs[end]
		hash := hashSections(sections)
		for _, version := range plan.snapshot.Schedule.ListAbandoned(end) {
			hash += uint64(version)
		}
		isUnsettled := func(input section) bool { return input.object.FirstWindow >= settledBefore }
		isSettling := func(input section) bool {
			return plan.cursor.SettledBefore <= input.object.FirstWindow && !isUnsettled(input)
		}
		isDue := sumBytes(sections) <= promptInputBytes || !slices.ContainsFunc(sections, isUnsettled) || slices.ContainsFunc(sections, isSettling)
		switch {
		case hash == hashes[end].Hash || !isDue:
		case len(plan.refreshedEnds) < maxWindowCount:
			plan.refreshedEnds, hashes[end] = append(plan.refreshedEnds, end), state.JoinInput{Hash: hash}
		default:
			settledBefore = min(settledBefore, end-plan.snapshot.Settings.WindowSeconds())
		}
	}
	plan.cursor.Inputs = hashes
	return settledBefore
}

func (plan *mergePlan) addEffects(attempt *task.Attempt) error {
	for _, stored := range plan.listObjects(plan.snapshot, state.CollectionProvisional) {
		if stored.MaxTime <= plan.cursor.FinalBefore || slices.Contains(plan.refreshedEnds, stored.MaxTime) {
			attempt.Delete(stored.Key)
		}
	}
	for _, end := range plan.refreshedEnds {
		if err := plan.addRows(attempt, state.CollectionProvisional, []int64{end}); err != nil {
			return fmt.Errorf("merge the provisional rows of window end %d: %w", end, err)
		}
	}
	if plan.cursor.FinalBefore == plan.previous.FinalBefore {
		return nil
	}
	ends := slices.Sorted(maps.Keys(plan.inputs))
	sealedCount, _ := slices.BinarySearch(ends, plan.cursor.FinalBefore+1)
	if err := plan.addRows(attempt, state.CollectionResults, ends[:sealedCount]); err != nil {
		return fmt.Errorf("seal the windows before %d: %w", plan.cursor.FinalBefore, err)
	}
	return plan.replaceRuns(attempt, ends[sealedCount:])
}

// scanRuns returns the rows of sections that belong to the rule window end, without those of abandoned rules.
func (plan *mergePlan) scanRuns(end int64, sections []section) (runs []sortedtable.Iterator, _ error) {
	tables, err := plan.openTables(sections)
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		runs = append(runs, merge.OmitVersions(table.Scan(nil, nil), plan.snapshot.Schedule.ListAbandoned(end)))
	}
	return runs, nil
}

// addRows writes the final rows of ends, which ascend, in the format of results.
func (plan *mergePlan) addRows(attempt *task.Attempt, collection state.Collection, ends []int64) error {
	versions := plan.rules.IndexVersions()
	var inputs []sortedtable.Iterator
	var contents state.Contents
	for _, end := range ends {
		runs, err := plan.scanRuns(end, plan.inputs[end])
		if err != nil {
			return err
		}
		inputs = append(inputs, merge.FinalizeRuns(runs, end, versions))
		contents.IncludeTime(end)
	}
	if collection == state.CollectionResults {
		contents.RecordSeal(&plan.snapshot.Coordinator)
	}
	return merge.AddResultRows(attempt, collection.SelectPartition(plan.partition), merge.NewResultsWriter(), sortedtable.Merge(inputs), contents)
}

// replaceRuns merges the final residuals of the rule windows that stay unsealed, because their interval is long.
func (plan *mergePlan) replaceRuns(attempt *task.Attempt, ends []int64) error {
	for _, stored := range plan.listObjects(plan.snapshot, state.CollectionJoinRuns) {
		attempt.Delete(stored.Key)
	}
	collection, remainingBytes := state.CollectionJoinRuns.SelectPartition(plan.partition), maxObjectBytes
	var items []task.Item
	for _, end := range ends {
		isProvisional := func(input section) bool { return input.object.FirstWindow >= plan.cursor.FinalBefore }
		runs, err := plan.scanRuns(end, slices.DeleteFunc(slices.Clone(plan.inputs[end]), isProvisional))
		if err != nil {
			return err
		}
		for rows, isFull := aggregate.MergeRows(runs), true; isFull; {
			var data []byte
			if data, isFull, err = aggregate.WriteRunPrefix(rows, remainingBytes); err != nil {
				return fmt.Errorf("merge the residuals of window end %d: %w", end, err)
			}
			if len(data) > 0 {
				items, remainingBytes = append(items, task.Item{Time: end, Data: data}), remainingBytes-len(data)
			}
			if isFull {
				if err := attempt.AddSections(collection, items); err != nil {
					return err
				}
				items, remainingBytes = nil, maxObjectBytes
			}
		}
	}
	return attempt.AddSections(collection, items)
}
