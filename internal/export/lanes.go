package export

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// maxRunningLaneCount bounds the memory of a partition's scans. Further lanes alternate, a window at a time.
	maxRunningLaneCount = 4
	// A commit is repeated if another lane's came first.
	maxCommitAttemptCount = 4 * maxRunningLaneCount
	// absentLaneRevision is the revision of a lane without an entry, because 0 means that the export has no record.
	absentLaneRevision meta.Revision = 1
)

// laneSet runs the lanes of one partition of a large-rule export, each in its own goroutine.
type laneSet struct {
	// template is the source of the partition itself, which sends nothing.
	template *windowSource

	mutex sync.Mutex
	lanes map[string]*runningLane // By rule name.
}

// runningLane is a lane and its latest attempt. laneSet.mutex protects the fields of that attempt.
type runningLane struct {
	*Partition
	isRunning bool
	startTime time.Duration
	err       error
}

func (set *laneSet) newLane(ruleName string) *Partition {
	copied := *set.template
	copied.Partition = newPartition(copied.environment, copied.objects, copied.kind, copied.index, copied.send)
	source := &largeSource{&copied, ruleName}
	copied.source, copied.lane = source, source
	return copied.Partition
}

// startLanes starts the attempts that are due, and does not wait for them. It returns an error of the previous ones.
func (set *laneSet) startLanes(snapshot *state.Snapshot, isAssigned bool) (failure error) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	source, isNeeded := set.template, map[string]bool{}
	for _, rule := range snapshot.Cursors.Exports[source.mainKind][source.index].Export.DeferredRules {
		if isNeeded[rule.Name] = isAssigned; isAssigned && set.lanes[rule.Name] == nil {
			set.lanes[rule.Name] = &runningLane{Partition: set.newLane(rule.Name)}
		}
	}
	maps.DeleteFunc(set.lanes, func(name string, lane *runningLane) bool { return !isNeeded[name] && !lane.isRunning })
	var dueLanes []*runningLane
	runningCount, scheduler := 0, source.environment.Scheduler
	for _, name := range slices.Sorted(maps.Keys(set.lanes)) {
		lane := set.lanes[name]
		switch {
		case lane.isRunning:
			runningCount++
		case lane.prepareAttempt(snapshot, true):
			dueLanes = append(dueLanes, lane)
		default:
			lane.err = lane.failure
		}
		if failure == nil && lane.err != nil {
			failure = fmt.Errorf("rule %q: %w", name, lane.err)
		}
	}
	slices.SortStableFunc(dueLanes, func(left, right *runningLane) int {
		return cmp.Compare(left.startTime, right.startTime)
	})
	for _, lane := range dueLanes[:min(len(dueLanes), maxRunningLaneCount-runningCount)] {
		lane.isRunning, lane.startTime = true, scheduler.Uptime()
		scheduler.Go(func() {
			lane.runAttempt(snapshot)
			set.mutex.Lock()
			defer set.mutex.Unlock()
			lane.isRunning, lane.err = false, lane.failure
		})
	}
	return failure
}

// listLanes returns the lanes in the order of their names. set may be nil.
func (set *laneSet) listLanes() (lanes []*Partition) {
	if set == nil {
		return nil
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(set.lanes)) {
		lanes = append(lanes, set.lanes[name].Partition)
	}
	return lanes
}

// extractCursor presents the lane's entry in the partition's record as a cursor.
func (source largeSource) extractCursor(record *state.ExportCursor) *state.ExportCursor {
	if record.Revision == 0 {
		return record
	}
	entry := record.Export.Lanes[source.ruleName]
	cursor := &state.ExportCursor{Export: record.Export}
	cursor.Revision = cmp.Or(entry.Revision, absentLaneRevision)
	cursor.Export.Sequence, cursor.Export.LastItemID = entry.Sequence, entry.LastItemID
	return cursor
}

// readRecord returns a zero cursor if the partition has none of that kind.
func (source largeSource) readRecord(kind state.Kind) (*state.ExportCursor, error) {
	records, err := state.ReadRecords[state.ExportCursor](source.environment.Meta, kind.FormatName(source.index).Range())
	if len(records) == 0 {
		return &state.ExportCursor{}, err
	}
	return records[0], err
}

// commitEntry fails if the lane's entry has changed since previous, whatever the other lanes have committed.
func (source largeSource) commitEntry(previous *state.ExportCursor, position state.ExportPosition) (meta.Revision, error) {
	for range maxCommitAttemptCount {
		record, err := source.readRecord(source.kind)
		if err != nil {
			return 0, err
		}
		if source.extractCursor(record).Revision != previous.Revision {
			break
		}
		next := record.Export
		if next.Lanes, err = source.selectNeededEntries(record); err != nil {
			return 0, err
		}
		next.Lanes[source.ruleName] = state.LanePosition{
			Sequence: position.Sequence, LastItemID: position.LastItemID, Revision: record.Revision,
		}
		addLoss(&next.Rejection, previous.Export.Rejection, position.Rejection)
		addLoss(&next.SkippedWindows, previous.Export.SkippedWindows, position.SkippedWindows)
		_, err = source.beginAttempt(record.Revision).Commit(state.ExportCursor{Export: next})
		if !errors.Is(err, meta.ErrConflict) {
			return record.Revision, err
		}
	}
	return 0, meta.ErrConflict
}

// selectNeededEntries returns the entries of the lanes for which the main cursor, read after record, has a rule.
// A later deferral begins after every window that an omitted lane has sent.
func (source largeSource) selectNeededEntries(record *state.ExportCursor) (map[string]state.LanePosition, error) {
	mainRecord, err := source.readRecord(source.mainKind)
	entries := map[string]state.LanePosition{}
	for _, rule := range mainRecord.Export.DeferredRules {
		if entry, exists := record.Export.Lanes[rule.Name]; exists {
			entries[rule.Name] = entry
		}
	}
	return entries, err
}

// addLoss adds to total what one lane has lost between previous and current.
func addLoss(total *state.ExportLoss, previous, current state.ExportLoss) {
	if count := current.TotalCount - previous.TotalCount; count > 0 {
		total.AddCount(count, current.LastTime)
		total.LastMessage = current.LastMessage
	}
}
