package spanbatch

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// An increment is encoded rows that may refer to the columns, values and rows of the preceding increments. Its codes
// are divided into three sections, which get their own Huffman tables: row headers with shapes, masks, and symbols.
const incrementVersion = 2

// NewView returns a read-only batch with the current contents. Other goroutines may read it while batch gains rows,
// and after Detach. It is invalid after Reset, and after a Truncate that removes one of its rows.
func (batch *Batch) NewView() *Batch {
	return &Batch{
		Rows: batch.Rows, codes: batch.codes, values: stringSet{entries: batch.values.entries, arena: batch.values.arena},
		schema: schema{
			columns:      stringSet{entries: batch.columns.entries, arena: batch.columns.arena},
			columnStates: batch.columnStates, shapes: batch.shapes,
		},
	}
}

// Detach is Reset that leaves the rows and values to the views. It reserves memory for as many again.
func (batch *Batch) Detach() {
	rows, codes, entries, arena := len(batch.Rows), len(batch.codes), len(batch.values.entries), len(batch.values.arena)
	batch.Reset()
	batch.Rows, batch.codes = allocateWithSlack[Row](rows), allocateWithSlack[Code](codes)
	batch.values.entries, batch.values.arena = allocateWithSlack[stringEntry](entries), allocateWithSlack[byte](arena)
}

// MeasureCapacity returns the bytes of memory that a view retains.
func (batch *Batch) MeasureCapacity() int {
	return cap(batch.Rows)*rowBytes + 4*cap(batch.codes) + 12*cap(batch.values.entries) + cap(batch.values.arena) +
		batch.measureSchemaSize()
}

func allocateWithSlack[Element any](length int) []Element {
	return make([]Element, 0, length+length/16)
}

// IncrementEncoder serializes the rows of one growing batch. The zero value is usable, and it is not safe for
// concurrent use.
type IncrementEncoder struct {
	encoder Encoder
	masks   []byte
	symbols symbolWriter
}

// AppendIncrement appends the rows of batch from firstRow on. A firstRow of 0 begins a new sequence of increments.
// Any other must be the row count at the previous call.
func (increments *IncrementEncoder) AppendIncrement(buffer []byte, batch *Batch, firstRow int) []byte {
	encoder := &increments.encoder
	if firstRow == 0 {
		encoder.resetDefinitions()
	} else if firstRow != int(encoder.rowCount) {
		panic(fmt.Sprintf("spanbatch: firstRow is %d after an increment that ended at row %d", firstRow, encoder.rowCount))
	}
	increments.symbols.reset()
	increments.masks, encoder.masks, encoder.symbols = increments.masks[:0], &increments.masks, &increments.symbols
	rows := batch.Rows[firstRow:]
	encoder.encodeRows(batch, len(rows), func(position int) *Row { return &rows[position] })
	buffer = codec.AppendBytes(append(buffer, incrementVersion), encoder.identities)
	buffer = codec.AppendSection(buffer, encoder.codes, codec.CompressionHuffman)
	buffer = increments.symbols.appendSections(codec.AppendSection(buffer, increments.masks, codec.CompressionHuffman))
	return codec.AppendSection(buffer, encoder.values, codec.CompressionZstd)
}
