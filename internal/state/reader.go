package state

import (
	"encoding/json"
	"fmt"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/meta"
)

// Decode parses a record, and sets its revision if it has one.
func Decode[Record any](entry meta.Entry) (*Record, error) {
	record := new(Record)
	if err := unmarshalRecord(entry.Value, record); err != nil {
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

// unmarshalRecord omits the two scans of data that json.Unmarshal makes before it calls a json.Unmarshaler.
func unmarshalRecord(data []byte, record any) error {
	if unmarshaler, isUnmarshaler := record.(json.Unmarshaler); isUnmarshaler {
		return unmarshaler.UnmarshalJSON(data)
	}
	return json.Unmarshal(data, record)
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
	previous atomic.Pointer[recordGroups]
}

// NewReader returns a reader for a cluster with the given settings.
func NewReader(store meta.Store, settings Settings) *Reader {
	reader := &Reader{store: store, settings: settings}
	reader.previous.Store(&recordGroups{})
	return reader
}

// ReadAll returns all live records, and the catalog entries in catalogRanges.
func (reader *Reader) ReadAll(catalogRanges ...meta.Range) (*Snapshot, error) {
	return reader.Read(append([]meta.Range{meta.SelectPrefix(statePrefix)}, catalogRanges...)...)
}

// Read returns a snapshot that holds only the records and catalog entries in ranges.
func (reader *Reader) Read(ranges ...meta.Range) (*Snapshot, error) {
	// The ranges of a partition's relatives can exceed one transaction. ReadAt has no such limit.
	firstCount := min(len(ranges), meta.MaxTransactionConditions)
	entries, revision, err := reader.store.Read(ranges[:firstCount]...)
	if err == nil && firstCount < len(ranges) {
		var remaining []meta.Entry
		remaining, err = reader.store.ReadAt(revision, ranges[firstCount:]...)
		entries = append(entries, remaining...)
	}
	if err != nil {
		return nil, fmt.Errorf("read metadata: %w", err)
	}
	previous, groups := *reader.previous.Load(), recordGroups{}
	for _, entry := range entries {
		kind := findKind(entry.Key)
		record := previous[kind].find(entry.Key)
		if record == nil || record.Revision != entry.Revision {
			record = &cachedRecord{Entry: entry}
		}
		groups[kind] = append(groups[kind], record)
	}
	snapshot, err := newSnapshot(reader.settings).applyChanges(revision, groups)
	if err == nil {
		reader.previous.Store(new(snapshot.records))
	}
	return snapshot, err
}
