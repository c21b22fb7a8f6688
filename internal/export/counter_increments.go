package export

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/export/counter"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// One commit reads the late spans of up to maxLateWindowCount windows. The limit on series allows at least
	// minLateWindowCount, so that it catches up with sealing.
	maxLateWindowCount, minLateWindowCount = 24, 2
	// promptRunBytes is the size of the changed runs that are read for each window end, whatever their age.
	promptRunBytes = 1 << 20
)

// windowCollection is stage 1 of counterSource.
type windowCollection struct {
	*counterSource
	snapshot  *state.Snapshot
	attempt   *task.Attempt
	collector *counter.Collector
	windowEnd int64
	// counted holds the partition's objects of counter.TableWindows, by window end.
	counted map[int64]*state.Object
}

func (source *counterSource) collectIncrements(snapshot *state.Snapshot, attempt *task.Attempt, position *state.ExportPosition) error {
	snapshot, err := snapshot.ReadObjects(source.environment.Meta,
		state.CollectionCounters.SelectPartition(source.index).Range(), state.CollectionRuns.SelectPartition(source.index).Range(),
		state.CollectionProvisional.SelectPartition(source.index).Range())
	if err != nil {
		return err
	}
	collection := &windowCollection{
		counterSource: source, snapshot: snapshot, attempt: attempt, windowEnd: position.Sequence, counted: map[int64]*state.Object{},
		collector: counter.NewCollector(source.limits, snapshot.Settings.CountMergePartitions()),
	}
	for _, stored := range snapshot.ListObjects(selectCounterObjects(source.index, counter.TableWindows)) {
		collection.counted[stored.MaxTime] = stored
	}
	if position.Counters.SealedEnd, err = collection.addWindows(position.Counters.SealedEnd); err != nil {
		return err
	}
	if position.Counters.JoinedEnd, err = collection.addJoinedWindows(cmp.Or(position.Counters.JoinedEnd, position.Counters.Origin.SealedEnd)); err != nil {
		return err
	}
	omittedUntil := map[string]int64{}
	maps.Copy(omittedUntil, position.Counters.OmittedUntil)
	maps.DeleteFunc(omittedUntil, func(_ string, end int64) bool { return end <= position.Sequence })
	for _, rule := range collection.collector.ListOmittedRules() {
		omittedUntil[rule.Name] = position.Sequence + rule.IntervalSeconds
	}
	position.Counters.Stage, position.Counters.OmittedUntil = state.CounterStageCollected, omittedUntil
	position.Counters.IsWithheld = snapshot.IsWithheld(position.Sequence-snapshot.Settings.WindowSeconds(), position.Sequence)
	return collection.replaceIncrements()
}

// addWindows adds the newest window, and the late spans of those after sealedEnd. It returns the new SealedEnd.
func (collection *windowCollection) addWindows(sealedEnd int64) (int64, error) {
	windowSeconds := collection.snapshot.Settings.WindowSeconds()
	lastSealedEnd := collection.snapshot.Cursors.Merge[collection.index].SealedBefore
	var err error
	lateCount := 0
	canContinue := func() bool {
		return err == nil && (lateCount < minLateWindowCount || (lateCount < maxLateWindowCount && !collection.collector.IsFull()))
	}
	for ; canContinue() && sealedEnd < min(lastSealedEnd, collection.windowEnd-windowSeconds); lateCount++ {
		sealedEnd += windowSeconds
		err = collection.addWindow(sealedEnd, true)
	}
	if collection.windowEnd <= lastSealedEnd && sealedEnd == collection.windowEnd-windowSeconds {
		sealedEnd = collection.windowEnd
	}
	if err == nil {
		err = collection.addWindow(collection.windowEnd, sealedEnd == collection.windowEnd)
	}
	for _, windowEnd := range collection.listChangedWindows(max(sealedEnd, lastSealedEnd)) {
		if !canContinue() {
			break
		}
		err, lateCount = collection.addWindow(windowEnd, false), lateCount+1
	}
	return sealedEnd, err
}

// listChangedWindows returns the unsealed windows that are due for a comparison, newest first. With much traffic every
// open window gains spans all the time, so beyond promptRunBytes a window is only due at an age of 1, 2, 4... windows.
func (collection *windowCollection) listChangedWindows(sealedEnd int64) (windowEnds []int64) {
	runBytes, isChanged := map[int64]int64{}, map[int64]bool{}
	for _, run := range collection.snapshot.ListObjects(state.CollectionRuns.SelectPartition(collection.index)) {
		for _, section := range run.Sections {
			var guard state.Guard // The counted rows include every run that was committed by its revision.
			if counted := collection.counted[section.Time]; counted != nil {
				guard, _ = state.ParseObjectGuard(counted.Name)
			}
			runBytes[section.Time] += section.Size
			isChanged[section.Time] = isChanged[section.Time] || run.Revision > guard.Revision
		}
	}
	for _, large := range collection.snapshot.LargeWindows {
		if large.Partition == collection.index {
			runBytes[large.End], isChanged[large.End] = promptRunBytes+1, true
		}
	}
	remainingBytes := int64(promptRunBytes)
	for _, windowEnd := range slices.Backward(slices.Sorted(maps.Keys(runBytes))) {
		switch age := (collection.windowEnd - windowEnd) / collection.snapshot.Settings.WindowSeconds(); {
		case age <= 0 || windowEnd <= sealedEnd || !isChanged[windowEnd]:
		case bits.OnesCount64(uint64(age)) == 1:
			windowEnds = append(windowEnds, windowEnd)
		case runBytes[windowEnd] <= remainingBytes:
			windowEnds, remainingBytes = append(windowEnds, windowEnd), remainingBytes-runBytes[windowEnd]
		}
	}
	return windowEnds
}

// addJoinedWindows adds the rules across spans in the windows after joinedEnd that have settled for them, and returns the
// new JoinedEnd. Each window counts once, because a late span can lower a row, and a counter cannot fall.
func (collection *windowCollection) addJoinedWindows(joinedEnd int64) (int64, error) {
	snapshot, windowSeconds := collection.snapshot, collection.snapshot.Settings.WindowSeconds()
	lastEnd := min(snapshot.FindJoinSettledBoundary(), collection.windowEnd)
	for count := 0; joinedEnd < lastEnd && count < maxLateWindowCount && (count < minLateWindowCount || !collection.collector.IsFull()); count++ {
		windowEnd := joinedEnd + windowSeconds
		loaded, err := collection.rules.loadRules(snapshot, windowEnd)
		if err != nil {
			return 0, err
		}
		if slices.ContainsFunc(loaded.versions, func(rule ruleVersion) bool { return rule.IsJoin() && rule.isVisible(windowEnd) }) {
			if snapshot.IsWithheld(joinedEnd, windowEnd) {
				break
			}
			if _, err := collection.compareRows(loaded, true, nil); err != nil {
				return 0, err
			}
		}
		joinedEnd = windowEnd
	}
	return joinedEnd, nil
}

// addWindow keeps the window's rows for the next comparison, unless this one isFinal.
func (collection *windowCollection) addWindow(windowEnd int64, isFinal bool) error {
	loaded, err := collection.rules.loadRules(collection.snapshot, windowEnd)
	if err != nil {
		return err
	}
	counted, err := collection.compareRows(loaded, false, collection.counted[windowEnd])
	if err != nil {
		return err
	}
	if isFinal {
		counted = nil
	}
	return replaceObject(collection.attempt, selectCounterObjects(collection.index, counter.TableWindows), collection.counted[windowEnd], counted, windowEnd)
}

// compareRows adds what the rules across spans, or else the others, have gained since previous, which may be nil.
// It returns the table that replaces previous.
func (collection *windowCollection) compareRows(loaded *windowRules, isJoin bool, previous *state.Object) (_ []byte, err error) {
	store, snapshot, windowEnd := collection.environment.Meta, collection.snapshot, loaded.windowEnd
	if windowEnd <= snapshot.Cursors.Merge[collection.index].SealedBefore {
		if snapshot, err = snapshot.ReadObjectsByTime(store, state.CollectionResults.SelectPartition(collection.index), windowEnd, windowEnd); err != nil {
			return nil, err
		}
	}
	snapshot, err = snapshot.ReadShards(store, func(large *state.LargeWindow) bool {
		return large.Partition == collection.index && large.End == windowEnd
	})
	if err != nil {
		return nil, err
	}
	rows, err := (&windowScan{objects: collection.objects, snapshot: snapshot, rules: loaded}).openRows(collection.index, windowEnd)
	if err != nil {
		return nil, err
	}
	window := counter.Window{ScanRule: rows.scanVersion, HasExemplars: windowEnd == collection.windowEnd}
	for _, rule := range loaded.versions {
		if rule.IsJoin() == isJoin && rule.isVisible(windowEnd) {
			window.Rules = append(window.Rules, rule.Rule)
		}
	}
	if window.Counted, err = collection.openTable(previous); err != nil {
		return nil, err
	}
	return collection.collector.AddWindow(window)
}

func (collection *windowCollection) replaceIncrements() error {
	name := selectCounterObjects(collection.index, counter.TableIncrements)
	for _, stored := range collection.snapshot.ListObjects(name) {
		collection.attempt.Delete(stored.Key)
	}
	var sections []task.Item
	for _, table := range collection.collector.BuildIncrements() {
		sections = append(sections, task.Item{Time: collection.windowEnd, Data: table})
	}
	if !slices.ContainsFunc(sections, func(section task.Item) bool { return len(section.Data) > 0 }) {
		return nil
	}
	return collection.attempt.AddSections(name, sections)
}

// versionRows presents the selected version of windowRows as group keys with their final values.
type versionRows struct {
	*windowRows
	hasStarted bool
}

// scanVersion selects a version. Successive calls need ascending versions.
func (window *windowRows) scanVersion(version rules.Version) sortedtable.Iterator {
	window.selectVersion(version)
	return &versionRows{windowRows: window}
}

func (rows *versionRows) Next() bool {
	if rows.hasStarted {
		rows.advanceRow()
	}
	rows.hasStarted = true
	return rows.hasRow()
}

func (rows *versionRows) Key() []byte   { return rows.getGroupKey() }
func (rows *versionRows) Value() []byte { return rows.rows.Value() }
func (rows *versionRows) Err() error    { return rows.getError() }
