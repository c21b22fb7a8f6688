package spanbatch

import (
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
)

// definitions is what the encoded rows so far have defined.
type definitions struct {
	// columns holds the defined columns, and definedCodes the defined values by ColumnID, both in order of definition.
	columns      []ColumnID
	definedCodes [][]Code
	shapeColumns []ColumnID
}

func (defined *definitions) resetDefinitions() {
	defined.columns = defined.columns[:0]
	for column := range FixedColumnCount {
		defined.defineColumn(column)
	}
}

func (defined *definitions) defineColumn(column ColumnID) {
	for len(defined.definedCodes) <= int(column) {
		defined.definedCodes = append(defined.definedCodes, nil)
	}
	defined.columns, defined.definedCodes[column] = append(defined.columns, column), defined.definedCodes[column][:0]
}

// readShape reverses Encoder.addShape, and adds the shape with its new columns to batch.
func (defined *definitions) readShape(batch *Batch, codes, values *codec.Decoder) (_ ShapeID, isValid bool) {
	statusCode, columns := int32(codes.ReadVarint()), defined.shapeColumns[:0]
	for range codes.ReadUint8() {
		ordinal := codes.ReadUvarint()
		if ordinal == 0 {
			valueType := otlp.ValueType(values.ReadUint8())
			defined.defineColumn(batch.AddColumn(Column{Key: values.ReadBytes(), Type: valueType}))
			ordinal = uint64(len(defined.columns))
		}
		if ordinal > uint64(len(defined.columns)) {
			return 0, false
		}
		columns = append(columns, defined.columns[ordinal-1])
	}
	defined.shapeColumns = columns
	return batch.AddShape(columns, statusCode)
}
