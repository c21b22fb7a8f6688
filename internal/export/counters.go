package export

import (
	"maps"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/export/counter"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

func selectCounterObjects(partition int, name string) state.Collection {
	return state.CollectionCounters.SelectPartition(partition) + state.Collection("."+name)
}

// counterSource sends cumulative series. For each window end, a partition commits the stages of state.CounterStage:
//
//  1. It collects the increments of its merge partition: all of the window, and what earlier windows have gained.
//  2. Once all partitions have, it applies the increments of its own series to their totals. A series belongs to a
//     partition by its labels, so it stays there when a new rule version moves its rows.
//  3. It sends a zero for each new series.
//  4. It sends the totals, and continues with the next window end once all partitions have applied this one.
//
// Each commit replaces the objects and the cursor together, so every increment counts once, and each attempt sends the
// same samples. The commit between 3 and 4 makes a repeated sample the newest of its series, which Prometheus accepts.
// Nothing is collected while the destination is down: the backlog is read from the sealed results afterward.
type counterSource struct {
	*windowSource
	limits counter.Limits
}

// hasRunEnded is also true once the metadata has lost writes, because the receiver may have newer and higher samples.
func hasRunEnded(snapshot *state.Snapshot, origin state.CounterOrigin) bool {
	return origin == state.CounterOrigin{} || snapshot.MayLackWritesAfter(origin.Revision)
}

// listCounterCursors returns nil unless all partitions belong to one run of the export.
func listCounterCursors(snapshot *state.Snapshot) []state.ExportCursor {
	cursors := snapshot.Cursors.Exports[state.KindWriteCounters]
	origin := cursors[0].Export.Counters.Origin
	isOtherRun := func(cursor state.ExportCursor) bool { return cursor.Export.Counters.Origin != origin }
	if hasRunEnded(snapshot, origin) || slices.ContainsFunc(cursors, isOtherRun) {
		return nil
	}
	return cursors
}

// haveCountersReached reports whether all partitions have committed stage for windowEnd.
func haveCountersReached(snapshot *state.Snapshot, windowEnd int64, stage state.CounterStage) bool {
	cursors := listCounterCursors(snapshot)
	return cursors != nil && !slices.ContainsFunc(cursors, func(cursor state.ExportCursor) bool {
		return cursor.Export.Sequence < windowEnd || (cursor.Export.Sequence == windowEnd && cursor.Export.Counters.Stage < stage)
	})
}

// findStart gives all partitions the origin that partition 0 has chosen. A cluster that has sealed nothing counts all
// its spans. In any other, the earlier open windows would appear as a burst of late spans.
func (source *counterSource) findStart(snapshot *state.Snapshot) (position state.ExportPosition, isKnown bool) {
	origin := snapshot.Cursors.Exports[state.KindWriteCounters][0].Export.Counters.Origin
	if source.index == 0 {
		now := max(snapshot.Settings.AlignToWindow(snapshot.Coordinator.ClusterTime), snapshot.FindSettledBoundary())
		origin = state.CounterOrigin{Revision: snapshot.Revision, FirstEnd: now + snapshot.Settings.WindowSeconds(), SealedEnd: now}
		if firstWindow := snapshot.Coordinator.FirstWindow; snapshot.FindSealedBoundary() == firstWindow {
			origin.SealedEnd = firstWindow
			origin.FirstEnd = max(now, firstWindow+snapshot.Settings.WindowSeconds())
		} else if snapshot.Coordinator.AwaitsClocks || snapshot.MayLackWritesAfter(snapshot.Coordinator.Revision) {
			return position, false // The cluster time may precede samples that an earlier run has sent.
		}
	}
	position = state.ExportPosition{Sequence: origin.FirstEnd, Counters: state.CounterPosition{Origin: origin, SealedEnd: origin.SealedEnd}}
	return position, !hasRunEnded(snapshot, origin)
}

func (source *counterSource) isDue(snapshot *state.Snapshot) bool {
	position := source.getCursor(snapshot).Export
	return listCounterCursors(snapshot) != nil &&
		(position.Counters.Stage != state.CounterStageIdle || position.Sequence <= source.findLastWindowEnd(snapshot))
}

func (source *counterSource) findUnit(snapshot *state.Snapshot) (*unit, error) {
	if !source.isDue(snapshot) {
		return nil, nil
	}
	position, windowSeconds := source.getCursor(snapshot).Export, snapshot.Settings.WindowSeconds()
	windowEnd := position.Sequence
	next := &unit{sequence: windowEnd, nextSequence: windowEnd, lagSeconds: max(source.findLastWindowEnd(snapshot)-windowEnd, 0)}
	source.recordDueUnit(next, source.environment.Scheduler.Uptime())
	switch position.Counters.Stage {
	case state.CounterStageIdle:
		if !haveCountersReached(snapshot, windowEnd-windowSeconds, state.CounterStageApplied) {
			return nil, errAwaitsPartitions
		}
		next.compute = source.collectIncrements
	case state.CounterStageCollected:
		if !haveCountersReached(snapshot, windowEnd, state.CounterStageCollected) {
			return nil, errAwaitsPartitions
		}
		next.compute = source.applyIncrements
	default:
		source.planSamples(snapshot, next)
	}
	return next, nil
}

// openTable returns an empty table for a nil object.
func (source *counterSource) openTable(stored *state.Object) (*sortedtable.Reader, error) {
	if stored == nil {
		return sortedtable.OpenBytes(nil)
	}
	return source.objects.OpenTableForScan(stored, stored.SelectWhole())
}

// findTotals returns nil if the partition has no series. snapshot needs the partition's objects.
func (source *counterSource) findTotals(snapshot *state.Snapshot) *state.Object {
	for _, stored := range snapshot.ListObjects(selectCounterObjects(source.index, counter.TableTotals)) {
		return stored
	}
	return nil
}

// replaceObject deletes previous unless it is nil, and adds data unless it is empty.
func replaceObject(attempt *task.Attempt, collection state.Collection, previous *state.Object, data []byte, windowEnd int64) error {
	if previous != nil {
		attempt.Delete(previous.Key)
	}
	if len(data) == 0 {
		return nil
	}
	return attempt.AddSections(collection, []task.Item{{Time: windowEnd, Data: data}})
}

func (source *counterSource) applyIncrements(snapshot *state.Snapshot, attempt *task.Attempt, position *state.ExportPosition) error {
	ranges := []meta.Range{selectCounterObjects(source.index, counter.TableTotals).Range()}
	for partition := range snapshot.Settings.CountMergePartitions() {
		ranges = append(ranges, selectCounterObjects(partition, counter.TableIncrements).Range())
	}
	snapshot, err := snapshot.ReadObjects(source.environment.Meta, ranges...)
	if err != nil {
		return err
	}
	loaded, err := source.rules.loadRules(snapshot, position.Sequence)
	if err != nil {
		return err
	}
	update := counter.Update{WindowEnd: position.Sequence, Rules: loaded.indexActiveRules(), Limits: source.limits}
	for _, name := range listOmittedCounterRules(snapshot) {
		delete(update.Rules, name)
	}
	if update.Increments, err = source.openIncrements(snapshot); err != nil {
		return err
	}
	previous := source.findTotals(snapshot)
	if update.Totals, err = source.openTable(previous); err != nil {
		return err
	}
	totals, hasNewSeries, err := counter.ApplyIncrements(update)
	if err != nil {
		return err
	}
	// The missing streams can return between two partitions' collections, and each total has increments of both.
	position.Counters.IsWithheld = slices.ContainsFunc(snapshot.Cursors.Exports[state.KindWriteCounters],
		func(cursor state.ExportCursor) bool { return cursor.Export.Counters.IsWithheld })
	if position.Counters.Stage = state.CounterStageAnnounced; hasNewSeries {
		position.Counters.Stage = state.CounterStageApplied
	}
	return replaceObject(attempt, selectCounterObjects(source.index, counter.TableTotals), previous, totals, position.Sequence)
}

func (source *counterSource) openIncrements(snapshot *state.Snapshot) (tables []*sortedtable.Reader, err error) {
	for partition := range snapshot.Settings.CountMergePartitions() {
		for _, stored := range snapshot.ListObjects(selectCounterObjects(partition, counter.TableIncrements)) {
			if section := stored.Sections[source.index]; section.Size > 0 {
				table, err := source.objects.OpenTableForScan(stored, section)
				if err != nil {
					return nil, err
				}
				tables = append(tables, table)
			}
		}
	}
	return tables, nil
}

// listOmittedCounterRules returns the sorted names of the rules that exceed a limit in any partition.
func listOmittedCounterRules(snapshot *state.Snapshot) (names []string) {
	for _, cursor := range snapshot.Cursors.Exports[state.KindWriteCounters] {
		names = slices.AppendSeq(names, maps.Keys(cursor.Export.Counters.OmittedUntil))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// findUnsentCounterEnd returns the oldest window end whose counters are unsent, or math.MaxInt64.
func findUnsentCounterEnd(snapshot *state.Snapshot) int64 {
	if listCounterCursors(snapshot) == nil {
		return math.MaxInt64
	}
	return findSlowestWindowEnd(snapshot, state.KindWriteCounters)
}

// deleteEndedCounters deletes the objects and then the cursor of each partition that belongs to no valid run. A run ends
// with its export, and when hasRunEnded is true for any cursor. Partition 0 is first, so no other rejoins that run.
func deleteEndedCounters(environment *state.Environment, snapshot *state.Snapshot) error {
	cursors := snapshot.Cursors.Exports[state.KindWriteCounters]
	hasEnded := !snapshot.IsExportEnabled(state.KindWriteCounters) || slices.ContainsFunc(cursors, func(cursor state.ExportCursor) bool {
		return cursor.Revision != 0 && hasRunEnded(snapshot, cursor.Export.Counters.Origin)
	})
	for index, cursor := range cursors {
		if cursor.Revision == 0 || (!hasEnded && cursor.Export.Counters.Origin == cursors[0].Export.Counters.Origin) {
			continue
		}
		objects, err := state.ReadRecords[state.Object](environment.Meta, state.CollectionCounters.SelectPartition(index).Range())
		if err != nil {
			return err
		}
		attempt, next := task.Begin(environment, nil, state.KindWriteCounters.FormatName(index), cursor.Revision), any(nil)
		if len(objects) > task.MaxDeletedObjects {
			objects, next = objects[:task.MaxDeletedObjects], state.ExportCursor{}
		}
		for _, stored := range objects {
			attempt.Delete(stored.Key)
		}
		if _, err := attempt.Commit(next); err != nil {
			return err
		}
	}
	return nil
}
