package neighborhood

import (
	"cmp"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// TableMerger merges tables to one per window. Their tuples stay encoded until they are written. The zero value is empty.
type TableMerger struct {
	dictionaryBuilder
	chunks       []*chunkDecoder
	groups       []encodedGroup
	keysByWindow map[int64][]groupKey // Their indexes are in groups.
	chunkBytes   int
	yielder      platform.Yielder
}

type encodedGroup struct{ chunkIndex, groupIndex uint32 }

// Size returns the memory that the tables occupy, in bytes.
func (merger *TableMerger) Size() int {
	return len(merger.groups)*groupBytes + merger.chunkBytes + merger.valueByteCount
}

// scanChunks calls visit with a new open decoder for each chunk of a Table.
func scanChunks(window int64, data []byte, visit func(*chunkDecoder) error) error {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return err
	}
	rows := table.Scan(nil, nil)
	for rows.Next() {
		decoder := &chunkDecoder{}
		if err := decoder.load(rows.Value(), window); err != nil {
			return err
		}
		if err := decoder.open(); err != nil {
			return err
		}
		if err := visit(decoder); err != nil {
			return err
		}
	}
	return rows.Err()
}

// AddTable copies the tuples of a Table.
func (merger *TableMerger) AddTable(window int64, data []byte) error {
	if merger.keysByWindow == nil {
		merger.keysByWindow = map[int64][]groupKey{}
	}
	return scanChunks(window, data, func(decoder *chunkDecoder) error {
		slotIndexes := make([]uint32, len(decoder.slotNames))
		for index, name := range decoder.slotNames {
			slotIndexes[index] = merger.internSlot(name)
		}
		for index, added := range decoder.values {
			decoder.valueNumbers[index] = merger.internValue(slotIndexes[added.slotIndex], added.data)
		}
		keys := merger.keysByWindow[window]
		for index := range decoder.countGroups() {
			high, low := splitTraceID(decoder.getTraceID(index))
			keys = append(keys, groupKey{high, low, uint32(len(merger.groups))})
			merger.groups = append(merger.groups, encodedGroup{uint32(len(merger.chunks)), uint32(index)})
		}
		merger.yielder.AddWork(tupleNanos * (decoder.countGroups() + len(decoder.values)))
		merger.chunkBytes += cap(decoder.encoded) + cap(decoder.decompressed) + 4*len(decoder.values)
		decoder.dictionary, merger.keysByWindow[window], merger.chunks = dictionary{}, keys, append(merger.chunks, decoder)
		return nil
	})
}

// Finish returns the tables in the order of their windows, and empties the merger.
func (merger *TableMerger) Finish() (tables []Table, err error) {
	defer func() { *merger = TableMerger{} }()
	var decoded tupleSet
	encoder := newChunkEncoder(&merger.dictionary)
	for _, window := range slices.Sorted(maps.Keys(merger.keysByWindow)) {
		data := encoder.writeTable(window, merger.keysByWindow[window], func(index uint32) {
			current := merger.groups[index]
			omitted, decodeErr := merger.chunks[current.chunkIndex].decodeGroup(int(current.groupIndex), &decoded)
			if err = cmp.Or(err, decodeErr); err == nil {
				encoder.addSpans(&decoded, decoded.tuples, omitted)
				merger.yielder.AddWork(2 * tupleNanos * (1 + len(decoded.tuples)))
			}
		})
		if err != nil {
			return nil, err
		}
		tables = append(tables, Table{Window: window, Data: data})
	}
	return tables, nil
}
