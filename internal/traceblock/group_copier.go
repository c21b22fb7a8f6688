package traceblock

import (
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// groupCopier copies the rows of a row group to a batch.
type groupCopier struct {
	groupDecoder
	// emptyHeaders holds the codes that every copied row has as its resource and scope.
	emptyHeaders [2]spanbatch.Code
	columnIDs    []spanbatch.ColumnID
	codes        []spanbatch.Code
}

// copyRow appends a row to target, with an empty resource and scope. Until the next call of
// open, target must be the same, and must not be reset.
func (copier *groupCopier) copyRow(target *spanbatch.Batch, input *mergeInput, row *decodedRow) error {
	shape := &copier.shapes[row.shapeIndex]
	if shape.copiedNumber == 0 && !copier.copyShape(target, shape) {
		return wrapCorruption(errInvalidReference)
	}
	copied := copier.getIdentity(row)
	copied.Shape, copied.Resource = shape.copiedNumber-1, copier.emptyHeaders[spanbatch.ColumnResource]
	columnIndexes, entryIndexes := copier.getEntries(row)
	copier.codes = append(copier.codes[:0], copier.emptyHeaders[spanbatch.ColumnScope])
	for position, entryIndex := range entryIndexes {
		entry := &copier.entries[entryIndex]
		if entry.copiedNumber == 0 {
			column := target.GetShape(copied.Shape).Columns[1+position]
			entry.copiedNumber = copier.copyValue(target, column, input, columnIndexes[position], entryIndex) + 1
		}
		copier.codes = append(copier.codes, entry.copiedNumber-1)
	}
	target.AddRow(&copied, copier.codes)
	return copier.findValueError(&input.dictionaries)
}

// copiedValue is the code plus 1, or 0, that a value has in one column of the target.
type copiedValue struct {
	column spanbatch.ColumnID
	number spanbatch.Code
}

// copyValue reads and hashes a value of the input's dictionary once per target, instead of once per row group.
func (copier *groupCopier) copyValue(
	target *spanbatch.Batch, column spanbatch.ColumnID, input *mergeInput, columnIndex, entryIndex uint32,
) spanbatch.Code {
	entry := &copier.entries[entryIndex]
	index := int(entry.getDictionaryIndex())
	if !entry.isLiteral() && index < len(input.copiedValues) {
		if copied := input.copiedValues[index]; copied.column == column && copied.number != 0 {
			return copied.number - 1
		}
	}
	code := target.AddValue(column, copier.readValue(&input.dictionaries, columnIndex, entryIndex))
	if !entry.isLiteral() && index < maxDictionaryBytes/valueOverheadBytes {
		if missingCount := index + 1 - len(input.copiedValues); missingCount > 0 {
			input.copiedValues = append(input.copiedValues, make([]copiedValue, missingCount)...)
		}
		input.copiedValues[index] = copiedValue{column: column, number: code + 1}
	}
	return code
}

func (copier *groupCopier) copyShape(target *spanbatch.Batch, shape *decodedShape) (isValid bool) {
	for column := range copier.emptyHeaders {
		copier.emptyHeaders[column] = target.AddValue(spanbatch.ColumnID(column), nil)
	}
	copier.columnIDs = append(copier.columnIDs[:0], spanbatch.ColumnScope)
	for _, index := range shape.columns {
		id := spanbatch.ColumnID(index)
		if id >= spanbatch.FixedColumnCount {
			id = target.AddColumn(copier.columns[index].attribute)
		}
		copier.columnIDs = append(copier.columnIDs, id)
	}
	id, isValid := target.AddShape(copier.columnIDs, shape.statusCode)
	if isValid {
		shape.copiedNumber = id + 1
	}
	return isValid
}
