package neighborhood

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/platform"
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

// dictionary holds the values that tuples refer to.
type dictionary struct {
	values    []value
	slotNames []string
}

// dictionaryBuilder gives each distinct slot and value one index.
type dictionaryBuilder struct {
	dictionary
	slotsByName    map[string]uint32
	valuesByKey    map[string]uint32 // The key is the slot index and the data.
	valueByteCount int
	key            []byte
}

func (builder *dictionaryBuilder) internSlot(name string) uint32 {
	index, isKnown := builder.slotsByName[name]
	if !isKnown {
		if builder.slotsByName == nil {
			builder.slotsByName, builder.valuesByKey = map[string]uint32{}, map[string]uint32{}
		}
		index = uint32(len(builder.slotNames))
		builder.slotsByName[name], builder.slotNames = index, append(builder.slotNames, name)
	}
	return index
}

// internValue copies data if the value is new.
func (builder *dictionaryBuilder) internValue(slotIndex uint32, data []byte) uint32 {
	builder.key = append(binary.LittleEndian.AppendUint32(builder.key[:0], slotIndex), data...)
	index, isKnown := builder.valuesByKey[string(builder.key)]
	if !isKnown {
		index = uint32(len(builder.values))
		builder.values = append(builder.values, value{slotIndex: slotIndex, data: bytes.Clone(data)})
		builder.valuesByKey[string(builder.key)], builder.valueByteCount = index, builder.valueByteCount+valueBytes+2*len(data)
	}
	return index
}

// Builder collects tuples, and writes them as tables. The zero value is empty. It is not safe for concurrent use.
type Builder struct {
	dictionaryBuilder
	set        tupleSet
	groups     []group
	projection *projection // Of the latest plan.
	yielder    platform.Yielder
}

// Size returns the memory that the tuples occupy, in bytes.
func (builder *Builder) Size() int {
	set := &builder.set
	return len(builder.groups)*groupBytes + len(set.tuples)*tupleBytes + 4*len(set.valueIndexes) + builder.valueByteCount
}

// Reset discards the tuples.
func (builder *Builder) Reset() {
	const maxRetainedBytes = 16 << 20
	set, groups, isSmall := builder.set, builder.groups, builder.Size() <= maxRetainedBytes
	if *builder = (Builder{projection: builder.projection}); isSmall {
		builder.set, builder.groups = tupleSet{set.tuples[:0], set.valueIndexes[:0]}, groups[:0]
	}
}

// selectGroup returns the group to which the next tuple belongs.
func (builder *Builder) selectGroup(traceID *otlp.TraceID, window int64) *group {
	if last := len(builder.groups) - 1; last < 0 || builder.groups[last].traceID != *traceID || builder.groups[last].window != window {
		builder.groups = append(builder.groups, group{traceID: *traceID, window: window, firstTuple: uint32(len(builder.set.tuples))})
	}
	return &builder.groups[len(builder.groups)-1]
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
	for index := range builder.groups {
		current := &builder.groups[index]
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
	encoder := newChunkEncoder(&builder.dictionary)
	for _, key := range keys {
		data := encoder.writeTable(key.window, *groupsByTable[key], func(index uint32) {
			current := &builder.groups[index]
			encoder.addSpans(&builder.set, builder.set.tuples[current.firstTuple:][:current.tupleCount], current.omitted)
			builder.yielder.AddWork(tupleNanos * int(1+current.tupleCount))
		})
		tables = append(tables, Table{Partition: key.partition, Window: key.window, Data: data})
	}
	return tables
}

func splitTraceID(traceID *otlp.TraceID) (high, low uint64) {
	return binary.BigEndian.Uint64(traceID[:]), binary.BigEndian.Uint64(traceID[8:])
}

// writeTable combines the groups of each trace. addGroup calls addSpans for the group with a groupKey.index.
func (encoder *chunkEncoder) writeTable(window int64, keys []groupKey, addGroup func(index uint32)) []byte {
	slices.SortFunc(keys, func(left, right groupKey) int {
		if left.high != right.high {
			return cmp.Compare(left.high, right.high)
		}
		return cmp.Or(cmp.Compare(left.low, right.low), cmp.Compare(left.index, right.index))
	})
	encoder.beginTable(window)
	for len(keys) > 0 {
		var traceID otlp.TraceID
		first := keys[0]
		binary.BigEndian.PutUint64(traceID[:], first.high)
		binary.BigEndian.PutUint64(traceID[8:], first.low)
		encoder.beginGroup(&traceID)
		for ; len(keys) > 0 && keys[0].high == first.high && keys[0].low == first.low; keys = keys[1:] {
			addGroup(keys[0].index)
		}
		encoder.endGroup()
	}
	return encoder.finishTable()
}
