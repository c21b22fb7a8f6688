package spanbatch

import "slices"

// Copier copies rows between two batches. It looks up each value and shape in the target only once.
// The zero value needs a Reset.
type Copier struct {
	// CopiesLiterals saves the lookups of all values but resources and scopes. The target then has a value once for each
	// source.
	CopiesLiterals bool

	source, target   *Batch
	targetResetCount uint64
	// codes and shapes map an ID in source to the ID in target plus 1, or to 0.
	codes   []Code
	shapes  []ShapeID
	columns []ColumnID
}

// resetTable returns a zeroed slice of the given length, which reuses the memory of table.
func resetTable[Element any](table []Element, length int) []Element {
	table = slices.Grow(table[:0], length)[:length]
	clear(table)
	return table
}

// extendTable appends zeros to table until it has at least the given length.
func extendTable[Element any](table []Element, length int) []Element {
	return append(table, make([]Element, max(length-len(table), 0))...)
}

// Reset selects the batches. Call it again after either is reset, and after source has grown.
func (copier *Copier) Reset(source, target *Batch) {
	copier.target = nil
	copier.Resume(source, target)
}

// Resume is Reset for a source that extends the previous one. It keeps its lookups unless target differs or was reset.
func (copier *Copier) Resume(source, target *Batch) {
	if target != copier.target || target.resetCount != copier.targetResetCount {
		copier.codes, copier.shapes = copier.codes[:0], copier.shapes[:0]
	}
	copier.source, copier.target, copier.targetResetCount = source, target, target.resetCount
	copier.codes = extendTable(copier.codes, source.CodeCount())
	copier.shapes = extendTable(copier.shapes, source.ShapeCount())
}

// CopyRow appends a row of the source to the target.
func (copier *Copier) CopyRow(row *Row) {
	shape, resource := copier.copyShape(row.Shape), copier.copyValue(ColumnResource, row.Resource)
	target, sourceCodes := copier.target, copier.source.GetCodes(row)
	copied := target.extendRows()
	*copied = *row
	copied.Shape, copied.Resource, copied.firstCode = shape, resource, uint32(len(target.codes))
	codes, numbers := target.extendCodes(len(sourceCodes)), copier.codes
	for index, code := range sourceCodes {
		if number := numbers[code]; number != 0 {
			codes[index] = number - 1
		} else {
			codes[index] = copier.copyValue(target.shapes[shape].Columns[index], code)
		}
	}
}

func (copier *Copier) copyValue(targetColumn ColumnID, code Code) Code {
	switch {
	case copier.codes[code] != 0:
	case copier.CopiesLiterals && targetColumn > ColumnScope:
		copier.codes[code] = copier.target.addLiteral(targetColumn, copier.source.GetValue(code)) + 1
	default:
		copier.codes[code] = copier.target.AddValue(targetColumn, copier.source.GetValue(code)) + 1
	}
	return copier.codes[code] - 1
}

func (copier *Copier) copyShape(id ShapeID) ShapeID {
	if copier.shapes[id] == 0 {
		shape := copier.source.GetShape(id)
		copier.columns = append(copier.columns[:0], shape.Columns[:shape.FixedCount]...)
		for _, column := range shape.Columns[shape.FixedCount:] {
			copier.columns = append(copier.columns, copier.target.AddColumn(copier.source.GetColumn(column)))
		}
		copied, _ := copier.target.AddShape(copier.columns, shape.StatusCode) // It is valid in the source.
		copier.shapes[id] = copied + 1
	}
	return copier.shapes[id] - 1
}
