package state

import (
	"maps"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
)

// After the coordinator has extended the Layout, each parent forks: one commit of its decide narrows its range, and
// creates the cursors of its children. Until then the parent does a child's work, so a snapshot gives the child the
// parent's progress. A commit under such a cursor fails, because its record is absent.

// LogRange selects the log objects of Partition whose guards have revisions from FirstRevision to LastRevision.
type LogRange struct {
	Partition     int           `json:"partition"`
	FirstRevision meta.Revision `json:"first,omitempty"`
	LastRevision  meta.Revision `json:"last"`
}

// ContainsObject reports whether the range selects the log object name.
func (logs LogRange) ContainsObject(name string) bool {
	revision := ParseGuardRevision(name)
	return ParseObjectPartition(name) == logs.Partition && logs.FirstRevision <= revision && revision <= logs.LastRevision
}

// BuildChild returns, without counts, the cursor of a child of the partition parent, which has this cursor. The child
// inherits the parent's log up to the guard lastRevision.
func (cursor DecideCursor) BuildChild(parent int, lastRevision meta.Revision, splitCount int) DecideCursor {
	cursor.Counts, cursor.Attempt, cursor.SplitCount = nil, 0, splitCount
	cursor.InheritedLogs = append(slices.Clip(cursor.InheritedLogs), LogRange{Partition: parent, LastRevision: lastRevision})
	return cursor
}

// BuildChild returns the cursor of a child. The parent stores all of each output from before the split.
func (cursor StoreCursor) BuildChild(forkCut int64) StoreCursor {
	cursor.Counts, cursor.FirstDeferredWindow, cursor.PartialOutput, cursor.ForkCut = nil, NoWindow, PartialOutput{}, forkCut
	return cursor
}

// BuildChild returns the cursor of a child.
func (cursor CompactCursor) BuildChild() CompactCursor {
	cursor.Expiry.UnsentSpans, cursor.DetachedWindows = ExportLoss{}, nil
	return cursor
}

func (snapshot *Snapshot) deriveDecideCursor(layout Layout, partition int) DecideCursor {
	parent := partition % layout[len(layout)-2]
	cursor := snapshot.Cursors.Decide[parent].BuildChild(parent, math.MaxInt64, layout.CountSplits())
	cursor.IsDerived = true
	return cursor
}

// FindDecideCursor returns the cursor of a partition of the present layout or the next one, or else nil.
func (snapshot *Snapshot) FindDecideCursor(partition int) *DecideCursor {
	if partition < len(snapshot.Cursors.Decide) {
		return &snapshot.Cursors.Decide[partition]
	}
	if layout := snapshot.Settings.GetNextLayout(); layout.CountSplits() > 0 && partition < layout.CountPartitions() {
		return new(snapshot.deriveDecideCursor(layout, partition))
	}
	return nil
}

// AwaitsFork reports whether a partition of the layout has no cursors of its own yet.
func (snapshot *Snapshot) AwaitsFork(partition int) bool {
	return partition < len(snapshot.Cursors.Decide) && snapshot.Cursors.Decide[partition].IsDerived
}

// HasUnforkedPartition reports whether the latest split has yet to take effect in some partition.
func (snapshot *Snapshot) HasUnforkedPartition() bool {
	return slices.ContainsFunc(snapshot.Cursors.Decide, func(cursor DecideCursor) bool { return cursor.IsDerived })
}

// GetForkedLayout returns the layout without a split that some partition has yet to apply.
func (snapshot *Snapshot) GetForkedLayout() Layout {
	layout := snapshot.Settings.GetLayout()
	if snapshot.HasUnforkedPartition() {
		return layout.SelectPrefix(layout.CountSplits() - 1)
	}
	return layout
}

// completeCursors gives each partition of the layout its cursors. It modifies no slice, because snapshots share them.
func (snapshot *Snapshot) completeCursors() {
	layout, cursors := snapshot.Settings.GetLayout(), &snapshot.Cursors
	count := layout.CountPartitions()
	// The parents fork in any order, so the length of a slice does not show that each of its cursors has a record.
	hasAllRecords := func(kind Kind) bool { return len(snapshot.records[kind]) == count }
	if layout.CountSplits() == 0 ||
		hasAllRecords(KindDecide) && hasAllRecords(KindStore) && hasAllRecords(KindCompact) && len(cursors.Exports[KindForward]) == count {
		return
	}
	cursors.Decide, cursors.Store, cursors.Compact = extendCursors(cursors.Decide, count), extendCursors(cursors.Store, count), extendCursors(cursors.Compact, count)
	cursors.Exports = maps.Clone(cursors.Exports)
	cursors.Exports[KindForward] = extendCursors(cursors.Exports[KindForward], count)
	parentCount := layout[len(layout)-2]
	for partition := parentCount; partition < count; partition++ {
		isAbsent := func(kind Kind) bool { return snapshot.records[kind].find(kind.FormatName(partition).Key()) == nil }
		if isAbsent(KindDecide) {
			cursors.Decide[partition] = snapshot.deriveDecideCursor(layout, partition)
		}
		if isAbsent(KindStore) {
			cursors.Store[partition] = cursors.Store[partition%parentCount].BuildChild(0)
		}
		if isAbsent(KindCompact) {
			cursors.Compact[partition] = cursors.Compact[partition%parentCount].BuildChild()
		}
	}
}

func extendCursors[Cursor any](cursors []Cursor, count int) []Cursor {
	extended := make([]Cursor, max(count, len(cursors)))
	copy(extended, cursors)
	return extended
}

// FindStoredWatermark returns the watermark that store has reached in all of partitions.
func (snapshot *Snapshot) FindStoredWatermark(partitions []int) Watermark {
	watermark := snapshot.Cursors.Store[partitions[0]].Watermark
	for _, partition := range partitions[1:] {
		watermark = watermark.limitTo(snapshot.Cursors.Store[partition].Watermark)
	}
	return watermark
}

// FindStoredCut returns a cut whose kept spans of a partition's traces are all in blocks. Those from before a split
// go to an ancestor's.
func (snapshot *Snapshot) FindStoredCut(partition int) int64 {
	own, lineageCut := &snapshot.Cursors.Store[partition], snapshot.FindStoredWatermark(snapshot.Settings.GetLayout().ListLineage(partition)).Cut
	if own.ForkCut != 0 && lineageCut >= own.ForkCut {
		return own.Cut
	}
	return lineageCut
}

// ListLogs returns the log objects that a cursor of partition describes, in commit order. The snapshot must list those
// of its lineage.
func (snapshot *Snapshot) ListLogs(partition int, cursor *DecideCursor) (logs []*Object) {
	for _, inherited := range cursor.InheritedLogs {
		for _, log := range snapshot.ListObjects(CollectionLog.SelectPartition(inherited.Partition)) {
			if inherited.ContainsObject(log.Name) {
				logs = append(logs, log)
			}
		}
	}
	return append(logs, snapshot.ListObjects(CollectionLog.SelectPartition(partition))...)
}

// IsLogInherited reports whether a descendant of the partition that wrote the log object name still needs it.
func (snapshot *Snapshot) IsLogInherited(name string) bool {
	return slices.ContainsFunc(snapshot.Cursors.Decide, func(cursor DecideCursor) bool {
		return !cursor.IsDerived && slices.ContainsFunc(cursor.InheritedLogs, func(logs LogRange) bool { return logs.ContainsObject(name) })
	})
}

// SelectRanges returns, for the collection of each of partitions, the keys that selectKeys returns.
func (collection Collection) SelectRanges(partitions []int, selectKeys func(Collection) meta.Range) (ranges []meta.Range) {
	for _, partition := range partitions {
		ranges = append(ranges, selectKeys(collection.SelectPartition(partition)))
	}
	return ranges
}

// SelectPartitionTimes is SelectTimes for the collection of each of partitions.
func (collection Collection) SelectPartitionTimes(partitions []int, firstTime, lastTime int64) (ranges []meta.Range) {
	for _, partition := range partitions {
		ranges = append(ranges, collection.SelectPartition(partition).SelectTimes(firstTime, lastTime)...)
	}
	return ranges
}

// ReadLineageObjects returns a snapshot with only those current entries of collection that may hold traces of a
// partition. selectKeys selects among the keys of one partition.
func (reader *Reader) ReadLineageObjects(collection Collection, layout Layout, partition int, selectKeys func(Collection) meta.Range) (*Snapshot, error) {
	catalog, err := reader.Read(collection.SelectRanges(layout.ListLineage(partition), selectKeys)...)
	if err == nil {
		catalog.Objects = layout.SelectObjects(catalog.Objects, layout.GetHashRange(partition))
	}
	return catalog, err
}

// FindFirstDiscardedLog returns the revision of the guard from which the log of a partition cannot be replayed, or
// math.MaxInt64. That is its first lost object, or the first inherited one that an ancestor discards.
func (snapshot *Snapshot) FindFirstDiscardedLog(partition int, isLost func(*Object) bool) meta.Revision {
	first := meta.Revision(math.MaxInt64)
	for _, logs := range snapshot.Cursors.Decide[partition].InheritedLogs {
		if revision := snapshot.FindFirstDiscardedLog(logs.Partition, isLost); revision <= logs.LastRevision {
			first = min(first, max(revision, logs.FirstRevision))
		}
	}
	logs := snapshot.ListObjects(CollectionLog.SelectPartition(partition))
	if index := slices.IndexFunc(logs, isLost); index >= 0 {
		first = min(first, ParseGuardRevision(logs[index].Name))
	}
	return first
}

// ParseGuardRevision returns the revision of the guard in an object's name. It orders the log objects of a lineage.
func ParseGuardRevision(name string) meta.Revision {
	guard, _ := ParseObjectGuard(name)
	return guard.Revision
}

// GetDecidedLayout returns the layout without a split that a partition of decide has yet to apply.
func (snapshot *Snapshot) GetDecidedLayout(partition int) Layout {
	return snapshot.Settings.GetLayout().SelectPrefix(snapshot.Cursors.Decide[partition].SplitCount)
}
