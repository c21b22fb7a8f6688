package query

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query/rowcache"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// A call of transport.MethodFinalizeRows carries the rowcache.Load values of one partition. It names all its input, so the
// response depends on no state of the server, and any node can compute it.
//
//	request:  partition, kind, and for each window: its runs as bytes, and its items as bytes
//	run:      object name, object revision, object size, section offset, section size, holders
//	item:     rule version, known run count
//	response: for each item, as bytes: a status, and for each row its group key and its value as bytes
//
// A request of kindListVersions has one window for each run, without items. Its response has each run's rule versions as bytes.

type finalizeKind int64

const (
	kindQuery finalizeKind = iota
	kindPrefetch
	kindListVersions
)

// The statuses of an item.
const (
	statusComplete byte = iota
	statusTooLarge
	// statusPending is only for largeRows.
	statusPending
)

type finalizeRequest struct {
	partition int
	kind      finalizeKind
	windows   []finalizeWindow
}

type finalizeWindow struct {
	encodedRuns []byte
	runs        []merge.StoredRun
	items       []*finalizeItem
}

// finalizeItem is one rowcache.Load.
type finalizeItem struct {
	version       rules.Version
	knownRunCount int
	// response starts with a status. It is nil until the item has been computed.
	response []byte
}

// requestedItem is a finalizeItem with its window, on the client.
type requestedItem struct {
	windowEnd     int64
	runs          []merge.StoredRun
	version       rules.Version
	knownRunCount int
}

// encodeFinalizeRequest makes one window of adjacent items with the same runs.
func encodeFinalizeRequest(partition int, requested []requestedItem, isPrefetch bool) []byte {
	request := codec.AppendVarints(nil, int64(partition), int64(kindQuery))
	if isPrefetch {
		request = codec.AppendVarints(nil, int64(partition), int64(kindPrefetch))
	}
	var runs, items []byte
	for index, item := range requested {
		items = binary.AppendUvarint(binary.AppendUvarint(items, uint64(item.version)), uint64(item.knownRunCount))
		if index+1 < len(requested) && slices.Equal(requested[index+1].runs, item.runs) {
			continue
		}
		for _, run := range item.runs {
			runs = appendRun(runs, run)
		}
		request, runs, items = codec.AppendBytes(codec.AppendBytes(request, runs), items), runs[:0], items[:0]
	}
	return request
}

func appendRun(buffer []byte, run merge.StoredRun) []byte {
	stored := run.Object
	buffer = codec.AppendBytes(buffer, []byte(stored.Name))
	buffer = codec.AppendVarints(buffer, int64(stored.Revision), stored.Size, run.Section.Offset, run.Section.Size, int64(len(stored.Holders)))
	for _, holder := range stored.Holders {
		buffer = codec.AppendBytes(buffer, []byte(holder))
	}
	return buffer
}

// decodeFinalizeRequest returns a request that aliases encoded.
func decodeFinalizeRequest(encoded []byte) (finalizeRequest, error) {
	decoder := codec.NewDecoder(encoded)
	request := finalizeRequest{partition: int(decoder.ReadVarint()), kind: finalizeKind(decoder.ReadVarint())}
	for decoder.HasMore() && decoder.Err() == nil {
		window := finalizeWindow{encodedRuns: decoder.ReadBytes()}
		runs, items := codec.NewDecoder(window.encodedRuns), codec.NewDecoder(decoder.ReadBytes())
		for runs.HasMore() && runs.Err() == nil {
			stored := &state.Object{Name: string(runs.ReadBytes())}
			stored.Revision, stored.Size = meta.Revision(runs.ReadVarint()), runs.ReadVarint()
			section := state.Section{Offset: runs.ReadVarint(), Size: runs.ReadVarint()}
			for count := runs.ReadVarint(); count > 0 && runs.Err() == nil; count-- {
				stored.Holders = append(stored.Holders, string(runs.ReadBytes()))
			}
			window.runs = append(window.runs, merge.StoredRun{Object: stored, Section: section})
		}
		for items.HasMore() && items.Err() == nil {
			item := &finalizeItem{version: rules.Version(items.ReadUvarint())}
			item.knownRunCount = int(min(items.ReadUvarint(), uint64(len(window.runs))))
			window.items = append(window.items, item)
		}
		if err := cmp.Or(runs.Err(), items.Err()); err != nil {
			return request, err
		}
		request.windows = append(request.windows, window)
	}
	return request, decoder.Err()
}

// addRow drops all rows once they exceed rowcache.MaxPartBytes.
func (item *finalizeItem) addRow(groupKey, value []byte) {
	switch {
	case item.response[0] == statusTooLarge:
	case len(item.response)+len(groupKey)+len(value) > rowcache.MaxPartBytes:
		item.response = []byte{statusTooLarge}
	default:
		item.response = codec.AppendBytes(codec.AppendBytes(item.response, groupKey), value)
	}
}

// decodeFinalRows adds the rows of an item's response for which selectsRow is true to loaded.
func decodeFinalRows(response []byte, loaded *rowcache.LoadedRows, selectsRow func(groupKey []byte) bool) error {
	rows := codec.NewDecoder(response)
	loaded.IsTooLarge = rows.ReadUint8() == statusTooLarge
	for rows.HasMore() && rows.Err() == nil && !loaded.IsTooLarge {
		if groupKey, value := rows.ReadBytes(), rows.ReadBytes(); selectsRow(groupKey) {
			_ = loaded.AddRow(groupKey, value) // loaded records the error.
		}
	}
	return rows.Err()
}
