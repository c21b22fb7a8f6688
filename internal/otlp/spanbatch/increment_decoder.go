package spanbatch

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// IncrementDecoder reads what an IncrementEncoder wrote. It needs a Reset, and is not safe for concurrent use.
//
// Later rows depend on the codes of earlier ones, but not on their identities. So it retains only the codes, and reads
// the identities of an increment when its rows are needed.
type IncrementDecoder struct {
	// Batch holds the values and codes of the increments since Reset, and the rows of the last call of ReadRows. All its
	// codes are literals, so it is only a source for a Copier.
	Batch *Batch

	definitions
	bodies []rowBody

	// These hold the sections of the current increment. values reads the end of Batch's arena, and masks is followed by
	// 8 bytes of padding.
	headers, values             codec.Decoder
	masks                       []byte
	maskOffset                  int
	symbols                     symbolReader
	headerBuffer, sectionBuffer []byte
}

// rowBody is a Row without its identity.
type rowBody struct {
	shape     ShapeID
	resource  Code
	firstCode uint32
}

// Reset prepares for the first increment of a sequence. It must also follow an error.
func (decoder *IncrementDecoder) Reset() {
	if decoder.Batch == nil {
		decoder.Batch = NewBatch()
	}
	decoder.Batch.Reset()
	decoder.bodies = decoder.bodies[:0]
	decoder.resetDefinitions()
}

// RowCount returns the number of rows in the increments since Reset.
func (decoder *IncrementDecoder) RowCount() int { return len(decoder.bodies) }

// DecodeIncrement adds the values and codes of the next increment, which has rowCount rows. It hashes no value.
func (decoder *IncrementDecoder) DecodeIncrement(encoded []byte, rowCount int) error {
	sections, values := codec.NewDecoder(encoded), &decoder.Batch.values
	sections.ExpectVersion(incrementVersion)
	sections.ReadBytes()
	decoder.headers = codec.NewDecoder(sections.ReadSection(&decoder.headerBuffer))
	decoder.masks = binary.LittleEndian.AppendUint64(append(decoder.masks[:0], sections.ReadSection(&decoder.sectionBuffer)...), 0)
	decoder.symbols.readSections(&sections)
	start := len(values.arena)
	values.arena = append(values.arena, sections.ReadSection(&decoder.sectionBuffer)...)
	decoder.values, decoder.maskOffset = codec.NewDecoder(values.arena[start:]), 0

	isValid := sections.Err() == nil
	for ; rowCount > 0 && isValid; rowCount-- {
		isValid = decoder.headers.HasMore() && decoder.readBody()
	}
	err := cmp.Or(sections.Err(), decoder.headers.Err(), decoder.values.Err())
	if !isValid || decoder.symbols.isInvalid || decoder.headers.HasMore() {
		err = cmp.Or(err, errInvalidReference)
	}
	if err != nil {
		return fmt.Errorf("decode spans: %w", err)
	}
	return nil
}

// readBody appends the next row to bodies, and reports whether its shape and its base are valid.
func (decoder *IncrementDecoder) readBody() (isValid bool) {
	batch, header, bodies := decoder.Batch, decoder.headers.ReadUvarint(), decoder.bodies
	body := rowBody{firstCode: uint32(len(batch.codes))}
	if header&hasResourceFlag != 0 || len(bodies) == 0 {
		body.resource = decoder.readValue(ColumnResource)
	} else {
		body.resource = bodies[len(bodies)-1].resource
	}
	switch distance := header >> 1; {
	case distance > uint64(len(bodies)):
		return false
	case distance > 0:
		base := &bodies[uint64(len(bodies))-distance]
		body.shape = base.shape
		columns := batch.shapes[body.shape].Columns
		codes := batch.extendCodes(len(columns))
		copy(codes, batch.codes[base.firstCode:])
		isValid = decoder.readDifferences(columns, codes)
	default:
		if body.shape, isValid = decoder.readShape(batch, &decoder.headers, &decoder.values); !isValid {
			return false
		}
		for _, column := range batch.shapes[body.shape].Columns {
			batch.codes = append(batch.codes, decoder.readValue(column))
		}
	}
	decoder.bodies = append(decoder.bodies, body)
	return isValid
}

// readDifferences replaces the codes that differ from the base row. One loop handles 8 masks, because its end is
// unpredictable.
func (decoder *IncrementDecoder) readDifferences(columns []ColumnID, codes []Code) (isValid bool) {
	for start := 0; start < len(codes); start += 64 {
		maskCount := min((len(codes)-start+maskBits-1)/maskBits, 8)
		if decoder.maskOffset+maskCount+8 > len(decoder.masks) {
			return false
		}
		mask := binary.LittleEndian.Uint64(decoder.masks[decoder.maskOffset:]) & (1<<(maskCount*maskBits) - 1)
		if decoder.maskOffset += maskCount; start+bits.Len64(mask) > len(codes) {
			return false
		}
		for ; mask != 0; mask &= mask - 1 {
			index := start + bits.TrailingZeros64(mask)
			defined := decoder.definedCodes[columns[index]]
			if ordinal := decoder.symbols.readOrdinal(len(defined)); ordinal != 0 {
				codes[index] = defined[ordinal-1]
			} else {
				codes[index] = decoder.defineValue(columns[index])
			}
		}
	}
	return true
}

func (decoder *IncrementDecoder) readValue(column ColumnID) Code {
	defined := decoder.definedCodes[column]
	if ordinal := decoder.symbols.readOrdinal(len(defined)); ordinal != 0 {
		return defined[ordinal-1]
	}
	return decoder.defineValue(column)
}

func (decoder *IncrementDecoder) defineValue(column ColumnID) Code {
	values := &decoder.Batch.values
	code, start := Code(len(values.entries)), len(values.arena)-decoder.values.CountRemaining()
	end := start + len(decoder.values.ReadFixed(decoder.symbols.readLength()))
	values.entries = append(values.entries, stringEntry{start: uint32(start), end: uint32(end), group: uint32(column) | literalFlag})
	decoder.definedCodes[column] = append(decoder.definedCodes[column], code)
	return code
}

// ReadRows returns the rows [firstRow, endRow) of the sequence, which are those of the decoded increment encoded. They
// are valid until the next call.
func (decoder *IncrementDecoder) ReadRows(encoded []byte, firstRow, endRow int) ([]Row, error) {
	batch, sections := decoder.Batch, codec.NewDecoder(encoded)
	sections.ExpectVersion(incrementVersion)
	identities := identityReader{data: sections.ReadBytes()}
	batch.Rows = batch.Rows[:0]
	for index := firstRow; index < min(endRow, len(decoder.bodies)) && identities.hasMore(); index++ {
		row, body := batch.extendRows(), &decoder.bodies[index]
		row.Shape, row.Resource, row.firstCode = body.shape, body.resource, body.firstCode
		identities.readRow(row)
	}
	if len(batch.Rows) != endRow-firstRow || identities.offset != len(identities.data) {
		return nil, fmt.Errorf("decode spans: the identities are not those of %d rows", endRow-firstRow)
	}
	return batch.Rows, nil
}
