package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
)

// The kinds of the keys that are not live records.
const (
	kindRejections    Kind = "/rejections"
	kindOutages       Kind = "/outages"
	kindObjects       Kind = "/objects"
	kindOutputObjects Kind = "/output objects"
	kindResultObjects Kind = "/result objects"
)

// cachedRecord is one version of a key. It is decoded before its first snapshot is published, and then immutable.
type cachedRecord struct {
	meta.Entry // Value is nil for a deletion, and once decoded is set.
	decoded    any
}

// recordGroup holds the records of one kind, in the order of selectKeyOrder. Snapshots share the groups that did not
// change between them.
type recordGroup []*cachedRecord

type recordGroups map[Kind]recordGroup

func findKind(key string) Kind {
	switch name, isLive := strings.CutPrefix(key, statePrefix); {
	case isLive:
		kind, _, _ := strings.Cut(name, "-")
		return Kind(kind)
	case key == RejectionsKey:
		return kindRejections
	case key == OutagesKey:
		return kindOutages
	default:
		return kindObjects
	}
}

func (record *cachedRecord) getKey() string { return record.Key }

// getIdentifier returns the part of a live record's name after its kind.
func (record *cachedRecord) getIdentifier() string {
	_, identifier, _ := strings.Cut(strings.TrimPrefix(record.Key, statePrefix), "-")
	return identifier
}

func (group recordGroup) find(key string) *cachedRecord {
	return findSorted(group, key, (*cachedRecord).getKey)
}

// isSame reports whether two snapshots share the group.
func (group recordGroup) isSame(other recordGroup) bool {
	return len(group) == len(other) && (len(group) == 0 || &group[0] == &other[0])
}

// selectKeyOrder returns the comparison of a kind's keys. Result objects sort by name, so a snapshot need not sort them.
func selectKeyOrder(kind Kind) func(left, right string) int {
	if kind != kindResultObjects {
		return strings.Compare
	}
	return func(left, right string) int {
		return cmp.Or(strings.Compare(parseObjectName(left), parseObjectName(right)), strings.Compare(left, right))
	}
}

// mergeChanges returns the decoder of a copy of group with changes, which it sorts. Of several changes of a key the last one holds.
func (group recordGroup) mergeChanges(changes recordGroup, compareKeys func(left, right string) int) *groupDecoder {
	slices.SortStableFunc(changes, func(left, right *cachedRecord) int { return compareKeys(left.Key, right.Key) })
	merged, decoder := make(recordGroup, 0, len(group)+len(changes)), &groupDecoder{}
	for index, change := range changes {
		if index+1 < len(changes) && changes[index+1].Key == change.Key {
			continue
		}
		unchangedCount, isReplaced := slices.BinarySearchFunc(group, change.Key, func(record *cachedRecord, key string) int {
			return compareKeys(record.Key, key)
		})
		merged, group = append(merged, group[:unchangedCount]...), group[unchangedCount:]
		if isReplaced {
			decoder.removed, group = append(decoder.removed, group[0]), group[1:]
		}
		if change.Value != nil || change.decoded != nil {
			merged, decoder.added = append(merged, change), append(decoder.added, change)
		}
	}
	merged = append(merged, group...)
	decoder.group = merged
	return decoder
}

// applyChanges returns the snapshot at revision. Its cost depends only on the kinds that have changes.
func (snapshot *Snapshot) applyChanges(revision meta.Revision, changes recordGroups) (*Snapshot, error) {
	next := *snapshot
	next.Revision, next.records = revision, maps.Clone(snapshot.records)
	for _, kind := range slices.Sorted(maps.Keys(changes)) {
		decoder := snapshot.records[kind].mergeChanges(changes[kind], selectKeyOrder(kind))
		if next.setRecords(kind, decoder); decoder.err != nil {
			return nil, decoder.err
		}
		if next.records[kind] = decoder.group; len(decoder.group) == 0 {
			delete(next.records, kind)
		}
	}
	next.completeCursors()
	return &next, nil
}

// groupDecoder keeps the first error of decoding group.
type groupDecoder struct {
	group recordGroup
	// group differs from that of the previous snapshot by removed and added. A replaced record has a version in both.
	removed, added recordGroup
	err            error
}

// decodeGroup returns nil for an empty group, and after an error.
func decodeGroup[Record any](decoder *groupDecoder) []*Record {
	return decodeCached[Record](decoder, decoder.group)
}

func decodeCached[Record any](decoder *groupDecoder, group recordGroup) (records []*Record) {
	records = slices.Grow(records, len(group))
	for _, cached := range group {
		record, isDecoded := cached.decoded.(*Record)
		if !isDecoded {
			if record, decoder.err = Decode[Record](cached.Entry); decoder.err != nil {
				return nil
			}
			cached.decoded, cached.Value = record, nil
		}
		records = append(records, record)
	}
	return slices.Clip(records)
}

// decodeSingle returns the only record of a kind, or the zero value.
func decodeSingle[Record any](decoder *groupDecoder) (record Record) {
	if records := decodeGroup[Record](decoder); len(records) > 0 {
		record = *records[0]
	}
	return record
}

// decodeCursors returns at least partitionCount cursors. The snapshot may lack the layout, which has the others.
func decodeCursors[Cursor any](decoder *groupDecoder, partitionCount int) []Cursor {
	cursors := make([]Cursor, partitionCount)
	for index, cursor := range decodeGroup[Cursor](decoder) {
		record := decoder.group[index]
		partition, err := strconv.Atoi(record.getIdentifier())
		if err != nil || partition < 0 || partition >= MaxPartitionCount {
			decoder.err = fmt.Errorf("cursor %s has partition %q, expected 0 to %d", record.Key, record.getIdentifier(), MaxPartitionCount-1)
			break
		}
		cursors = append(cursors, make([]Cursor, max(partition+1-len(cursors), 0))...)
		cursors[partition] = *cursor
	}
	return cursors
}

// setRecords replaces the snapshot's records of one kind. It must not modify the old ones, which are shared.
func (snapshot *Snapshot) setRecords(kind Kind, decoder *groupDecoder) {
	partitionCount := snapshot.Settings.CountMergePartitions() // completeCursors adds the others.
	switch kind {
	case kindRejections:
		snapshot.rejections = decodeSingle[Rejections](decoder)
	case kindOutages:
		snapshot.sealedOutages = decodeSingle[Interruptions](decoder)
	case kindObjects:
		snapshot.Objects = sortObjects(decodeGroup[Object](decoder))
	case kindOutputObjects:
		snapshot.outputObjects = updateSorted(decoder, snapshot.outputObjects, compareObjects)
	case kindResultObjects:
		snapshot.resultObjects = updateResultObjects(decoder, snapshot.resultObjects)
	case KindCoordinator:
		snapshot.Coordinator = decodeSingle[Coordinator](decoder)
		snapshot.Settings = snapshot.Settings.WithChange(snapshot.Coordinator.SettingsChange)
	case KindWorkerSettings:
		snapshot.WorkerSettings = decodeSingle[WorkerSettings](decoder)
	case KindFirstWindow:
		snapshot.FirstWindowRequest = decodeSingle[FirstWindowRequest](decoder)
	case KindSettingsRequest:
		snapshot.SettingsRequest = decodeSingle[SettingsRequest](decoder)
	case KindVersion:
		snapshot.ActiveVersion = decodeSingle[ActiveVersion](decoder)
	case KindSchedule:
		snapshot.Schedule = decodeSingle[Schedule](decoder)
	case KindNode:
		snapshot.Nodes = decodeGroup[Node](decoder)
	case KindDrain:
		snapshot.Draining = nil
		for _, record := range decoder.group {
			snapshot.Draining = append(snapshot.Draining, record.getIdentifier())
		}
	case KindStream:
		snapshot.Streams = updateSorted(decoder, snapshot.Streams, compareStreams)
	case KindCut:
		snapshot.Cuts = decodeGroup[Cut](decoder)
	case KindOutput:
		snapshot.Outputs = updateSorted(decoder, snapshot.Outputs, compareOutputs)
	case KindRemoval:
		snapshot.RemovalRevision = decodeSingle[Versioned](decoder).Revision
	case KindDiscard:
		snapshot.DiscardRevision = decodeSingle[Versioned](decoder).Revision
	case KindLarge:
		snapshot.LargeWindows = decodeGroup[LargeWindow](decoder)
	case KindGap:
		snapshot.Gaps = decodeGroup[Gap](decoder)
	case KindLoss:
		snapshot.Losses, snapshot.BlockLosses = nil, nil
		for _, loss := range decodeGroup[Loss](decoder) {
			snapshot.AddLoss(loss)
		}
	case KindDecide:
		snapshot.Cursors.Decide = decodeCursors[DecideCursor](decoder, partitionCount)
	case KindStore:
		snapshot.Cursors.Store = decodeCursors[StoreCursor](decoder, partitionCount)
	case KindMerge:
		snapshot.Cursors.Merge = decodeCursors[MergeCursor](decoder, partitionCount)
	case KindJoin:
		snapshot.Cursors.Join = decodeCursors[JoinCursor](decoder, partitionCount)
	case KindJoinMerge:
		snapshot.Cursors.JoinMerge = decodeCursors[JoinCursor](decoder, partitionCount)
	case KindCompact:
		snapshot.Cursors.Compact = decodeCursors[CompactCursor](decoder, partitionCount)
	default: // KindSettings needs no decoding, because each node adopts the initial settings once, when it registers.
		if slices.Contains(ExportKinds, kind) {
			snapshot.Cursors.Exports = maps.Clone(snapshot.Cursors.Exports)
			snapshot.Cursors.Exports[kind] = decodeCursors[ExportCursor](decoder, partitionCount)
		}
	}
}
