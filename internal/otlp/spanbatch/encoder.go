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
	// prefetchRowCount rows are loaded into the CPU cache together.
	prefetchRowCount = 16
)

// Encoder serializes rows. The zero value is usable, and it is not safe for concurrent use.
type Encoder struct {
	batch                     *Batch
	identities, codes, values []byte
	// Only an increment has symbols for its references, and masks that do not point to codes.
	symbols *symbolWriter
	masks   *[]byte

	// ordinals holds, by code, a value's order of definition within its column from 1, or 0 before its definition.
	// resetDefinitions clears only definedCodes, which saves clearing all for a few rows of a large batch.
	ordinals     []uint32
	definedCodes []Code
	columnStates []columnDefinition
	columnCount  uint32
	// These hold the last encoded row with each shape, and with each name by its ordinal.
	shapeBases, nameBases []baseRow
	rowCount              uint32
	resource              Code // Of the last encoded row.
	// prefetchSink keeps the compiler from removing the loads that only fill the CPU cache.
	prefetchSink uint32
}

// baseRow copies what a later row needs of an encoded one, which saves a cache miss for its Row.
type baseRow struct {
	number    uint32 // The position from 1, or 0 for no row.
	shape     ShapeID
	firstCode uint32
}

type columnDefinition struct{ ordinal, valueCount uint32 }

// AppendRows appends the rows of batch with the given indexes, in that order.
func (encoder *Encoder) AppendRows(
	buffer []byte, batch *Batch, rowIndexes []uint32, compression codec.Compression,
) []byte {
	encoder.resetDefinitions()
	encoder.masks = &encoder.codes
	encoder.encodeRows(batch, len(rowIndexes), func(position int) *Row { return &batch.Rows[rowIndexes[position]] })
	buffer = codec.AppendBytes(append(buffer, formatVersion), encoder.identities)
	return codec.AppendSection(codec.AppendSection(buffer, encoder.codes, compression), encoder.values, compression)
}

func (encoder *Encoder) resetDefinitions() {
	for _, code := range encoder.definedCodes {
		encoder.ordinals[code] = 0
	}
	encoder.definedCodes, encoder.rowCount = encoder.definedCodes[:0], 0
	encoder.shapeBases, encoder.nameBases = encoder.shapeBases[:0], encoder.nameBases[:0]
	encoder.columnStates, encoder.columnCount = encoder.columnStates[:0], uint32(FixedColumnCount)
	for column := range FixedColumnCount {
		encoder.columnStates = append(encoder.columnStates, columnDefinition{ordinal: uint32(column) + 1})
	}
}

// encodeRows fills the sections with rowCount rows, which may refer to all rows since resetDefinitions.
func (encoder *Encoder) encodeRows(batch *Batch, rowCount int, getRow func(position int) *Row) {
	encoder.ordinals = extendTable(encoder.ordinals, batch.CodeCount())
	encoder.shapeBases = extendTable(encoder.shapeBases, batch.ShapeCount())
	encoder.columnStates = extendTable(encoder.columnStates, batch.ColumnCount())
	encoder.identities, encoder.codes, encoder.values = encoder.identities[:0], encoder.codes[:0], encoder.values[:0]
	encoder.batch = batch
	var identities identityState
	var rows [prefetchRowCount]*Row
	for start := 0; start < rowCount; start += prefetchRowCount {
		next := rows[:min(prefetchRowCount, rowCount-start)]
		for index := range next {
			next[index] = getRow(start + index)
		}
		encoder.prefetchRows(next)
		for _, row := range next {
			encoder.identities = identities.appendRow(encoder.identities, row)
			encoder.addRow(row)
		}
	}
	encoder.batch = nil
}

// prefetchRows loads the ordinals of rows, and the codes of their probable bases, into the CPU cache. No branch depends
// on those loads, so their cache misses overlap.
func (encoder *Encoder) prefetchRows(rows []*Row) {
	batch, ordinals, bases, sum := encoder.batch, encoder.ordinals, encoder.nameBases, uint32(0)
	if len(bases) == 0 {
		return
	}
	var nameOrdinals [prefetchRowCount]uint32
	for index, row := range rows {
		codes := batch.GetCodes(row)
		for _, code := range codes {
			sum += ordinals[code]
		}
		nameOrdinals[index] = ordinals[codes[min(1, len(codes)-1)]]
	}
	const codesPerCacheLine = 16
	for _, ordinal := range nameOrdinals[:len(rows)] {
		firstCode := int(bases[min(ordinal-1, uint32(len(bases)-1))].firstCode)
		sum += uint32(batch.codes[firstCode] + batch.codes[min(firstCode+codesPerCacheLine, len(batch.codes)-1)])
	}
	encoder.prefetchSink += sum
}

// selectBase returns the last row with the shape and name of the next one, or else with its shape.
func (encoder *Encoder) selectBase(next baseRow, columns []ColumnID, codes []Code) baseRow {
	base := encoder.shapeBases[next.shape]
	encoder.shapeBases[next.shape] = next
	if len(columns) < 2 || columns[1] != ColumnName {
		return base
	}
	ordinal := encoder.ordinals[codes[1]]
	if ordinal == 0 { // The row defines the name, which gets the next ordinal.
		encoder.nameBases = append(encoder.nameBases, next)
		return base
	}
	named := &encoder.nameBases[ordinal-1]
	if named.shape == next.shape {
		base = *named
	}
	*named = next
	return base
}

// addRow encodes the resource, shape and codes of a row.
func (encoder *Encoder) addRow(row *Row) {
	batch := encoder.batch
	encoder.rowCount++
	columns, codes := batch.shapes[row.Shape].Columns, batch.GetCodes(row)
	base := encoder.selectBase(baseRow{number: encoder.rowCount, shape: row.Shape, firstCode: row.firstCode}, columns, codes)
	header := uint64(0)
	if base.number != 0 {
		header = uint64(encoder.rowCount-base.number) << 1
	}
	if encoder.rowCount == 1 || encoder.resource != row.Resource {
		encoder.codes, encoder.resource = binary.AppendUvarint(encoder.codes, header|hasResourceFlag), row.Resource
		encoder.addValue(ColumnResource, row.Resource)
	} else {
		encoder.codes = binary.AppendUvarint(encoder.codes, header)
	}
	if base.number != 0 {
		encoder.addDifferences(columns, codes, batch.codes[base.firstCode:])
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
	ordinal, valueCount := encoder.ordinals[code], &encoder.columnStates[column].valueCount
	if ordinal != 0 {
		if encoder.symbols != nil {
			encoder.symbols.addOrdinal(ordinal, *valueCount)
		} else {
			encoder.codes = binary.AppendUvarint(encoder.codes, uint64(ordinal-1)<<1)
		}
		return
	}
	value := encoder.batch.GetValue(code)
	*valueCount++
	encoder.ordinals[code], encoder.definedCodes = *valueCount, append(encoder.definedCodes, code)
	if encoder.values = append(encoder.values, value...); encoder.symbols != nil {
		encoder.symbols.addLength(len(value))
	} else {
		encoder.codes = binary.AppendUvarint(encoder.codes, uint64(len(value))<<1|1)
	}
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
