package spanbatch

import (
	"encoding/binary"
	"math/bits"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// Encoded rows are self-contained, and have three sections: identities, codes and values. A column or value is
// defined where it is first used, and later referred to by its order of definition. Spans with the same name mostly
// have the same values, so a row names an earlier row as its base, and lists only the codes that differ from it.
const (
	formatVersion = 1

	// A row begins with twice the distance to its base, which is 0 for the first row of a shape. hasResourceFlag is
	// added if the resource differs from the previous row's.
	hasResourceFlag = 1
	// maskBits columns share one byte that marks those that differ from the base.
	maskBits = 8
)

// Encoder serializes rows. The zero value is usable, and it is not safe for concurrent use.
type Encoder struct {
	batch                     *Batch
	identities, codes, values []byte
	// masks and references point to codes, except in an increment.
	masks, references *[]byte

	// valueStates is zero between calls, except at definedCodes, which saves clearing it for a few rows of a large batch.
	valueStates  []valueDefinition
	definedCodes []Code
	columnStates []columnDefinition
	columnCount  uint32
	// lastRowNumbers holds, by shape, the position from 1 of the last encoded row with that shape.
	lastRowNumbers []uint32
}

type valueDefinition struct {
	ordinal       uint32 // From 1, in order of definition within the column. It is 0 before the definition.
	lastRowNumber uint32 // Of the last encoded row with this name.
}

type columnDefinition struct{ ordinal, valueCount uint32 }

// AppendRows appends the rows of batch with the given indexes, in that order.
func (encoder *Encoder) AppendRows(
	buffer []byte, batch *Batch, rowIndexes []uint32, compression codec.Compression,
) []byte {
	encoder.resetDefinitions()
	encoder.masks, encoder.references = &encoder.codes, &encoder.codes
	encoder.encodeRows(batch, rowIndexes, 0)
	buffer = codec.AppendBytes(append(buffer, formatVersion), encoder.identities)
	return codec.AppendSection(codec.AppendSection(buffer, encoder.codes, compression), encoder.values, compression)
}

func (encoder *Encoder) resetDefinitions() {
	for _, code := range encoder.definedCodes {
		encoder.valueStates[code] = valueDefinition{}
	}
	encoder.definedCodes, encoder.lastRowNumbers = encoder.definedCodes[:0], encoder.lastRowNumbers[:0]
	encoder.columnStates, encoder.columnCount = encoder.columnStates[:0], uint32(FixedColumnCount)
	for column := range FixedColumnCount {
		encoder.columnStates = append(encoder.columnStates, columnDefinition{ordinal: uint32(column) + 1})
	}
}

// encodeRows fills the sections with the rows of rowIndexes[encodedCount:], which may refer to the earlier ones.
func (encoder *Encoder) encodeRows(batch *Batch, rowIndexes []uint32, encodedCount int) {
	encoder.valueStates = extendTable(encoder.valueStates, batch.CodeCount())
	encoder.lastRowNumbers = extendTable(encoder.lastRowNumbers, batch.ShapeCount())
	encoder.columnStates = extendTable(encoder.columnStates, batch.ColumnCount())
	encoder.identities, encoder.codes, encoder.values = encoder.identities[:0], encoder.codes[:0], encoder.values[:0]
	encoder.batch = batch
	var identities identityState
	for position := encodedCount; position < len(rowIndexes); position++ {
		encoder.identities = identities.appendRow(encoder.identities, &batch.Rows[rowIndexes[position]])
		encoder.addLastRow(rowIndexes[:position+1])
	}
	encoder.batch = nil
}

// addLastRow encodes the codes of the last of rowIndexes. The others are encoded already.
func (encoder *Encoder) addLastRow(rowIndexes []uint32) {
	batch, rowNumber := encoder.batch, uint32(len(rowIndexes))
	getRow := func(number uint32) *Row { return &batch.Rows[rowIndexes[number-1]] }
	row := getRow(rowNumber)
	columns, codes := batch.shapes[row.Shape].Columns, batch.GetCodes(row)

	baseNumber := encoder.lastRowNumbers[row.Shape]
	encoder.lastRowNumbers[row.Shape] = rowNumber
	if len(columns) > 1 && columns[1] == ColumnName {
		nameState := &encoder.valueStates[codes[1]]
		if nameState.lastRowNumber != 0 && getRow(nameState.lastRowNumber).Shape == row.Shape {
			baseNumber = nameState.lastRowNumber
		}
		nameState.lastRowNumber = rowNumber
	}
	header := uint64(0)
	if baseNumber != 0 {
		header = uint64(rowNumber-baseNumber) << 1
	}
	if rowNumber == 1 || getRow(rowNumber-1).Resource != row.Resource {
		encoder.codes = binary.AppendUvarint(encoder.codes, header|hasResourceFlag)
		encoder.addValue(ColumnResource, row.Resource)
	} else {
		encoder.codes = binary.AppendUvarint(encoder.codes, header)
	}
	if baseNumber != 0 {
		encoder.addDifferences(columns, codes, batch.GetCodes(getRow(baseNumber)))
		return
	}
	encoder.addShape(&batch.shapes[row.Shape])
	for index, code := range codes {
		encoder.addValue(columns[index], code)
	}
}

func (encoder *Encoder) addDifferences(columns []ColumnID, codes, baseCodes []Code) {
	for start := 0; start < len(codes); start += maskBits {
		var mask uint8
		for index, code := range codes[start:min(start+maskBits, len(codes))] {
			mask |= uint8(min(code^baseCodes[start+index], 1)) << (index & (maskBits - 1))
		}
		*encoder.masks = append(*encoder.masks, mask)
		for ; mask != 0; mask &= mask - 1 {
			index := start + bits.TrailingZeros8(mask)
			encoder.addValue(columns[index], codes[index])
		}
	}
}

// addValue writes twice the index of a defined value within its column, or twice the length of a new one plus 1.
func (encoder *Encoder) addValue(column ColumnID, code Code) {
	state := &encoder.valueStates[code]
	if state.ordinal != 0 {
		*encoder.references = binary.AppendUvarint(*encoder.references, uint64(state.ordinal-1)<<1)
		return
	}
	value := encoder.batch.GetValue(code)
	encoder.columnStates[column].valueCount++
	state.ordinal, encoder.definedCodes = encoder.columnStates[column].valueCount, append(encoder.definedCodes, code)
	*encoder.references = binary.AppendUvarint(*encoder.references, uint64(len(value))<<1|1)
	encoder.values = append(encoder.values, value...)
}

// addShape writes the status code, the column count, and each column's ordinal, or 0 for a new column.
func (encoder *Encoder) addShape(shape *Shape) {
	encoder.codes = append(binary.AppendVarint(encoder.codes, int64(shape.StatusCode)), uint8(len(shape.Columns)))
	for _, id := range shape.Columns {
		state := &encoder.columnStates[id]
		encoder.codes = binary.AppendUvarint(encoder.codes, uint64(state.ordinal))
		if state.ordinal == 0 {
			column := encoder.batch.GetColumn(id)
			encoder.values = codec.AppendBytes(append(encoder.values, byte(column.Type)), column.Key)
			encoder.columnCount++
			state.ordinal = encoder.columnCount
		}
	}
}
