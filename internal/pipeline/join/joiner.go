package join

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// A commit adds no further final or provisional window once it has maxCommitBytes of their tuples.
	maxCommitBytes = 64 << 20
	// A settled window whose input exceeds promptInputBytes is joined again once its tuples have grown by 1/growthDivisor.
	growthDivisor = 32
)

// Joiner evaluates the traces of one partition.
type Joiner struct{ step }

// NewJoiner returns the partition with the given index.
func NewJoiner(environment *state.Environment, objects *object.Client, rules *ruleset.Cache, index int) *Joiner {
	return &Joiner{step{environment: environment, objects: objects, rules: rules, kind: state.KindJoin, partition: index}}
}

// joinPlan is one commit of a Joiner.
type joinPlan struct {
	*Joiner
	snapshot *state.Snapshot
	cursor   state.JoinCursor
	// reachSeconds is the distance up to which the rules of the windows that are not final read other windows.
	reachSeconds int64
	tuples       map[int64][]section // By window.
	// windows holds those to join, in ascending order.
	windows []int64
	deleted []*state.Object
}

// Advance commits the outputs that are due, and deletes the objects that no task needs any longer.
func (joiner *Joiner) Advance(snapshot *state.Snapshot) error {
	snapshot = snapshot.WithResults()
	previous := snapshot.Cursors.Join[joiner.partition]
	if previous.Revision < joiner.committedRevision {
		return nil
	}
	plan := &joinPlan{
		Joiner: joiner, snapshot: snapshot, cursor: previous,
		reachSeconds: snapshot.Schedule.FindJoinWindowsFrom(previous.FinalBefore) * snapshot.Settings.WindowSeconds(),
	}
	firstWindow := snapshot.FindNextJoinWindow(previous.FinalBefore)
	plan.selectDeletions(firstWindow)
	if firstWindow < snapshot.Coordinator.FixedBefore {
		plan.selectWindows(firstWindow)
	}
	if haveSameBoundaries(&plan.cursor, &previous) && len(plan.windows)+len(plan.deleted) == 0 {
		return nil
	}
	return joiner.commitCursor(snapshot, &plan.cursor, plan.addEffects)
}

// selectDeletions needs the first window whose output is not final. A later apply needs no tuple of a sealed window,
// because that window is fixed.
func (plan *joinPlan) selectDeletions(firstWindow int64) {
	tuplesEnd := min(firstWindow-plan.reachSeconds, plan.snapshot.Cursors.Merge[plan.partition].SealedBefore)
	for _, stored := range plan.listObjects(plan.snapshot, state.CollectionTuples) {
		if stored.MaxTime < tuplesEnd {
			plan.deleted = append(plan.deleted, stored)
		}
	}
	for _, stored := range plan.listObjects(plan.snapshot, state.CollectionJoined) {
		if stored.FirstWindow < plan.snapshot.FindJoinSealedBoundary() {
			plan.deleted = append(plan.deleted, stored)
		}
	}
	plan.deleted = plan.deleted[:min(len(plan.deleted), maxDeletedCount)]
}

// findSettledTarget returns the end of the windows that a join would now settle.
func findSettledTarget(snapshot *state.Snapshot) int64 {
	progress := snapshot.FindProgress(state.KindMerge)
	progress.CoveredTime -= state.JoinSettleSeconds
	return min(progress.FindSettledBoundary(snapshot.Settings), snapshot.FindSettledBoundary(), snapshot.Coordinator.FixedBefore)
}

// listNeighborhood returns the tuples that the windows from first to last may read.
func (plan *joinPlan) listNeighborhood(first, last, reachSeconds int64) (sections []section) {
	for window := first - reachSeconds; window <= last+reachSeconds; window += plan.snapshot.Settings.WindowSeconds() {
		sections = append(sections, plan.tuples[window]...)
	}
	return sections
}

// commitQuota limits the windows of one kind in a commit.
type commitQuota struct{ windowCount, byteCount int64 }

func (quota *commitQuota) addWindow(byteCount int64) (hasRoom bool) {
	if quota.windowCount == maxWindowCount || quota.byteCount >= maxCommitBytes {
		return false
	}
	quota.windowCount, quota.byteCount = quota.windowCount+1, quota.byteCount+byteCount
	return true
}

// selectWindows sets windows, and advances the cursor as far as they allow. Final and provisional windows have separate
// quotas, so a backlog of one kind does not stop the other.
func (plan *joinPlan) selectWindows(firstWindow int64) {
	snapshot, cursor := plan.snapshot, &plan.cursor
	cursor.SettledBefore, plan.tuples = snapshot.FindJoinSettledBefore(cursor), map[int64][]section{}
	for _, stored := range plan.listObjects(snapshot, state.CollectionTuples) {
		for _, listed := range stored.Sections {
			plan.tuples[listed.Time] = append(plan.tuples[listed.Time], section{listed, stored})
		}
	}
	finalBefore, settledBefore := snapshot.Cursors.Merge[plan.partition].SealedBefore-plan.reachSeconds, findSettledTarget(snapshot)
	inputs := map[int64]state.JoinInput{}
	maps.Copy(inputs, cursor.Inputs)
	var finalQuota, provisionalQuota commitQuota
	for _, window := range slices.Sorted(maps.Keys(plan.tuples)) {
		if window < firstWindow || snapshot.FindNextJoinWindow(window) != window {
			continue
		}
		sections, previous := plan.listNeighborhood(window, window, plan.reachSeconds), inputs[window]
		current := state.JoinInput{Hash: hashSections(sections), Bytes: sumBytes(plan.tuples[window])}
		if current.Hash == previous.Hash {
			continue
		}
		isSelected := window < finalBefore && finalQuota.addWindow(current.Bytes)
		if !isSelected {
			finalBefore = min(finalBefore, window)
			isSettling := cursor.SettledBefore <= window && window < settledBefore
			hasGrown := window < cursor.SettledBefore && current.Bytes-previous.Bytes > previous.Bytes/growthDivisor
			isSelected = (isSettling || hasGrown || sumBytes(sections) <= promptInputBytes) && provisionalQuota.addWindow(current.Bytes)
			if isSettling && !isSelected {
				settledBefore = window
			}
		}
		if isSelected {
			plan.windows, inputs[window] = append(plan.windows, window), current
		}
	}
	advanceCursor(snapshot, cursor, firstWindow, finalBefore, settledBefore)
	maps.DeleteFunc(inputs, func(window int64, _ state.JoinInput) bool { return window < cursor.FinalBefore })
	cursor.Inputs = inputs
}

func (plan *joinPlan) addEffects(attempt *task.Attempt) error {
	for _, stored := range plan.deleted {
		attempt.Delete(stored.Key)
	}
	for _, stored := range plan.listObjects(plan.snapshot, state.CollectionJoined) {
		if slices.Contains(plan.windows, stored.FirstWindow) {
			attempt.Delete(stored.Key)
		}
	}
	rulePlans := make([]*neighborhood.Plan, len(plan.windows))
	for index, window := range plan.windows {
		var isAvailable bool
		if rulePlans[index], isAvailable = plan.rules.FindJoinPlan(plan.snapshot.Schedule, window); !isAvailable {
			return fmt.Errorf("a rule set of window %d is not loaded", window)
		}
	}
	// Consecutive windows with the same rules share one pass over the tuples.
	for start, end := 0, 1; start < len(plan.windows); start, end = end, end+1 {
		for end < len(plan.windows) && rulePlans[end] == rulePlans[start] &&
			plan.windows[end] == plan.windows[end-1]+plan.snapshot.Settings.WindowSeconds() {
			end++
		}
		if rulePlans[start] != nil {
			if err := plan.joinWindows(attempt, rulePlans[start], plan.windows[start:end]); err != nil {
				return fmt.Errorf("join the windows from %d to %d: %w", plan.windows[start], plan.windows[end-1], err)
			}
		}
	}
	return nil
}

// joinWindows adds the outputs of consecutive windows.
func (plan *joinPlan) joinWindows(attempt *task.Attempt, rulePlan *neighborhood.Plan, windows []int64) error {
	windowSeconds, first, last := plan.snapshot.Settings.WindowSeconds(), windows[0], windows[len(windows)-1]
	sections := plan.listNeighborhood(first, last, rulePlan.FindMaxJoinWindows()*windowSeconds)
	tables, err := plan.openTables(sections)
	if err != nil {
		return err
	}
	writers := newWindowWriters(attempt, rulePlan, plan.snapshot.Settings, plan.partition, windows)
	request := writers.buildRequest()
	for index, table := range tables {
		request.Inputs = append(request.Inputs, neighborhood.Input{Window: sections[index].Time, Table: table})
	}
	if err := rulePlan.Join(request); err != nil {
		return err
	}
	return writers.finish()
}
