package state

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spanfold/spanfold/internal/meta"
)

// Decode parses a record, and sets its revision if it has one.
func Decode[Record any](entry meta.Entry) (*Record, error) {
	record := new(Record)
	if err := json.Unmarshal(entry.Value, record); err != nil {
		return nil, fmt.Errorf("decode metadata key %s: %w", entry.Key, err)
	}
	if versioned, ok := any(record).(interface{ setRevision(meta.Revision) }); ok {
		versioned.setRevision(entry.Revision)
	}
	if object, ok := any(record).(*Object); ok {
		object.Key, object.Name = entry.Key, parseObjectName(entry.Key)
	}
	if stream, ok := any(record).(*Stream); ok { // Releases up to 0.2.0 had one position for both passes.
		stream.EvaluatedPosition = max(stream.EvaluatedPosition, stream.ReducedPosition)
	}
	if loss, ok := any(record).(*Loss); ok {
		loss.Key = entry.Key
	}
	return record, nil
}

// ReadRecords returns the records in one key range.
func ReadRecords[Record any](store meta.Store, keys meta.Range) ([]*Record, error) {
	entries, _, err := store.Read(keys)
	if err != nil {
		return nil, err
	}
	return decodeRecords[Record](entries)
}

func decodeRecords[Record any](entries []meta.Entry) (records []*Record, err error) {
	records = make([]*Record, len(entries))
	for index, entry := range entries {
		if records[index], err = Decode[Record](entry); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// Range returns the range that holds only this record.
func (name RecordName) Range() meta.Range { return meta.SelectKey(name.Key()) }

// Range returns the range of all records of this kind.
func (kind Kind) Range() meta.Range { return meta.SelectPrefix(kind.FormatName("").Key()) }

// Reader reads snapshots. It decodes only the records that changed since its previous snapshot,
// so each recurring selection of keys should have its own Reader. It is safe for concurrent use.
type Reader struct {
	store    meta.Store
	settings Settings

	mutex sync.Mutex
	// previous holds the records of the last snapshot, which had previousRevision. It is replaced, never modified.
	previous         map[string]decodedRecord
	previousRevision meta.Revision
}

type decodedRecord struct {
	revision meta.Revision
	record   any
}

// NewReader returns a reader for a cluster with the given settings.
func NewReader(store meta.Store, settings Settings) *Reader {
	return &Reader{store: store, settings: settings}
}

// ReadAll returns all live records, and the catalog entries in catalogRanges.
func (reader *Reader) ReadAll(catalogRanges ...meta.Range) (*Snapshot, error) {
	return reader.Read(append([]meta.Range{meta.SelectPrefix(statePrefix)}, catalogRanges...)...)
}

// ReadAllIncrementally is ReadAll without the transfer of the live records that the previous snapshot has. It is as
// linearizable: the store lists every live key, and a record is reused only if it has the listed revision.
func (reader *Reader) ReadAllIncrementally(catalogRanges ...meta.Range) (*Snapshot, error) {
	reader.mutex.Lock()
	known, knownRevision := reader.previous, reader.previousRevision
	reader.mutex.Unlock()
	if knownRevision == 0 {
		return reader.ReadAll(catalogRanges...)
	}
	entries, revision, err := reader.store.ReadChanges(knownRevision, meta.SelectPrefix(statePrefix), catalogRanges...)
	if err != nil {
		return nil, fmt.Errorf("read metadata: %w", err)
	}
	snapshot, err := reader.buildSnapshot(entries, revision, known)
	if errors.Is(err, errValueOmitted) {
		return reader.ReadAll(catalogRanges...)
	}
	return snapshot, err
}

// Read returns a snapshot that holds only the records and catalog entries in ranges.
func (reader *Reader) Read(ranges ...meta.Range) (*Snapshot, error) {
	entries, revision, err := reader.store.Read(ranges...)
	if err != nil {
		return nil, fmt.Errorf("read metadata: %w", err)
	}
	return reader.buildSnapshot(entries, revision, nil)
}

// buildSnapshot takes the records of the entries without a Value from known.
func (reader *Reader) buildSnapshot(
	entries []meta.Entry, revision meta.Revision, known map[string]decodedRecord,
) (*Snapshot, error) {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	builder := snapshotBuilder{
		snapshot: newSnapshot(reader.settings, revision, len(entries)), previous: reader.previous, known: known,
	}
	for _, entry := range entries {
		if builder.addEntry(entry); builder.err != nil {
			return nil, builder.err
		}
	}
	snapshot := builder.snapshot
	slices.SortStableFunc(snapshot.Outputs, func(left, right *Output) int { return cmp.Compare(left.Revision, right.Revision) })
	slices.SortFunc(snapshot.Streams, func(left, right *Stream) int { return cmp.Compare(left.ID, right.ID) })
	snapshot.Objects = sortObjects(snapshot.Objects)
	reader.previous, reader.previousRevision = snapshot.records, revision
	return snapshot, nil
}

var errValueOmitted = errors.New("the store has omitted a value that the reader lacks")

type snapshotBuilder struct {
	snapshot        *Snapshot
	previous, known map[string]decodedRecord
	err             error
}

func decodeCached[Record any](builder *snapshotBuilder, entry meta.Entry) *Record {
	cached := builder.previous[entry.Key]
	if cached.revision != entry.Revision {
		cached = builder.known[entry.Key]
	}
	record, _ := cached.record.(*Record)
	if cached.revision != entry.Revision {
		if entry.Value == nil {
			builder.err = errValueOmitted
			return new(Record)
		}
		if record, builder.err = Decode[Record](entry); builder.err != nil {
			return new(Record)
		}
	}
	builder.snapshot.records[entry.Key] = decodedRecord{revision: entry.Revision, record: record}
	return record
}

func (builder *snapshotBuilder) addEntry(entry meta.Entry) {
	snapshot := builder.snapshot
	switch entry.Key {
	case RejectionsKey:
		decodeCached[Rejections](builder, entry) // For FindRejections.
		return
	case OutagesKey:
		decodeCached[Interruptions](builder, entry) // For ListSealedOutages.
		return
	}
	name, isLive := strings.CutPrefix(entry.Key, statePrefix)
	if !isLive {
		snapshot.Objects = append(snapshot.Objects, decodeCached[Object](builder, entry))
		return
	}
	kind, identifier, _ := strings.Cut(name, "-")
	switch Kind(kind) {
	case KindCoordinator:
		snapshot.Coordinator = *decodeCached[Coordinator](builder, entry)
	case KindSchedule:
		snapshot.Schedule = *decodeCached[Schedule](builder, entry)
	case KindNode:
		snapshot.Nodes = append(snapshot.Nodes, decodeCached[Node](builder, entry))
	case KindDrain:
		snapshot.Draining = append(snapshot.Draining, identifier)
	case KindStream:
		snapshot.Streams = append(snapshot.Streams, decodeCached[Stream](builder, entry))
	case KindCut:
		snapshot.Cuts = append(snapshot.Cuts, decodeCached[Cut](builder, entry))
	case KindOutput:
		snapshot.Outputs = append(snapshot.Outputs, decodeCached[Output](builder, entry))
	case KindRemoval:
		snapshot.RemovalRevision = decodeCached[Versioned](builder, entry).Revision
	case KindDiscard:
		snapshot.DiscardRevision = decodeCached[Versioned](builder, entry).Revision
	case KindLarge:
		snapshot.LargeWindows = append(snapshot.LargeWindows, decodeCached[LargeWindow](builder, entry))
	case KindGap:
		snapshot.Gaps = append(snapshot.Gaps, decodeCached[Gap](builder, entry))
	case KindLoss:
		snapshot.AddLoss(decodeCached[Loss](builder, entry))
	case KindDecide:
		addCursor(builder, snapshot.Cursors.Decide, entry, identifier)
	case KindStore:
		addCursor(builder, snapshot.Cursors.Store, entry, identifier)
	case KindMerge:
		addCursor(builder, snapshot.Cursors.Merge, entry, identifier)
	case KindCompact:
		addCursor(builder, snapshot.Cursors.Compact, entry, identifier)
	case KindForward, KindWrite, KindWritePartial, KindWriteLarge, KindWritePartialLarge:
		addCursor(builder, snapshot.Cursors.Exports[Kind(kind)], entry, identifier)
	case KindSettings: // Each node compares the settings once, when it registers.
	}
}

func addCursor[Cursor any](builder *snapshotBuilder, cursors []Cursor, entry meta.Entry, identifier string) {
	partition, err := strconv.Atoi(identifier)
	if err != nil || partition < 0 || partition >= len(cursors) {
		builder.err = fmt.Errorf("cursor %s has partition %q, expected 0 to %d", entry.Key, identifier, len(cursors)-1)
		return
	}
	cursors[partition] = *decodeCached[Cursor](builder, entry)
}
