package spanbatch

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// prefetchCount values are looked up together.
const prefetchCount = 64

var errInvalidReference = errors.New("a row refers to an undefined row, column or value, or has an invalid shape")

// Decoder reads what an Encoder wrote. The zero value is usable, and it is not safe for concurrent use.
type Decoder struct {
	batch                   *Batch
	codes, values           codec.Decoder
	codeBuffer, valueBuffer []byte
	definitions
	// Until addValues, the codes of the decoded rows are indexes in pendingValues.
	pendingValues            []pendingValue
	finalCodes, indexedCodes []Code
	err                      error
}

type pendingValue struct {
	value  []byte
	column ColumnID
}

// DecodeRows appends the encoded rows to batch. After an error, batch has its previous rows.
func (decoder *Decoder) DecodeRows(batch *Batch, encoded []byte) error {
	return decoder.DecodeSelectedRows(batch, encoded, nil)
}

// DecodeSelectedRows is DecodeRows for the rows that selectRows selects, or for all if that is nil. A row is encoded
// as a difference from an earlier one, so all are parsed, but the values of the others are neither hashed nor copied.
func (decoder *Decoder) DecodeSelectedRows(batch *Batch, encoded []byte, selectRows RowSelector) error {
	sections := codec.NewDecoder(encoded)
	sections.ExpectVersion(formatVersion)
	identities := identityReader{data: sections.ReadBytes()}
	decoder.codes = codec.NewDecoder(sections.ReadSection(&decoder.codeBuffer))
	decoder.values = codec.NewDecoder(sections.ReadSection(&decoder.valueBuffer))
	decoder.resetDefinitions()
	firstRow, firstCode := len(batch.Rows), len(batch.codes)
	err := cmp.Or(sections.Err(), decoder.readRows(batch, &identities, firstRow))
	if err == nil && selectRows != nil {
		err = decoder.removeUnselectedRows(firstRow, firstCode, selectRows)
	}
	if err == nil && len(batch.Rows) > firstRow {
		decoder.addValues(batch.Rows[firstRow:])
	}
	clear(decoder.pendingValues)
	decoder.pendingValues = decoder.pendingValues[:0]
	decoder.batch, decoder.codes, decoder.values = nil, codec.Decoder{}, codec.Decoder{}
	if cap(decoder.valueBuffer) > maxRetainedBytes/4 {
		*decoder = Decoder{}
	}
	if err != nil {
		batch.Truncate(firstRow)
		return fmt.Errorf("decode spans: %w", err)
	}
	return nil
}

// readRows appends a row to batch for each of identities. They may refer to the rows from firstRow on.
func (decoder *Decoder) readRows(batch *Batch, identities *identityReader, firstRow int) error {
	decoder.batch, decoder.err = batch, nil
	for identities.hasMore() && decoder.err == nil && decoder.codes.Err() == nil {
		row := batch.extendRows()
		row.firstCode = uint32(len(batch.codes))
		identities.readRow(row)
		decoder.readLastRow(batch.Rows[firstRow:])
	}
	return cmp.Or(identities.checkEnd(), decoder.codes.Err(), decoder.values.Err(), decoder.err)
}

// addValues adds the pending values to the batch, and gives rows their final codes. A lookup while decoding would wait
// for one cache miss at a time, which took half of its time (journal/span-codes.md).
func (decoder *Decoder) addValues(rows []Row) {
	batch, pending := decoder.batch, decoder.pendingValues
	finalCodes, indexed := resetTable(decoder.finalCodes, len(pending)), decoder.indexedCodes[:0]
	var keys [prefetchCount]stringKey
	for index := range pending {
		if added := &pending[index]; batch.isIndexed(added.column) {
			keys[len(indexed)], indexed = computeKey(uint32(added.column), added.value), append(indexed, Code(index))
		} else {
			finalCodes[index] = batch.addLiteral(added.column, added.value)
		}
		if len(indexed) < prefetchCount && index < len(pending)-1 {
			continue
		}
		batch.values.prefetchEntries(keys[:len(indexed)])
		for position, code := range indexed {
			finalCodes[code] = batch.addIndexedValue(pending[code].column, pending[code].value, keys[position])
		}
		indexed = indexed[:0]
	}
	for index := range rows {
		rows[index].Resource = finalCodes[rows[index].Resource]
	}
	codes := batch.codes[rows[0].firstCode:]
	for index, code := range codes {
		codes[index] = finalCodes[code]
	}
	decoder.finalCodes, decoder.indexedCodes = finalCodes, indexed
}

// readLastRow reads the resource, shape and codes of the last of rows. The others are decoded already.
func (decoder *Decoder) readLastRow(rows []Row) {
	batch, row, header := decoder.batch, &rows[len(rows)-1], decoder.codes.ReadUvarint()
	if header&hasResourceFlag != 0 || len(rows) == 1 {
		row.Resource = decoder.readValue(ColumnResource)
	} else {
		row.Resource = rows[len(rows)-2].Resource
	}
	distance := header >> 1
	if distance == 0 {
		decoder.readFirstRowOfShape(row)
		return
	}
	if distance >= uint64(len(rows)) {
		decoder.err = errInvalidReference
		return
	}
	base := &rows[uint64(len(rows)-1)-distance]
	row.Shape, batch.codes = base.Shape, append(batch.codes, batch.GetCodes(base)...)
	columns, codes := batch.shapes[row.Shape].Columns, batch.codes[row.firstCode:]
	for start := 0; start < len(codes); start += maskBits {
		for mask := decoder.codes.ReadUint8(); mask != 0; mask &= mask - 1 {
			index := start + bits.TrailingZeros8(mask)
			if index >= len(codes) {
				decoder.err = errInvalidReference
				return
			}
			codes[index] = decoder.readValue(columns[index])
		}
	}
}

func (decoder *Decoder) readFirstRowOfShape(row *Row) {
	batch := decoder.batch
	shape, isValid := decoder.readShape(batch, &decoder.codes, &decoder.values)
	if row.Shape = shape; !isValid {
		decoder.err = errInvalidReference
		return
	}
	for _, column := range batch.shapes[row.Shape].Columns {
		batch.codes = append(batch.codes, decoder.readValue(column))
	}
}

func (decoder *Decoder) readValue(column ColumnID) Code {
	token, defined := decoder.codes.ReadUvarint(), &decoder.definedCodes[column]
	if token&1 != 0 {
		code, value := Code(len(decoder.pendingValues)), decoder.values.ReadFixed(token>>1)
		decoder.pendingValues = append(decoder.pendingValues, pendingValue{value: value, column: column})
		*defined = append(*defined, code)
		return code
	}
	if token>>1 >= uint64(len(*defined)) {
		decoder.err = errInvalidReference
		return 0
	}
	return (*defined)[token>>1]
}
