package neighborhood

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	// The approximate memory of the elements of a tupleSet. A value also has an entry in a map.
	groupBytes, tupleBytes, valueBytes = 64, 56, 96
	// tupleNanos is the rough cost of one step for one tuple, by which loops decide when to yield.
	tupleNanos = 60
)

// Table is the tuples of one partition and window, as a sorted table.
type Table struct {
	Partition int
	Window    int64
	Data      []byte
}

// Builder collects tuples, and writes them as tables. The zero value is empty. It is not safe for concurrent use.
type Builder struct {
	set            tupleSet
	slotsByName    map[string]uint32
	valuesByKey    map[string]uint32 // The key is the slot index and the data.
	valueByteCount int
	key            []byte
	projection     *projection // Of the latest plan.
	yielder        platform.Yielder
}

// Size returns the memory that the tuples occupy, in bytes.
func (builder *Builder) Size() int {
	set := &builder.set
	return len(set.groups)*groupBytes + len(set.tuples)*tupleBytes + 4*len(set.valueIndexes) + builder.valueByteCount
}

// Reset discards the tuples.
func (builder *Builder) Reset() {
	const maxRetainedBytes = 16 << 20
	set, isSmall := builder.set, builder.Size() <= maxRetainedBytes
	if *builder = (Builder{projection: builder.projection}); isSmall {
		builder.set = tupleSet{groups: set.groups[:0], tuples: set.tuples[:0], valueIndexes: set.valueIndexes[:0]}
	}
}

func (builder *Builder) internSlot(name string) uint32 {
	index, isKnown := builder.slotsByName[name]
	if !isKnown {
		if builder.slotsByName == nil {
			builder.slotsByName, builder.valuesByKey = map[string]uint32{}, map[string]uint32{}
		}
		index = uint32(len(builder.set.slotNames))
		builder.slotsByName[name], builder.set.slotNames = index, append(builder.set.slotNames, name)
	}
	return index
}

// internValue copies data if the value is new.
func (builder *Builder) internValue(slotIndex uint32, data []byte) uint32 {
	builder.key = append(binary.LittleEndian.AppendUint32(builder.key[:0], slotIndex), data...)
	index, isKnown := builder.valuesByKey[string(builder.key)]
	if !isKnown {
		index = uint32(len(builder.set.values))
		builder.set.values = append(builder.set.values, value{slotIndex: slotIndex, data: bytes.Clone(data)})
		builder.valuesByKey[string(builder.key)], builder.valueByteCount = index, builder.valueByteCount+valueBytes+2*len(data)
	}
	return index
}

// selectGroup returns the group to which the next tuple belongs.
func (builder *Builder) selectGroup(traceID *otlp.TraceID, window int64) *group {
	set := &builder.set
	if last := len(set.groups) - 1; last < 0 || set.groups[last].traceID != *traceID || set.groups[last].window != window {
		set.groups = append(set.groups, group{traceID: *traceID, window: window, firstTuple: uint32(len(set.tuples))})
	}
	return &set.groups[len(set.groups)-1]
}

// AddTable adds the tuples of a Table.
func (builder *Builder) AddTable(window int64, data []byte) error {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return err
	}
	var dictionary tupleSet
	rows := table.Scan(nil, nil)
	for rows.Next() {
		decoder := openChunk(&dictionary, rows.Value())
		if decoder.err != nil {
			return decoder.err
		}
		slotIndexes := make([]uint32, len(dictionary.slotNames))
		for index, name := range dictionary.slotNames {
			slotIndexes[index] = builder.internSlot(name)
		}
		for index, added := range dictionary.values {
			decoder.valueIndexes[index] = builder.internValue(slotIndexes[added.slotIndex], added.data)
		}
		if err := decoder.appendGroups(&builder.set, window); err != nil {
			return err
		}
		builder.yielder.AddWork(tupleNanos * int(decoder.tupleCount))
	}
	return rows.Err()
}

// ReserveTables makes room for the tuples of typical tables with byteCount bytes, which saves copying them.
func (builder *Builder) ReserveTables(byteCount int) {
	set := &builder.set
	set.groups, set.tuples = slices.Grow(set.groups, byteCount/64), slices.Grow(set.tuples, byteCount/24)
	set.valueIndexes = slices.Grow(set.valueIndexes, byteCount/6)
}

// tableKey identifies a Table.
type tableKey struct {
	partition int
	window    int64
}

// groupKey orders the groups of one table.
type groupKey struct {
	high, low uint64 // Of the trace ID.
	index     uint32
}

// Finish returns the nonempty tables in (Partition, Window) order, and empties the builder.
func (builder *Builder) Finish(partitionCount int) (tables []Table) {
	defer builder.Reset()
	groupsByTable, keys := map[tableKey]*[]groupKey{}, []tableKey(nil)
	for index := range builder.set.groups {
		current := &builder.set.groups[index]
		key := tableKey{int(xxh3.Hash(current.traceID[:]) % uint64(partitionCount)), current.window}
		groups := groupsByTable[key]
		if groups == nil {
			groups = new([]groupKey)
			groupsByTable[key], keys = groups, append(keys, key)
		}
		high, low := splitTraceID(&current.traceID)
		*groups = append(*groups, groupKey{high, low, uint32(index)})
	}
	slices.SortFunc(keys, func(left, right tableKey) int {
		return cmp.Or(cmp.Compare(left.partition, right.partition), cmp.Compare(left.window, right.window))
	})
	encoder := &chunkEncoder{source: &builder.set, chunkIndexes: make([]uint32, len(builder.set.values))}
	for _, key := range keys {
		tables = append(tables, Table{Partition: key.partition, Window: key.window, Data: builder.writeTable(encoder, *groupsByTable[key])})
	}
	return tables
}

func splitTraceID(traceID *otlp.TraceID) (high, low uint64) {
	return binary.BigEndian.Uint64(traceID[:]), binary.BigEndian.Uint64(traceID[8:])
}

// writeTable combines the groups of each trace. A row's key is the last trace ID of its chunk.
func (builder *Builder) writeTable(encoder *chunkEncoder, keys []groupKey) []byte {
	slices.SortFunc(keys, func(left, right groupKey) int {
		if left.high != right.high {
			return cmp.Compare(left.high, right.high)
		}
		return cmp.Or(cmp.Compare(left.low, right.low), cmp.Compare(left.index, right.index))
	})
	set, writer := &builder.set, sortedtable.NewWriter(sortedtable.Options{})
	for len(keys) > 0 {
		first, count := &set.groups[keys[0].index], 0
		var omitted totals
		for ; count < len(keys) && keys[count].high == keys[0].high && keys[count].low == keys[0].low; count++ {
			omitted.add(set.groups[keys[count].index].omitted)
		}
		encoder.beginGroup(first.traceID, first.window, omitted)
		for _, key := range keys[:count] {
			tuples := set.getTuples(&set.groups[key.index])
			for index := range tuples {
				if encoder.isFull() {
					encoder.endGroup()
					writer.Add(first.traceID[:], encoder.finishChunk())
					encoder.beginGroup(first.traceID, first.window, totals{})
				}
				encoder.addTuple(&tuples[index])
			}
			builder.yielder.AddWork(tupleNanos * (1 + len(tuples)))
		}
		encoder.endGroup()
		if keys = keys[count:]; len(keys) == 0 || encoder.isFull() {
			writer.Add(first.traceID[:], encoder.finishChunk())
		}
	}
	return writer.Finish()
}
