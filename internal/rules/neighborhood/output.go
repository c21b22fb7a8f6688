package neighborhood

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The protobuf tags of the fields of a Status, a KeyValue and an AnyValue.
const (
	tagStatusCode      = 3 << 3
	tagKey, tagValue   = 1<<3 | 2, 2<<3 | 2
	tagString, tagBool = 1<<3 | 2, 2 << 3
)

// cell is a value in the batch of an Output.
type cell struct {
	key    attributeKey
	column spanbatch.ColumnID
	code   spanbatch.Code
}

// The roles in which a joined span has a value, and by which that caches its cells.
const (
	roleOwn = iota
	roleParent
	roleRoot
	roleCount
)

// valueCells is what an Output reads of one value of a chunk. The cells are valid while epoch is that of the Output.
type valueCells struct {
	epoch     uint64
	slotIndex int32 // In Plan.slots, or -1.
	byRole    [roleCount]cell
}

// numberCache holds the cells of some numbers, kinds or statuses, by their remainder. A zero key marks an unused entry.
type numberCache [8]struct {
	cell
	number uint64
}

// keyState is what an Output caches about one attribute key until its next Reset.
type keyState struct {
	// column, unless 0, is that of the key's values of columnType.
	column     spanbatch.ColumnID
	columnType otlp.ValueType
	numbers    numberCache
}

// lastEpoch makes the epochs of all Outputs distinct.
var lastEpoch atomic.Uint64

// Output receives joined spans as rows. It is not safe for concurrent use.
type Output struct {
	Batch *spanbatch.Batch

	plan            *Plan
	epoch           uint64
	resource, scope spanbatch.Code
	statusCodes     map[int32]spanbatch.Code
	keys            []keyState

	// traceKeys holds the keys of the root and the totals, whose cells all spans of the current trace share.
	traceKeys    []uint64
	hasTraceKeys bool

	// The current row. cells is by key, and valid for the keys in presentKeys.
	cells       []cell
	presentKeys []uint64
	fixedCodes  [spanbatch.FixedColumnCount]spanbatch.Code
	hasFixed    [spanbatch.FixedColumnCount]bool
	columns     []spanbatch.ColumnID
	codes       []spanbatch.Code
	buffer      []byte
}

// NewOutput returns an empty output for the joins of plan.
func (plan *Plan) NewOutput() *Output {
	keyCount := len(plan.keyNames)
	output := &Output{
		Batch: spanbatch.NewBatch(), plan: plan, statusCodes: map[int32]spanbatch.Code{},
		keys: make([]keyState, keyCount), cells: make([]cell, keyCount),
		presentKeys: make([]uint64, keyCount/64+1), traceKeys: make([]uint64, keyCount/64+1),
	}
	output.Reset()
	return output
}

// Reset empties Batch.
func (o *Output) Reset() {
	o.Batch.Reset()
	clear(o.statusCodes)
	clear(o.keys)
	emptyHeader := spanbatch.AppendHeader(nil, nil, nil)
	o.resource, o.scope = o.Batch.AddValue(spanbatch.ColumnResource, emptyHeader), o.Batch.AddValue(spanbatch.ColumnScope, emptyHeader)
	o.epoch, o.hasTraceKeys = lastEpoch.Add(1), false
}

// beginTrace must precede the rows that have other relatives than the previous row.
func (o *Output) beginTrace() { o.hasTraceKeys = false }

// addTraceValues must be the first step of a row.
func (o *Output) addTraceValues(byReach []relatives) {
	if o.hasTraceKeys {
		copy(o.presentKeys, o.traceKeys)
		return
	}
	for index, selected := range o.plan.reaches {
		found := &byReach[index]
		if found.root.tuple != nil {
			o.addValues(found.root, selected.rootKeys, roleRoot)
		}
		o.addNumber(selected.durationKey, found.totals.endNanos-min(found.totals.startNanos, found.totals.endNanos), nil)
		o.addNumber(selected.spanCountKey, found.totals.spanCount, nil)
		o.addNumber(selected.errorCountKey, found.totals.errorCount, nil)
	}
	copy(o.traceKeys, o.presentKeys)
	o.hasTraceKeys = true
}

func (o *Output) addRow(traceID *otlp.TraceID, own tupleReference, byReach []relatives) {
	o.addTraceValues(byReach)
	o.addValues(own, o.plan.ownKeys, roleOwn)
	for index, selected := range o.plan.reaches {
		if parent := byReach[index].findParent(own.tuple); parent.tuple != nil {
			o.addValues(parent, selected.parentKeys, roleParent)
			o.addNumber(selected.parentKindKey, uint64(parent.kind), traceql.KindNames)
			o.addNumber(selected.parentStatusKey, uint64(parent.status), traceql.StatusNames)
			o.addNumber(selected.parentDurationKey, parent.endNanos-min(parent.startNanos, parent.endNanos), nil)
		}
	}
	row := spanbatch.Row{TraceID: *traceID, StartUnixNanos: own.startNanos, EndUnixNanos: own.endNanos, Kind: own.kind, Resource: o.resource}
	binary.BigEndian.PutUint64(row.SpanID[:], own.spanID)
	binary.BigEndian.PutUint64(row.ParentSpanID[:], own.parentID)
	o.listColumns(own.status)
	row.Shape, _ = o.Batch.AddShape(o.columns, own.status) // The names of the keys sort like their numbers.
	o.Batch.AddRow(&row, o.codes)
}

func (o *Output) setCell(added *cell) {
	o.cells[added.key] = *added
	o.presentKeys[added.key/64] |= 1 << (added.key % 64)
}

// addValues adds those of the values of source whose slot has a key.
func (o *Output) addValues(source tupleReference, keysBySlot []attributeKey, role int) {
	owner := source.group
	for _, index := range owner.getValueIndexes(source.tuple) {
		cells := &owner.cells[index]
		if cells.slotIndex < 0 || keysBySlot[cells.slotIndex] == noKey {
			continue
		}
		if cells.epoch != o.epoch {
			cells.epoch, cells.byRole = o.epoch, [roleCount]cell{}
		}
		cached := &cells.byRole[role]
		if key := keysBySlot[cells.slotIndex]; cached.key != key {
			*cached = o.buildCell(key, &o.plan.slots[cells.slotIndex], owner.values[index].data)
		}
		if cached.column < spanbatch.FixedColumnCount {
			o.fixedCodes[cached.column], o.hasFixed[cached.column] = cached.code, true
		} else {
			o.setCell(cached)
		}
	}
}

func (o *Output) buildCell(key attributeKey, read *slot, data []byte) cell {
	column := read.column
	if column == 0 {
		o.buffer = codec.AppendBytes(append(o.buffer[:0], tagKey), o.plan.keyNames[key])
		o.buffer = codec.AppendBytes(append(o.buffer, tagValue), data)
		var valueType otlp.ValueType
		_, valueType, data = otlp.SplitTypedAttribute(o.buffer)
		column = o.getOrAddColumn(key, valueType)
	}
	return cell{key: key, column: column, code: o.Batch.AddValue(column, data)}
}

func (o *Output) getOrAddColumn(key attributeKey, valueType otlp.ValueType) spanbatch.ColumnID {
	cached := &o.keys[key]
	if cached.column == 0 || cached.columnType != valueType {
		cached.column, cached.columnType = o.Batch.AddColumn(spanbatch.Column{Key: o.plan.keyNames[key], Type: valueType}), valueType
	}
	return cached.column
}

// addNumber adds an integer, or with names the label text of a kind or status; see traceql.ReplaceFields.
func (o *Output) addNumber(key attributeKey, number uint64, names []string) {
	if key == noKey {
		return
	}
	cached := &o.keys[key].numbers[number%uint64(len(numberCache{}))]
	if cached.key == noKey || cached.number != number {
		valueType := otlp.ValueString
		switch {
		case names == nil:
			valueType, o.buffer = otlp.ValueInt, binary.AppendUvarint(o.buffer[:0], min(number, math.MaxInt64))
		case number < uint64(len(names)):
			o.buffer = append(o.buffer[:0], names[number]...)
		default:
			o.buffer = strconv.AppendInt(o.buffer[:0], int64(number), 10)
		}
		column := o.getOrAddColumn(key, valueType)
		cached.number, cached.cell = number, cell{key: key, column: column, code: o.Batch.AddValue(column, o.buffer)}
	}
	o.setCell(&cached.cell)
}

// listColumns moves the current row to columns and codes.
func (o *Output) listColumns(status int32) {
	columns, codes := o.columns[:0], o.codes[:0]
	columns, codes = append(columns, spanbatch.ColumnScope), append(codes, o.scope)
	if status != 0 {
		code, isKnown := o.statusCodes[status]
		if !isKnown {
			code = o.Batch.AddValue(spanbatch.ColumnStatus, binary.AppendUvarint([]byte{tagStatusCode}, uint64(status)))
			o.statusCodes[status] = code
		}
		columns, codes = append(columns, spanbatch.ColumnStatus), append(codes, code)
	}
	for column := spanbatch.ColumnEvents; column <= spanbatch.ColumnLinks; column++ {
		if o.hasFixed[column] {
			columns, codes, o.hasFixed[column] = append(columns, column), append(codes, o.fixedCodes[column]), false
		}
	}
	fixedCount := len(columns)
	for wordIndex, word := range o.presentKeys {
		for o.presentKeys[wordIndex] = 0; word != 0; word &= word - 1 {
			present := &o.cells[wordIndex*64+bits.TrailingZeros64(word)]
			columns, codes = append(columns, present.column), append(codes, present.code)
		}
	}
	if len(columns)-fixedCount > spanbatch.MaxAttributeCount {
		o.buffer = o.buffer[:0]
		for index := fixedCount; index < len(columns); index++ {
			o.buffer = spanbatch.AppendAttributeField(o.buffer, o.Batch.GetColumn(columns[index]), o.Batch.GetValue(codes[index]))
		}
		columns = append(columns[:fixedCount], spanbatch.ColumnRawAttributes)
		codes = append(codes[:fixedCount], o.Batch.AddValue(spanbatch.ColumnRawAttributes, o.buffer))
	}
	o.columns, o.codes = columns, codes
}
