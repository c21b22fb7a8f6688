package match

import (
	"math/bits"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// valueKey stands for a row's value of one field. Rows with equal keys have equal values, so whatever depends only on
// that field is computed for one of them. The converse need not hold. Keys are small enough to index an array:
// absentKey, then 1 + each code of the batch, then one unique key per position, then one per resource value.
type valueKey uint32

// absentKey is the key of a row without the field's column.
const absentKey valueKey = 0

// getCode requires the key of a column's value.
func (k valueKey) getCode() spanbatch.Code { return spanbatch.Code(k - 1) }

const (
	noField = -1
	// maxVectorCount fields have their keys stored for all rows.
	maxVectorCount = 48
	// mapEntryBytes estimates the memory of an entry of the maps about resources.
	mapEntryBytes = 64
)

// rowSet provides the keys and values of the fields of some rows of a batch. Its slices are indexed by Position.
type rowSet struct {
	program    *Program
	batch      *spanbatch.Batch
	rowIndexes []uint32
	// These copy parts of the rows, so that a loop over one field stays in the CPU cache.
	locations []rowLocation
	resources []spanbatch.Code
	classes   []classSet
	durations []int64

	fieldsByColumn  []int32        // The span attribute that a column holds, or noField.
	columnOffsets   []columnOffset // By shape: the result of the last search.
	fieldKeys       []fieldKeys    // By field.
	vectors         [][]valueKey   // The first vectorCount are in use.
	vectorCount     int
	transposed      transposition
	transposedCount int // The further vectors that are in transposed.

	resourceValues      [][]byte // The distinct AnyValues of resource attributes.
	resourceKeys        map[resourceField]valueKey
	resourceKeysByValue map[string]valueKey
	resourceBytes       int

	yielder platform.Yielder
}

type rowLocation struct {
	firstCode uint32
	shape     spanbatch.ShapeID
}

// columnOffset is the index of field's column in a shape, or -1.
type columnOffset struct{ field, offset int32 }

// readKey has no branch, because the presence of a column is unpredictable. For an absent one it loads codes[0].
func (c columnOffset) readKey(codes []spanbatch.Code, location rowLocation) valueKey {
	absenceMask := uint32(c.offset >> 31)
	return valueKey(1+codes[(location.firstCode+uint32(c.offset))&^absenceMask]) &^ valueKey(absenceMask)
}

type resourceField struct {
	resource spanbatch.Code
	field    int32
}

type fieldKeys struct {
	// vector holds the key of every row. It is built once computedCount shows that this pays.
	vector        []valueKey
	computedCount int
	// Consecutive rows mostly share a resource. lastResourceKey is absentKey before the first.
	lastResource    spanbatch.Code
	lastResourceKey valueKey
}

// resizeBuffer sets the length of buffer, and leaves its contents unspecified.
func resizeBuffer[T any](buffer *[]T, length int) []T {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return *buffer
}

func (s *rowSet) setRows(batch *spanbatch.Batch, rowIndexes []uint32) {
	s.batch, s.rowIndexes, s.vectorCount, s.transposedCount, s.resourceBytes = batch, rowIndexes, 0, 0, 0
	s.resourceKeys, s.resourceKeysByValue = map[resourceField]valueKey{}, map[string]valueKey{}
	clear(resizeBuffer(&s.fieldKeys, len(s.program.fields)))
	for column := range resizeBuffer(&s.fieldsByColumn, batch.ColumnCount()) {
		s.fieldsByColumn[column] = noField
		fields, isReferenced := s.program.spanKeys.findList(batch.GetColumn(spanbatch.ColumnID(column)).Key)
		if isReferenced && column >= int(spanbatch.FixedColumnCount) {
			s.fieldsByColumn[column] = fields[0]
		}
	}
	for shape := range resizeBuffer(&s.columnOffsets, batch.ShapeCount()) {
		s.columnOffsets[shape].field = noField
	}
	locations, resources := resizeBuffer(&s.locations, len(rowIndexes)), resizeBuffer(&s.resources, len(rowIndexes))
	classes, durations := resizeBuffer(&s.classes, len(rowIndexes)), resizeBuffer(&s.durations, len(rowIndexes))
	for position, rowIndex := range rowIndexes {
		row := &batch.Rows[rowIndex]
		locations[position], resources[position] = rowLocation{firstCode: row.FirstCode(), shape: row.Shape}, row.Resource
		classes[position] = getClass(row.Kind, batch.GetShape(row.Shape).StatusCode)
		durations[position] = computeDuration(row.StartUnixNanos, row.EndUnixNanos).Int
	}
	s.yielder.AddWork(4 * rowStepNanos * len(rowIndexes))
	s.transposeCodes()
}

// releaseBatch drops the references to the batch.
func (s *rowSet) releaseBatch() {
	s.recordFrequentFields()
	s.vectors = slices.Delete(s.vectors, s.vectorCount, len(s.vectors))
	s.batch, s.rowIndexes, s.resourceValues, s.resourceKeys, s.resourceKeysByValue = nil, nil, nil, nil, nil
}

func (s *rowSet) getRow(position Position) *spanbatch.Row {
	return &s.batch.Rows[s.rowIndexes[position]]
}

// getKind returns the row's kind, or undefinedKind. It does not load the row, which is rarely in the CPU cache.
func (s *rowSet) getKind(position Position) int {
	return bits.TrailingZeros32(uint32(s.classes[position])) / (undefinedStatus + 1)
}

func (s *rowSet) getUniqueKey(position Position) valueKey {
	return valueKey(1+s.batch.CodeCount()) + valueKey(position)
}

func (s *rowSet) getFirstResourceKey() valueKey {
	return s.getUniqueKey(0) + valueKey(len(s.rowIndexes))
}

// countKeys returns a number above all keys so far.
func (s *rowSet) countKeys() int { return int(s.getFirstResourceKey()) + len(s.resourceValues) }

// gatherKeys stores the key of field at each of positions in keys.
func (s *rowSet) gatherKeys(keys []valueKey, field int32, positions []Position) {
	state := &s.fieldKeys[field]
	state.computedCount += len(positions)
	if state.vector == nil && s.isFrequent(state) && s.vectorCount+s.transposedCount < maxVectorCount {
		state.vector = s.buildVector(field)
	}
	if vector := state.vector; vector != nil {
		for index, position := range positions {
			keys[index] = vector[position]
		}
		return
	}
	for index, position := range positions {
		keys[index] = s.computeKey(field, position)
	}
}

func (s *rowSet) buildVector(field int32) []valueKey {
	if s.vectorCount == len(s.vectors) {
		s.vectors = append(s.vectors, nil)
	}
	vector := resizeBuffer(&s.vectors[s.vectorCount], len(s.rowIndexes))
	s.vectorCount++
	s.yielder.AddWork(rowStepNanos * len(vector))
	if source := s.program.fields[field].keySource; source != sourceColumn {
		var key valueKey
		for position, resource := range s.resources {
			if source != sourceResource || position == 0 || resource != s.resources[position-1] {
				key = s.computeKey(field, Position(position))
			}
			vector[position] = key
		}
		return vector
	}
	codes, offsets := s.batch.Codes(), s.columnOffsets
	for position, location := range s.locations {
		if offsets[location.shape].field != field {
			s.findColumnOffset(field, location.shape)
		}
		vector[position] = offsets[location.shape].readKey(codes, location)
	}
	return vector
}

func (s *rowSet) getKey(field int32, position Position) valueKey {
	if vector := s.fieldKeys[field].vector; vector != nil {
		return vector[position]
	}
	return s.computeKey(field, position)
}

// keySource says what determines the value of a field.
type keySource uint8

const (
	sourceRow keySource = iota // IDs and times, which are in no column.
	sourceColumn
	sourceResource
	sourceSpanOrResource
	sourceKind
)

// findKeySource also returns the fixed column of a field of sourceColumn that is no span attribute.
func findKeySource(field traceql.Field) (keySource, spanbatch.ColumnID) {
	switch {
	case field.Scope == traceql.ScopeResource:
		return sourceResource, 0
	case field.Scope == traceql.ScopeSpanOrResource:
		return sourceSpanOrResource, 0
	case field.Scope == traceql.ScopeInstrumentation:
		return sourceColumn, spanbatch.ColumnScope
	case field.Scope == traceql.ScopeLink:
		return sourceColumn, spanbatch.ColumnLinks
	case field.Scope == traceql.ScopeEvent && field.Intrinsic != traceql.IntrinsicEventTimeSinceStart:
		return sourceColumn, spanbatch.ColumnEvents
	case field.Intrinsic == traceql.IntrinsicNone:
		return sourceColumn, 0
	case field.Intrinsic == traceql.IntrinsicName:
		return sourceColumn, spanbatch.ColumnName
	case field.Intrinsic == traceql.IntrinsicStatus || field.Intrinsic == traceql.IntrinsicStatusMessage:
		return sourceColumn, spanbatch.ColumnStatus
	case field.Intrinsic == traceql.IntrinsicKind:
		return sourceKind, 0
	default:
		return sourceRow, 0
	}
}

func (s *rowSet) computeKey(field int32, position Position) valueKey {
	switch definition := &s.program.fields[field]; definition.keySource {
	case sourceColumn:
		location := s.locations[position]
		if s.columnOffsets[location.shape].field != field {
			s.findColumnOffset(field, location.shape)
		}
		return s.columnOffsets[location.shape].readKey(s.batch.Codes(), location)
	case sourceResource:
		state, resource := &s.fieldKeys[field], s.resources[position]
		if resource != state.lastResource || state.lastResourceKey == absentKey {
			state.lastResource, state.lastResourceKey = resource, s.findResourceKey(resourceField{resource, field})
		}
		return state.lastResourceKey
	case sourceSpanOrResource:
		if key := s.getKey(definition.spanField, position); key != absentKey {
			if valueType, _, _ := s.batch.DecodeAttribute(key.getCode()); valueType != otlp.ValueEmpty {
				return key
			}
		}
		return s.getKey(definition.resourceField, position)
	case sourceKind: // This field has no codes, so it can use their keys.
		if kind := valueKey(s.getKind(position)); kind < min(undefinedKind, s.getUniqueKey(0)) {
			return kind
		}
	default:
	}
	return s.getUniqueKey(position)
}

// findColumnOffset sets columnOffsets[shapeID].
func (s *rowSet) findColumnOffset(field int32, shapeID spanbatch.ShapeID) {
	columns, definition := s.batch.GetShape(shapeID).Columns, &s.program.fields[field]
	var offset int
	if definition.isSpanAttribute() {
		offset = slices.IndexFunc(columns, func(column spanbatch.ColumnID) bool { return s.fieldsByColumn[column] == field })
	} else {
		offset = slices.Index(columns, definition.fixedColumn)
	}
	s.columnOffsets[shapeID] = columnOffset{field: field, offset: int32(offset)}
}

// findResourceKey gives equal values of different resources the same key, so the hosts of a service form one group.
func (s *rowSet) findResourceKey(source resourceField) valueKey {
	key, isKnown := s.resourceKeys[source]
	if isKnown {
		return key
	}
	resource, _ := spanbatch.SplitHeader(s.batch.GetValue(source.resource))
	anyValue := findMessageAttribute(resource, resourceAttributesField, s.program.fields[source.field].key)
	if key, isKnown = s.resourceKeysByValue[string(anyValue)]; !isKnown {
		key, s.resourceValues = valueKey(s.countKeys()), append(s.resourceValues, anyValue)
		s.resourceKeysByValue[string(anyValue)] = key
		s.resourceBytes += mapEntryBytes + len(anyValue)
	}
	s.resourceKeys[source] = key
	s.resourceBytes += mapEntryBytes
	s.yielder.AddWork(len(resource))
	return key
}
