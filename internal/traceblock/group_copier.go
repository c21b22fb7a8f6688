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
func (copier *groupCopier) copyRow(target *spanbatch.Batch, dictionaries *dictionaryReader, row *decodedRow) error {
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
			value := copier.readValue(dictionaries, columnIndexes[position], entryIndex)
			entry.copiedNumber = target.AddValue(target.GetShape(copied.Shape).Columns[1+position], value) + 1
		}
		copier.codes = append(copier.codes, entry.copiedNumber-1)
	}
	target.AddRow(&copied, copier.codes)
	return copier.findValueError(dictionaries)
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
