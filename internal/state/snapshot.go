package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
)

// Snapshot is the metadata at one revision. It and its records are immutable.
type Snapshot struct {
	Revision    meta.Revision
	Settings    Settings
	Coordinator Coordinator
	Schedule    Schedule
	Nodes       []*Node   // By ID.
	Draining    []string  // Node IDs.
	Streams     []*Stream // By ID.
	Cuts        []*Cut    // By number: the newest reduced cut, and the later cuts selected for reduce.
	Outputs     []*Output // By revision.
	Losses      []*Loss   // Of windows.
	BlockLosses []*Loss   // With the cause LossOfBlocks.
	Gaps        []*Gap
	Objects     []*Object // By name.
	// LargeWindows is in the order of their names.
	LargeWindows []*LargeWindow
	Cursors      Cursors
	// RemovalRevision is the revision at which a node was last removed, or 0.
	RemovalRevision meta.Revision
	// DiscardRevision is the revision of DiscardRecord, or 0.
	DiscardRevision    meta.Revision
	ActiveVersion      ActiveVersion
	SettingsRequest    SettingsRequest
	WorkerSettings     WorkerSettings
	FirstWindowRequest FirstWindowRequest

	rejections    Rejections
	sealedOutages Interruptions
	records       recordGroups
	// A snapshot of a Follower has outputObjects, and in resultObjects all runs and the results from resultsSince on.
	outputObjects, resultObjects []*Object
	resultsSince                 int64
	// listsResults is true if Objects includes resultObjects.
	listsResults bool
}

func newSnapshot(settings Settings) *Snapshot {
	return &Snapshot{Settings: settings, Cursors: NewCursors(settings.PartitionCount), records: recordGroups{}}
}

// CountRecords returns the number of live records.
func (snapshot *Snapshot) CountRecords() (count int) {
	for _, group := range snapshot.records {
		if len(group) > 0 && strings.HasPrefix(group[0].Key, statePrefix) {
			count += len(group)
		}
	}
	return count
}

// CanCommit reports whether a commit under guard may still succeed. It needs all live records.
func (snapshot *Snapshot) CanCommit(guard Guard) bool {
	var revision meta.Revision
	key := guard.Record.Key()
	if record := snapshot.records[findKind(key)].find(key); record != nil {
		revision = record.Revision
	}
	return guard.Revision > snapshot.Revision || revision == guard.Revision
}

// WithOutputs returns a snapshot of a Follower with the objects of its outputs.
func (snapshot *Snapshot) WithOutputs() *Snapshot {
	extended := *snapshot
	extended.Objects, extended.listsResults = snapshot.outputObjects, false
	return &extended
}

// WithResults returns a snapshot of a Follower with all runs, the JoinCollections and the recent results, which ReadObjectsByTime then
// does not read again.
func (snapshot *Snapshot) WithResults() *Snapshot {
	extended := *snapshot
	extended.Objects, extended.listsResults = snapshot.resultObjects, true
	return &extended
}

func findSorted[Record any, Key cmp.Ordered](records []*Record, key Key, getKey func(*Record) Key) *Record {
	index, found := slices.BinarySearchFunc(records, key, func(record *Record, key Key) int { return cmp.Compare(getKey(record), key) })
	if !found {
		return nil
	}
	return records[index]
}

// FindNode returns the newest incarnation of a node, or nil if the node was removed.
func (snapshot *Snapshot) FindNode(id string) *Node {
	return findSorted(snapshot.Nodes, id, func(node *Node) string { return node.ID })
}

// FindStream returns a stream's record, or nil.
func (snapshot *Snapshot) FindStream(id StreamID) *Stream {
	return findSorted(snapshot.Streams, id, func(stream *Stream) StreamID { return stream.ID })
}

// FindObject returns a catalog entry, or nil.
func (snapshot *Snapshot) FindObject(name string) *Object {
	return findSorted(snapshot.Objects, name, func(object *Object) string { return object.Name })
}

// ListObjects returns the catalog entries of a collection in name order. The caller must not modify the slice.
func (snapshot *Snapshot) ListObjects(collection Collection) []*Object {
	findIndex := func(name string) int {
		index, _ := slices.BinarySearchFunc(snapshot.Objects, name, func(object *Object, name string) int { return cmp.Compare(object.Name, name) })
		return index
	}
	return slices.Clip(snapshot.Objects[findIndex(string(collection)+"."):findIndex(string(collection)+"/")])
}

// IsCurrent reports whether process is the newest incarnation of a node that was not removed.
func (snapshot *Snapshot) IsCurrent(process Process) bool {
	node := snapshot.FindNode(process.ID)
	return node != nil && node.Incarnation == process.Incarnation
}

// IsReachable reports whether a node answers the coordinator's polls.
func (snapshot *Snapshot) IsReachable(id string) bool {
	_, found := slices.BinarySearch(snapshot.Coordinator.Unreachable, id)
	return !found
}

// IsDraining reports whether an operator has asked to move everything off a node.
func (snapshot *Snapshot) IsDraining(id string) bool { return slices.Contains(snapshot.Draining, id) }
