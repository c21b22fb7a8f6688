package spanbatch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
)

// ColumnID numbers the columns of one Batch from 0.
type ColumnID uint32

// The fixed columns have these IDs in every batch and in stored data. A shape has ColumnScope, and each of the later
// ones only if its span has such a field.
const (
	// ColumnResource and ColumnScope hold a message body and its schema URL; see SplitHeader.
	ColumnResource ColumnID = iota
	ColumnScope
	ColumnName
	// ColumnStatus holds the Status message body.
	ColumnStatus
	// ColumnEvents holds the span's events fields, with their tags and lengths, and without the events' times.
	ColumnEvents
	// ColumnEventTimes holds a varint for each event: its time minus the span's start, modulo 2^64.
	ColumnEventTimes
	// ColumnLinks holds the span's links fields, with their tags and lengths.
	ColumnLinks
	// ColumnOtherFields holds otlp.Span.OtherFields.
	ColumnOtherFields
	// ColumnRawAttributes holds all of the span's attributes fields, with their tags and lengths. It replaces the
	// attribute columns if a key repeats, or above MaxAttributeCount or maxColumnCount.
	ColumnRawAttributes
	// ColumnAttributeOrder holds, for each attribute column of the shape, its index in the span; see packOrder.
	ColumnAttributeOrder
	// FixedColumnCount is the lowest ID of an attribute column.
	FixedColumnCount
)

const (
	// MaxAttributeCount is the most attribute columns of a shape. The SDKs' default limit is 128.
	MaxAttributeCount = 240
	// maxColumnCount bounds the memory for attribute keys that never repeat.
	maxColumnCount = 1 << 15
)

// Column describes an attribute column. Its values are payloads of otlp.SplitTypedAttribute.
type Column struct {
	Key  []byte
	Type otlp.ValueType
}

// ShapeID numbers the shapes of one Batch from 0.
type ShapeID uint32

// Shape is what the rows with the same set of fields share. It is read-only.
type Shape struct {
	// Columns is sorted by CompareColumns, so it has the same order in every batch. No two have the same key.
	Columns []ColumnID
	// FixedCount is the number of fixed columns, which come first.
	FixedCount int
	StatusCode int32
}

// schema holds the columns and shapes of a batch.
type schema struct {
	columns      stringSet // The group of a key is its type.
	columnStates []columnState
	shapes       []Shape
	shapeKeys    stringSet // By ShapeID: its columns. The group is its status code.
	// shapesByHash lets AppendSpan find a shape from columns in any order. A key is a sum of columnState.hash.
	shapesByHash map[uint64]ShapeID
	keyBuffer    []byte
}

type columnState struct {
	hash   uint64
	credit int32
	// fieldIndex is the column's index among the fields of the last span that had it.
	fieldIndex uint8
}

func newSchema() schema {
	created := schema{shapesByHash: map[uint64]ShapeID{}}
	for range FixedColumnCount {
		created.addColumnState(created.columns.appendUnindexed(0, nil))
	}
	return created
}

func (schema *schema) addColumnState(index uint32) {
	added := columnState{hash: maphash.Comparable(hashSeed, index), credit: maxCredit}
	schema.columnStates = append(schema.columnStates, added)
}

func (schema *schema) measureSchemaSize() int {
	return 2*schema.columns.measureSize() + 2*schema.shapeKeys.measureSize()
}

// AddColumn returns the ID of an attribute column.
func (schema *schema) AddColumn(column Column) ColumnID {
	index, isInserted := schema.columns.insert(uint32(column.Type), column.Key)
	if isInserted {
		schema.addColumnState(index)
	}
	return ColumnID(index)
}

// ColumnCount returns the number of columns, the fixed ones included.
func (schema *schema) ColumnCount() int { return len(schema.columnStates) }

// GetColumn describes an attribute column.
func (schema *schema) GetColumn(id ColumnID) Column {
	return Column{Key: schema.columns.getBytes(uint32(id)), Type: otlp.ValueType(schema.columns.entries[id].group)}
}

// CompareColumns orders the fixed columns by ID, and then the attribute columns by key and type.
func (schema *schema) CompareColumns(left, right ColumnID) int {
	if min(left, right) < FixedColumnCount {
		return cmp.Compare(left, right)
	}
	leftColumn, rightColumn := schema.GetColumn(left), schema.GetColumn(right)
	return cmp.Or(bytes.Compare(leftColumn.Key, rightColumn.Key), cmp.Compare(leftColumn.Type, rightColumn.Type))
}

// AddShape returns the ID of a shape. It reports false if columns lacks one of the properties that Shape and the
// fixed columns describe.
func (schema *schema) AddShape(columns []ColumnID, statusCode int32) (ShapeID, bool) {
	key := schema.keyBuffer[:0]
	for _, column := range columns {
		key = binary.LittleEndian.AppendUint32(key, uint32(column))
	}
	schema.keyBuffer = key
	index, isInserted := schema.shapeKeys.insert(uint32(statusCode), key)
	if isInserted {
		schema.shapes = append(schema.shapes, schema.buildShape(columns, statusCode))
	}
	return ShapeID(index), schema.shapes[index].Columns != nil
}

// buildShape returns a Shape without columns if columns is invalid.
func (schema *schema) buildShape(columns []ColumnID, statusCode int32) Shape {
	if len(columns) == 0 || columns[0] != ColumnScope {
		return Shape{}
	}
	fixedCount := 1
	for index, column := range columns[1:] {
		previous := columns[index]
		isAscending := previous < column
		if min(previous, column) >= FixedColumnCount {
			isAscending = bytes.Compare(schema.GetColumn(previous).Key, schema.GetColumn(column).Key) < 0
		}
		if !isAscending {
			return Shape{}
		}
		if column < FixedColumnCount {
			fixedCount++
		}
	}
	if len(columns)-fixedCount > MaxAttributeCount {
		return Shape{}
	}
	return Shape{Columns: slices.Clone(columns), FixedCount: fixedCount, StatusCode: statusCode}
}

// ShapeCount returns the number of shapes, unused ones included.
func (schema *schema) ShapeCount() int { return len(schema.shapes) }

// GetShape describes a shape.
func (schema *schema) GetShape(id ShapeID) *Shape { return &schema.shapes[id] }
