// Package spanbatch holds spans as dictionary codes. A span is parsed once, at ingest. Stream records, rule
// evaluation, the kept spans of a flush and trace blocks all use this form (docs/formats/span-batch.md).
//
// A Column is an attribute key with a value type, or a fixed part of a span such as its name. A value belongs to one
// column, and a Code numbers it. A Shape is a list of columns. A Row has a span's IDs, times, kind and shape, and one
// code for each column of that shape.
//
// The form is lossless: a restored span is the same protobuf message, with its unknown fields and the order of its
// attributes. Its bytes may differ, for example in the order of its fields. A parent ID of zeros is restored as absent.
package spanbatch

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
)

// Code numbers the values of one Batch from 0, over all columns. Equal codes mean equal values of the same column.
// The converse holds unless a code is a literal.
type Code uint32

// Row is one span.
type Row struct {
	TraceID otlp.TraceID
	// ParentSpanID is zero for a root span.
	SpanID, ParentSpanID         otlp.SpanID
	StartUnixNanos, EndUnixNanos uint64
	Kind                         int32
	Shape                        ShapeID
	// Resource is a value of ColumnResource, which is in no shape.
	Resource Code
	// firstCode is the index of the row's codes in Batch.codes.
	firstCode uint32
}

// Batch is a list of rows with their dictionaries. It is not safe for concurrent use, and its owner must reset it
// before Size reaches 4 GiB.
type Batch struct {
	Rows   []Row
	codes  []Code
	values stringSet // The group of a value is its column.
	schema
	knownAttributes attributeSet
	scratch         spanScratch
	resetCount      uint64
}

// A column pays for each value that it adds to the hash table, and earns credit for each that it finds there. Without
// credit it adds literals, which are not indexed. Values that rarely repeat thus keep the table within the CPU cache.
// Literals earn a little, so that a column whose values begin to repeat is indexed again.
const (
	literalCredit = 1
	insertionCost = 16
	hitCredit     = 4 * insertionCost
	maxCredit     = 1024 * insertionCost
)

const (
	rowBytes = 64
	// Reset frees the memory of a batch above maxRetainedBytes, and its columns and shapes above maxRetainedSchemaBytes.
	maxRetainedBytes       = 64 << 20
	maxRetainedSchemaBytes = 512 << 10
)

// NewBatch returns an empty batch.
func NewBatch() *Batch { return &Batch{schema: newSchema()} }

// Reset empties the batch, and invalidates every Code, ColumnID and ShapeID. It may retain unused columns and shapes,
// so their IDs depend on earlier contents, and no output may depend on the order of those IDs.
func (batch *Batch) Reset() {
	batch.resetCount++
	if batch.Size() > maxRetainedBytes {
		*batch = Batch{schema: newSchema(), resetCount: batch.resetCount}
	}
	if batch.measureSchemaSize() > maxRetainedSchemaBytes {
		batch.schema = newSchema()
	}
	batch.Rows, batch.codes, batch.scratch.envelopeSequence = batch.Rows[:0], batch.codes[:0], 0
	batch.values.reset()
	batch.knownAttributes.reset()
	for index := range batch.columnStates {
		batch.columnStates[index].credit = maxCredit
	}
}

// Size returns the bytes of memory in use.
func (batch *Batch) Size() int {
	return len(batch.Rows)*rowBytes + 4*len(batch.codes) + batch.values.measureSize() +
		batch.knownAttributes.measureSize() + batch.measureSchemaSize()
}

// Truncate removes the rows from rowCount on. Their values remain.
func (batch *Batch) Truncate(rowCount int) {
	if rowCount < len(batch.Rows) {
		batch.Rows, batch.codes = batch.Rows[:rowCount], batch.codes[:batch.Rows[rowCount].firstCode]
	}
}

// GetCodes returns the read-only codes of a row, in the order of its shape's columns.
func (batch *Batch) GetCodes(row *Row) []Code {
	return batch.codes[row.firstCode:][:len(batch.shapes[row.Shape].Columns)]
}

// AddRow appends row with a copy of codes, which must have one code for each column of row.Shape.
func (batch *Batch) AddRow(row *Row, codes []Code) {
	added := batch.extendRows()
	*added = *row
	added.firstCode, batch.codes = uint32(len(batch.codes)), append(batch.codes, codes...)
}

// extendRows appends a row with arbitrary contents. Setting its fields in place is faster than appending a literal,
// whose copy must wait for the stores that have built it.
func (batch *Batch) extendRows() *Row {
	count := len(batch.Rows)
	if count == cap(batch.Rows) {
		batch.Rows = slices.Grow(batch.Rows, 1)
	}
	batch.Rows = batch.Rows[:count+1]
	return &batch.Rows[count]
}

// extendCodes appends count arbitrary codes.
func (batch *Batch) extendCodes(count int) []Code {
	start := len(batch.codes)
	if start+count > cap(batch.codes) {
		batch.codes = slices.Grow(batch.codes, count)
	}
	batch.codes = batch.codes[:start+count]
	return batch.codes[start:]
}

// AddValue returns a code for value in column. It copies a new value.
func (batch *Batch) AddValue(column ColumnID, value []byte) Code {
	if !batch.isIndexed(column) {
		return batch.addLiteral(column, value)
	}
	return batch.addIndexedValue(column, value, computeKey(uint32(column), value))
}

func (batch *Batch) isIndexed(column ColumnID) bool {
	return column <= ColumnScope || batch.columnStates[column].credit > 0
}

func (batch *Batch) addLiteral(column ColumnID, value []byte) Code {
	batch.columnStates[column].credit += literalCredit
	return Code(batch.values.appendUnindexed(uint32(column)|literalFlag, value))
}

func (batch *Batch) addIndexedValue(column ColumnID, value []byte, key stringKey) Code {
	credit := &batch.columnStates[column].credit
	index, isInserted := batch.values.insertWithKey(uint32(column), value, key)
	if isInserted {
		*credit -= insertionCost
	} else {
		*credit = min(*credit+hitCredit, maxCredit)
	}
	return Code(index)
}

// literalFlag is set in the group of a value that is not indexed.
const literalFlag = 1 << 31

// CodeCount returns the number of codes.
func (batch *Batch) CodeCount() int { return len(batch.values.entries) }

// GetValue returns the read-only bytes of a value. They stay valid until Reset.
func (batch *Batch) GetValue(code Code) []byte { return batch.values.getBytes(uint32(code)) }

// GetColumnID returns the column of a value.
func (batch *Batch) GetColumnID(code Code) ColumnID {
	return ColumnID(batch.values.entries[code].group &^ literalFlag)
}

// IsLiteral reports whether code's value bypassed the dictionary, so that other codes may have the same value.
// A resource or scope is never a literal.
func (batch *Batch) IsLiteral(code Code) bool {
	return batch.values.entries[code].group&literalFlag != 0
}
