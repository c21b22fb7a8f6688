package traceblock

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// Predicate is a condition on one field of the spans of one scan.
type Predicate = Mapping[bool]

// Mapping is a function of one field of the spans of one Cursor. It calls Compute once for each value in a dictionary,
// and once per row group for each other value.
type Mapping[Result any] struct {
	Field Field
	// Compute must depend on nothing but Field.
	Compute func(*otlp.Span) Result

	dictionaryResults [dictionaryCount][]cachedResult[Result]
	absentResult      cachedResult[Result]
	maskedResults     []cachedResult[Result]
	// The other fields describe the row group with groupNumber.
	groupNumber   int
	groupResults  []cachedResult[Result]
	isFieldColumn []bool
}

type cachedResult[Result any] struct {
	value   Result
	isKnown bool
	// valueType is that of the tested value. Columns of several types can reference the same bytes.
	valueType otlp.ValueType
}

// maxCachedResultCount bounds the memory that a corrupt index can take.
const maxCachedResultCount = 1 << 20

// Evaluate returns the result of Compute for the cursor's span.
func (mapping *Mapping[Result]) Evaluate(cursor *Cursor) Result {
	result := mapping.findResult(cursor)
	if result == nil {
		return mapping.Compute(cursor.LoadSpan())
	}
	if !result.isKnown {
		result.isKnown, result.value = true, mapping.Compute(cursor.LoadSpan())
	}
	return result.value
}

func findCachedResult[Result any](results *[]cachedResult[Result], index uint32) *cachedResult[Result] {
	if int(index) >= len(*results) {
		if index >= maxCachedResultCount {
			return nil
		}
		*results = append(*results, make([]cachedResult[Result], int(index)+1-len(*results))...)
	}
	return &(*results)[index]
}

// findResult returns the result that all spans with the cursor's value share, or nil if there is none.
func (mapping *Mapping[Result]) findResult(cursor *Cursor) *cachedResult[Result] {
	reader, row := cursor.reader, cursor.row
	if reader == nil {
		return nil
	}
	if part := mapping.Field.Part; cursor.masker != nil && part != PartName && part != PartKindAndStatusCode && cursor.IsMasked() {
		return mapping.findMaskedResult(cursor)
	}
	if mapping.groupNumber != cursor.groupNumber {
		mapping.beginGroup(cursor)
	}
	switch part := mapping.Field.Part; part {
	case PartEventTimes, PartSpanIDs, PartTraceIDAndTimes:
		return nil
	case PartResource, PartScope:
		return findCachedResult(&mapping.dictionaryResults[part], row.headers[part])
	case PartKindAndStatusCode:
		const codeCount = 8
		kind, statusCode := uint32(reader.classes[row.classIndex].kind), uint32(reader.shapes[row.shapeIndex].statusCode)
		if kind >= codeCount || statusCode >= codeCount {
			return nil
		}
		return findCachedResult(&mapping.groupResults, kind*codeCount+statusCode)
	case PartAttributeKeys:
		if slices.Contains(reader.shapes[row.shapeIndex].columns, uint32(spanbatch.ColumnRawAttributes)) {
			return nil
		}
		return findCachedResult(&mapping.groupResults, uint32(row.shapeIndex))
	default:
		return mapping.findColumnResult(reader, row)
	}
}

func (mapping *Mapping[Result]) beginGroup(cursor *Cursor) {
	field, columns := mapping.Field, cursor.reader.columns
	mapping.groupNumber, mapping.groupResults = cursor.groupNumber, mapping.groupResults[:0]
	mapping.isFieldColumn = resetTable(mapping.isFieldColumn, len(columns))
	if field.Part < PartAttribute {
		mapping.isFieldColumn[field.Part] = true
		return
	}
	mapping.isFieldColumn[spanbatch.ColumnRawAttributes] = true
	for index := int(spanbatch.FixedColumnCount); index < len(columns); index++ {
		mapping.isFieldColumn[index] = string(columns[index].attribute.Key) == field.Key
	}
}

// findColumnResult relies on a shape having at most one column that can hold the field.
func (mapping *Mapping[Result]) findColumnResult(reader *blockReader, row *decodedRow) *cachedResult[Result] {
	readsResource := mapping.Field.Part == PartAttributeOrResource
	columnIndexes, entryIndexes := reader.getEntries(row)
	for position, columnIndex := range columnIndexes {
		if !mapping.isFieldColumn[columnIndex] {
			continue
		}
		valueType, entry := reader.columns[columnIndex].attribute.Type, &reader.entries[entryIndexes[position]]
		if columnIndex == uint32(spanbatch.ColumnRawAttributes) || readsResource && valueType == otlp.ValueEmpty {
			return nil // The column does not say whether the span has a value.
		}
		if entry.isLiteral() {
			return findCachedResult(&mapping.groupResults, entryIndexes[position])
		}
		result := findCachedResult(&mapping.dictionaryResults[valueDictionary], entry.getDictionaryIndex())
		if result != nil && result.valueType != valueType {
			*result = cachedResult[Result]{valueType: valueType}
		}
		return result
	}
	if readsResource {
		return findCachedResult(&mapping.dictionaryResults[resourceDictionary], row.headers[resourceDictionary])
	}
	return &mapping.absentResult
}
