package traceblock

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// Predicate is a condition on one field of the spans of one scan. It calls Test once for each value in a dictionary,
// and once per row group for each other value.
type Predicate struct {
	Field Field
	// Test must depend on nothing but Field.
	Test func(*otlp.Span) bool

	dictionaryResults [dictionaryCount][]cachedResult
	absentResult      cachedResult
	// The other fields describe the row group with groupNumber.
	groupNumber   int
	groupResults  []cachedResult
	isFieldColumn []bool
}

type cachedResult struct {
	isKnown, isTrue bool
	// valueType is that of the tested value. Columns of several types can reference the same bytes.
	valueType otlp.ValueType
}

// maxCachedResultCount bounds the memory that a corrupt index can take.
const maxCachedResultCount = 1 << 20

// Evaluate returns the result of Test for the cursor's span.
func (predicate *Predicate) Evaluate(cursor *Cursor) bool {
	result := predicate.findResult(cursor)
	if result == nil {
		return predicate.Test(cursor.LoadSpan())
	}
	if !result.isKnown {
		result.isKnown, result.isTrue = true, predicate.Test(cursor.LoadSpan())
	}
	return result.isTrue
}

func findCachedResult(results *[]cachedResult, index uint32) *cachedResult {
	if int(index) >= len(*results) {
		if index >= maxCachedResultCount {
			return nil
		}
		*results = append(*results, make([]cachedResult, int(index)+1-len(*results))...)
	}
	return &(*results)[index]
}

// findResult returns the result that all spans with the cursor's value share, or nil if there is none.
func (predicate *Predicate) findResult(cursor *Cursor) *cachedResult {
	reader, row := cursor.reader, cursor.row
	if reader == nil {
		return nil
	}
	if predicate.groupNumber != cursor.groupNumber {
		predicate.beginGroup(cursor)
	}
	switch part := predicate.Field.Part; part {
	case PartEventTimes, PartSpanIDs, PartTraceIDAndTimes:
		return nil
	case PartResource, PartScope:
		return findCachedResult(&predicate.dictionaryResults[part], row.headers[part])
	case PartKindAndStatusCode:
		const codeCount = 8
		kind, statusCode := uint32(reader.classes[row.classIndex].kind), uint32(reader.shapes[row.shapeIndex].statusCode)
		if kind >= codeCount || statusCode >= codeCount {
			return nil
		}
		return findCachedResult(&predicate.groupResults, kind*codeCount+statusCode)
	case PartAttributeKeys:
		if slices.Contains(reader.shapes[row.shapeIndex].columns, uint32(spanbatch.ColumnRawAttributes)) {
			return nil
		}
		return findCachedResult(&predicate.groupResults, uint32(row.shapeIndex))
	default:
		return predicate.findColumnResult(reader, row)
	}
}

func (predicate *Predicate) beginGroup(cursor *Cursor) {
	field, columns := predicate.Field, cursor.reader.columns
	predicate.groupNumber, predicate.groupResults = cursor.groupNumber, predicate.groupResults[:0]
	predicate.isFieldColumn = resetTable(predicate.isFieldColumn, len(columns))
	if field.Part < PartAttribute {
		predicate.isFieldColumn[field.Part] = true
		return
	}
	predicate.isFieldColumn[spanbatch.ColumnRawAttributes] = true
	for index := int(spanbatch.FixedColumnCount); index < len(columns); index++ {
		predicate.isFieldColumn[index] = string(columns[index].attribute.Key) == field.Key
	}
}

// findColumnResult relies on a shape having at most one column that can hold the field.
func (predicate *Predicate) findColumnResult(reader *blockReader, row *decodedRow) *cachedResult {
	readsResource := predicate.Field.Part == PartAttributeOrResource
	columnIndexes, entryIndexes := reader.getEntries(row)
	for position, columnIndex := range columnIndexes {
		if !predicate.isFieldColumn[columnIndex] {
			continue
		}
		valueType, entry := reader.columns[columnIndex].attribute.Type, &reader.entries[entryIndexes[position]]
		if columnIndex == uint32(spanbatch.ColumnRawAttributes) || readsResource && valueType == otlp.ValueEmpty {
			return nil // The column does not say whether the span has a value.
		}
		if entry.isLiteral() {
			return findCachedResult(&predicate.groupResults, entryIndexes[position])
		}
		result := findCachedResult(&predicate.dictionaryResults[valueDictionary], entry.getDictionaryIndex())
		if result != nil && result.valueType != valueType {
			*result = cachedResult{valueType: valueType}
		}
		return result
	}
	if readsResource {
		return findCachedResult(&predicate.dictionaryResults[resourceDictionary], row.headers[resourceDictionary])
	}
	return &predicate.absentResult
}
