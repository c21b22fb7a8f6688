package traceblock

import (
	"bytes"
	"math"
	"sync"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

const (
	// A row group has at most groupRowCount rows, and unless it has only one, at most maxGroupBytes outside the
	// dictionaries. A lookup decodes a whole row group, and larger ones compress better.
	groupRowCount = 512
	maxGroupBytes = 256 << 10

	// A value is moved to the dictionary if it has minSharedBytes, and minSharingGroupCount row groups of one buffer use
	// it. maxDictionaryBytes bounds those values, because a merge holds the dictionaries of all its inputs.
	minSharedBytes       = 3
	minSharingGroupCount = 3
	maxDictionaryBytes   = 2 << 20

	prefetchRowCount = 32
)

var maxTraceID = otlp.TraceID(bytes.Repeat([]byte{0xff}, traceIDBytes))

// blockWriter writes one block from the rows that its user adds to buffer.
type blockWriter struct {
	buffer, spareBuffer *rowBuffer
	dictionaries        [dictionaryCount]dictionaryWriter
	table               *sortedtable.Writer
	bounds              WindowBounds
	group               groupEncoder
	values              []valueState // By code of buffer.
	shapeGroupNumbers   []uint32     // By shape of buffer: the last row group that has it.
	resourceRanks       []uint32     // By index in resourceDictionary: the result of computeResourceRank.
	key                 []byte
	// hasIndex must be set before the first header or row is added.
	hasIndex bool
	index    indexWriter
	// prefetchSink keeps the compiler from removing the loads that only fill the CPU cache.
	prefetchSink uint32
}

// valueState is what the writer knows about one code. Row groups are numbered from 1 within a buffer.
type valueState struct {
	// dictionaryNumber is the value's index in the dictionary plus 1, or 0. shareValues first counts row groups in it.
	dictionaryNumber uint32
	groupNumber      uint32 // Of the last row group that has the value.
	entryNumber      uint32 // The value's position from 1 in that row group's column, or 0 before it is written.
}

var blockWriterPool = sync.Pool{New: func() any {
	return &blockWriter{
		buffer: &rowBuffer{batch: spanbatch.NewBatch()}, spareBuffer: &rowBuffer{batch: spanbatch.NewBatch()},
		table: sortedtable.NewWriter(sortedtable.Options{PageBytes: 1}), // Each row is a page.
	}
}}

// acquireBlockWriter returns a writer without an attribute index.
func acquireBlockWriter() *blockWriter {
	writer := blockWriterPool.Get().(*blockWriter)
	writer.bounds, writer.hasIndex, writer.resourceRanks = emptyBounds, false, writer.resourceRanks[:0]
	writer.index.reset()
	for kind := range writer.dictionaries {
		writer.dictionaries[kind].kind = kind
	}
	return writer
}

// addHeader returns the index of a resource or scope in its dictionary, and adds it if it is absent.
func (writer *blockWriter) addHeader(kind int, value []byte) uint32 {
	valueCount := writer.dictionaries[kind].valueCount
	index := writer.dictionaries[kind].addValue(value)
	if index == valueCount {
		writer.recordHeader(kind, value)
	}
	return index
}

// appendHeader is addHeader for a value that differs from all earlier and later ones.
func (writer *blockWriter) appendHeader(kind int, value []byte) uint32 {
	writer.recordHeader(kind, value)
	return writer.dictionaries[kind].appendValue(value)
}

// recordHeader takes each value of a dictionary of headers, in their order.
func (writer *blockWriter) recordHeader(kind int, value []byte) {
	if kind == resourceDictionary {
		writer.resourceRanks = append(writer.resourceRanks, computeResourceRank(value))
	}
	if writer.hasIndex {
		writer.index.addHeader(kind, value)
	}
}

// finishBlock returns the block, or nil if it is empty, and releases the writer.
func (writer *blockWriter) finishBlock() []byte {
	writer.writeRows(writer.buffer.takeSortedRows(maxTraceID, writer.resourceRanks))
	if writer.table.RowCount() > 0 {
		for kind := range writer.dictionaries {
			writer.dictionaries[kind].writePages(writer.table)
		}
		version := byte(formatVersion)
		if writer.hasIndex {
			version = indexVersion
			writer.index.writeRows(writer.table, writer.dictionaries[resourceDictionary].storedBytes)
		}
		writer.table.Add(writer.bounds.encodeKey(), []byte{version})
	}
	block := writer.table.Finish()
	writer.buffer.reset()
	writer.index.reset()
	clear(writer.dictionaries[:])
	blockWriterPool.Put(writer)
	return block
}

// flushBuffer writes the buffered rows up to lastID. No row that is added later may have a lower trace ID.
func (writer *blockWriter) flushBuffer(lastID otlp.TraceID) {
	writer.writeRows(writer.buffer.takeSortedRows(lastID, writer.resourceRanks))
	writer.buffer.moveSelectedRows(writer.spareBuffer)
	writer.buffer, writer.spareBuffer = writer.spareBuffer, writer.buffer
}

func (writer *blockWriter) writeRows(order []uint32) {
	writer.shareValues(order)
	writer.shapeGroupNumbers = resetTable(writer.shapeGroupNumbers, writer.buffer.batch.ShapeCount())
	writer.index.beginBatch(writer.buffer.batch, writer.dictionaries[valueDictionary].valueCount)
	for groupNumber := uint32(1); len(order) > 0; groupNumber++ {
		rowCount := writer.beginGroup(order[:min(len(order), groupRowCount)], groupNumber)
		writer.writeGroup(order[:rowCount])
		order = order[rowCount:]
	}
}

// shareValues sets the dictionaryNumber of each value of the rows. Values enter the dictionary in the order in which
// they qualify, so the frequent ones share its first pages, and a lookup reads few pages.
func (writer *blockWriter) shareValues(order []uint32) {
	const isShared = math.MaxUint32 // A groupNumber that ends the counting.
	batch, dictionary := writer.buffer.batch, &writer.dictionaries[valueDictionary]
	values, hasEarlierValues := resetTable(writer.values, batch.CodeCount()), dictionary.totalBytes > 0
	for position, rowIndex := range order {
		if position%prefetchRowCount == 0 {
			writer.prefetchRows(order[position:], values)
		}
		groupNumber := uint32(position/groupRowCount) + 1
		for _, code := range getColumnCodes(batch, &batch.Rows[rowIndex]) {
			state := &values[code]
			if state.groupNumber >= groupNumber {
				continue
			}
			state.groupNumber = groupNumber
			state.dictionaryNumber++
			if state.dictionaryNumber != minSharingGroupCount {
				continue
			}
			value := batch.GetValue(code)
			if len(value) >= minSharedBytes && dictionary.totalBytes+len(value) <= maxDictionaryBytes {
				*state = valueState{dictionaryNumber: dictionary.addValue(value) + 1, groupNumber: isShared}
			}
		}
	}
	for code := range values {
		state := &values[code]
		if state.groupNumber != isShared && state.groupNumber != 0 {
			state.dictionaryNumber = 0
			if hasEarlierValues {
				state.dictionaryNumber = dictionary.findNumber(batch.GetValue(spanbatch.Code(code)))
			}
		}
		state.groupNumber = 0
	}
	writer.values = values
}

// prefetchRows loads the first rows of order into the CPU cache, with their codes and the states of those. The loads of
// one loop do not depend on each other, so their cache misses overlap.
func (writer *blockWriter) prefetchRows(order []uint32, values []valueState) {
	batch, sum := writer.buffer.batch, uint32(0)
	order = order[:min(len(order), prefetchRowCount)]
	for _, rowIndex := range order {
		sum += uint32(batch.Codes()[batch.Rows[rowIndex].FirstCode()]) + uint32(writer.buffer.annotations[rowIndex].reason)
	}
	for _, rowIndex := range order {
		for _, code := range getColumnCodes(batch, &batch.Rows[rowIndex]) {
			sum += values[code].groupNumber
		}
	}
	writer.prefetchSink += sum
}

// beginGroup returns how many of the rows fit into one row group, and clears the entryNumber of their values.
func (writer *blockWriter) beginGroup(order []uint32, groupNumber uint32) (rowCount int) {
	const codeBytes = 4
	batch, groupBytes := writer.buffer.batch, 0
	for position, rowIndex := range order {
		if position%prefetchRowCount == 0 {
			writer.prefetchRows(order[position:], writer.values)
		}
		row := &batch.Rows[rowIndex]
		codes := getColumnCodes(batch, row)
		groupBytes += codeBytes * len(codes)
		for _, code := range codes {
			if state := &writer.values[code]; state.groupNumber != groupNumber {
				state.groupNumber, state.entryNumber = groupNumber, 0
				if state.dictionaryNumber == 0 {
					groupBytes += len(batch.GetValue(code))
				}
			}
		}
		if writer.shapeGroupNumbers[row.Shape] != groupNumber {
			writer.shapeGroupNumbers[row.Shape] = groupNumber
			for _, column := range batch.GetShape(row.Shape).Columns {
				groupBytes += len(batch.GetColumn(column).Key)
			}
		}
		if groupBytes > maxGroupBytes {
			return max(position, 1)
		}
	}
	return len(order)
}

func (writer *blockWriter) writeGroup(order []uint32) {
	rows := writer.buffer.batch.Rows
	writer.key = appendGroupKey(writer.key[:0], rows[order[0]].TraceID, rows[order[len(order)-1]].TraceID)
	writer.table.Add(writer.key, writer.group.encodeGroup(writer.buffer, order, writer.values))
	if writer.hasIndex {
		writer.index.addGroup(writer.buffer, order, writer.group.entryCodes, writer.values)
	}
	for position, rowIndex := range order {
		if id := &rows[rowIndex].TraceID; position == 0 || *id != rows[order[position-1]].TraceID {
			writer.key = appendTraceKey(writer.key[:0], *id)
			writer.table.AddFilterKey(writer.key)
		}
		if written := &writer.buffer.annotations[rowIndex]; written.reason != ReasonOutOfWindow {
			writer.bounds.First = min(writer.bounds.First, written.windowStart)
			writer.bounds.Last = max(writer.bounds.Last, written.windowStart)
		}
	}
}

// getColumnCodes returns the codes of a row without the first, its scope, which a row group stores in the row's class.
func getColumnCodes(batch *spanbatch.Batch, row *spanbatch.Row) []spanbatch.Code {
	return batch.GetCodes(row)[1:]
}
