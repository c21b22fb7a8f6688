package traceblock

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// The streams of a row group. The first ones describe its rows.
const (
	schemaStream = iota // The attribute columns, the shapes and the classes.
	classStream
	keepStream
	resourceStream
	parentStream
	// These are random, so they are not compressed.
	traceStream
	timeWidthStream
	timeStream
	spanIDStream
	rowStreamCount
)

// Then come the token streams of all columns, their entry streams and their literal streams. An entry is one of a
// column's distinct values, in order of first use: a dictionary index, or the length of a literal.
const (
	tokenStreams = iota
	entryStreams
	literalStreams
	streamsPerColumn
)

// columnCompressions has S2 for the tokens, which every scan of a column reads, like the streams of the rows.
var columnCompressions = [streamsPerColumn]codec.Compression{
	tokenStreams: codec.CompressionS2, entryStreams: codec.CompressionS2, literalStreams: codec.CompressionZstd,
}

// A row has a token in each column of its shape. Spans of one class, which is a shape, name, kind and scope, mostly
// have the same values. So the predicted entry is that of the class's previous row, or else of the column's.
const (
	tokenPredicted = iota
	tokenNewEntry
	// tokenFirstEntry plus n selects the column's entry n.
	tokenFirstEntry
)

// groupEncoder transposes rows into a row group. Columns, shapes and classes are numbered in order of first use.
type groupEncoder struct {
	batch   *spanbatch.Batch
	streams [rowStreamCount][]byte
	columns []columnEncoder
	// columnNumbers and shapeNumbers map an ID of the batch to an index in the row group plus 1, or to 0.
	columnNumbers, shapeNumbers []uint32
	shapes                      []encodedShape
	shapeColumns                []uint32
	classes                     map[classKey]encodedClass
	// classEntries holds the entry numbers of each class's previous row.
	classEntries []uint32
	// entryCodes holds the code of each entry of the row group.
	entryCodes []spanbatch.Code

	encodedColumns, encodedShapes, encodedClasses []byte

	identities identityEncoder
	frames     frameWriter
}

type columnEncoder struct {
	streams                     [streamsPerColumn][]byte
	id                          spanbatch.ColumnID
	entryCount, lastEntryNumber uint32
}

type encodedShape struct {
	id          spanbatch.ShapeID
	firstColumn uint32 // In shapeColumns.
}

type classKey struct {
	shape      spanbatch.ShapeID
	name       spanbatch.Code
	kind       int32
	scopeIndex uint32
}

type encodedClass struct{ index, firstColumn, firstEntry uint32 }

// maxRetainedColumnCount bounds the column buffers that are reused.
const maxRetainedColumnCount = 1024

// encodeGroup returns the value of the group's table row, which is valid until the next call.
func (encoder *groupEncoder) encodeGroup(buffer *rowBuffer, order []uint32, values []valueState) []byte {
	encoder.reset(buffer.batch)
	streams := &encoder.streams
	var keeps keepEncoder
	var previousResourceNumber uint32
	for _, rowIndex := range order {
		row, current := &buffer.batch.Rows[rowIndex], &buffer.annotations[rowIndex]
		codes := getColumnCodes(buffer.batch, row)
		class := encoder.findClass(row, codes, current.headers[scopeDictionary])
		streams[classStream] = binary.AppendUvarint(streams[classStream], uint64(class.index))
		streams[keepStream] = keeps.appendKeep(streams[keepStream], current.reason, current.windowStart, current.sampleRatio)
		if number := current.headers[resourceDictionary] + 1; number == previousResourceNumber {
			streams[resourceStream] = append(streams[resourceStream], 0)
		} else {
			streams[resourceStream] = binary.AppendUvarint(streams[resourceStream], uint64(number))
			previousResourceNumber = number
		}
		encoder.addTokens(class, codes, values)
	}
	encoder.identities.appendRows(streams, buffer.batch.Rows, order)
	return encoder.finishGroup(len(order))
}

func (encoder *groupEncoder) reset(batch *spanbatch.Batch) {
	// Only the used elements are cleared, because a batch can have far more columns and shapes than a row group.
	for index := range encoder.columns {
		encoder.columnNumbers[encoder.columns[index].id] = 0
	}
	for _, shape := range encoder.shapes {
		encoder.shapeNumbers[shape.id] = 0
	}
	if len(encoder.columnNumbers) < batch.ColumnCount() || len(encoder.shapeNumbers) < batch.ShapeCount() {
		encoder.columnNumbers = make([]uint32, batch.ColumnCount())
		encoder.shapeNumbers = make([]uint32, batch.ShapeCount())
	}
	if encoder.classes == nil || len(encoder.columns) > maxRetainedColumnCount {
		encoder.classes, encoder.columns = map[classKey]encodedClass{}, nil
	}
	clear(encoder.classes)
	encoder.entryCodes = encoder.entryCodes[:0]
	encoder.batch, encoder.columns, encoder.shapes = batch, encoder.columns[:0], encoder.shapes[:0]
	encoder.shapeColumns, encoder.classEntries = encoder.shapeColumns[:0], encoder.classEntries[:0]
	encoder.encodedColumns = truncateBuffer(encoder.encodedColumns)
	encoder.encodedShapes, encoder.encodedClasses = encoder.encodedShapes[:0], encoder.encodedClasses[:0]
	for index, stream := range encoder.streams {
		encoder.streams[index] = truncateBuffer(stream)
	}
	for id := range spanbatch.FixedColumnCount {
		encoder.addColumn(id)
	}
}

func (encoder *groupEncoder) addColumn(id spanbatch.ColumnID) {
	column := extendSlice(&encoder.columns)
	column.id, column.entryCount, column.lastEntryNumber = id, 0, 0
	for index, stream := range column.streams {
		column.streams[index] = truncateBuffer(stream)
	}
	encoder.columnNumbers[id] = uint32(len(encoder.columns))
	if id >= spanbatch.FixedColumnCount {
		attribute := encoder.batch.GetColumn(id)
		encoder.encodedColumns = codec.AppendBytes(append(encoder.encodedColumns, byte(attribute.Type)), attribute.Key)
	}
}

func (encoder *groupEncoder) addShape(id spanbatch.ShapeID) {
	shape := encoder.batch.GetShape(id)
	encoder.shapes = append(encoder.shapes, encodedShape{id: id, firstColumn: uint32(len(encoder.shapeColumns))})
	encoder.shapeNumbers[id] = uint32(len(encoder.shapes))
	encoded := binary.AppendUvarint(encoder.encodedShapes, uint64(uint32(shape.StatusCode)))
	encoded = binary.AppendUvarint(encoded, uint64(len(shape.Columns)-1))
	for _, column := range shape.Columns[1:] {
		if encoder.columnNumbers[column] == 0 {
			encoder.addColumn(column)
		}
		index := encoder.columnNumbers[column] - 1
		encoder.shapeColumns, encoded = append(encoder.shapeColumns, index), binary.AppendUvarint(encoded, uint64(index))
	}
	encoder.encodedShapes = encoded
}

// findClass adds the row's class if it is new.
func (encoder *groupEncoder) findClass(row *spanbatch.Row, codes []spanbatch.Code, scopeIndex uint32) encodedClass {
	key := classKey{shape: row.Shape, kind: row.Kind, scopeIndex: scopeIndex}
	hasName := len(codes) > 0 && encoder.batch.GetShape(row.Shape).Columns[1] == spanbatch.ColumnName
	if hasName && !encoder.batch.IsLiteral(codes[0]) { // Names that rarely repeat predict nothing.
		key.name = codes[0] + 1
	}
	class, isKnown := encoder.classes[key]
	if isKnown {
		return class
	}
	if encoder.shapeNumbers[row.Shape] == 0 {
		encoder.addShape(row.Shape)
	}
	shapeIndex := encoder.shapeNumbers[row.Shape] - 1
	class = encodedClass{
		index: uint32(len(encoder.classes)), firstColumn: encoder.shapes[shapeIndex].firstColumn,
		firstEntry: uint32(len(encoder.classEntries)),
	}
	encoder.classes[key], encoder.classEntries = class, append(encoder.classEntries, make([]uint32, len(codes))...)
	for _, field := range [...]uint32{shapeIndex, uint32(row.Kind), scopeIndex} {
		encoder.encodedClasses = binary.AppendUvarint(encoder.encodedClasses, uint64(field))
	}
	return class
}

func (encoder *groupEncoder) addTokens(class encodedClass, codes []spanbatch.Code, values []valueState) {
	columnIndexes := encoder.shapeColumns[class.firstColumn:][:len(codes)]
	classEntries := encoder.classEntries[class.firstEntry:][:len(codes)]
	for position, code := range codes {
		column, state := &encoder.columns[columnIndexes[position]], &values[code]
		predicted := classEntries[position]
		if predicted == 0 {
			predicted = column.lastEntryNumber
		}
		token := tokenFirstEntry + state.entryNumber - 1
		if state.entryNumber == predicted {
			token = tokenPredicted
		}
		if state.entryNumber == 0 {
			column.entryCount++
			encoder.entryCodes = append(encoder.entryCodes, code)
			token, state.entryNumber = tokenNewEntry, column.entryCount
			entry := uint64(state.dictionaryNumber-1) << 1
			if state.dictionaryNumber == 0 {
				value := encoder.batch.GetValue(code)
				entry = uint64(len(value))<<1 | 1
				column.streams[literalStreams] = append(column.streams[literalStreams], value...)
			}
			column.streams[entryStreams] = binary.AppendUvarint(column.streams[entryStreams], entry)
		}
		column.streams[tokenStreams] = binary.AppendUvarint(column.streams[tokenStreams], uint64(token))
		classEntries[position], column.lastEntryNumber = state.entryNumber, state.entryNumber
	}
}

func (encoder *groupEncoder) finishGroup(rowCount int) []byte {
	for _, part := range [...][]byte{encoder.encodedColumns, encoder.encodedShapes, encoder.encodedClasses} {
		encoder.streams[schemaStream] = codec.AppendBytes(encoder.streams[schemaStream], part)
	}
	frames := &encoder.frames
	frames.output = binary.AppendUvarint(append(truncateBuffer(frames.output), formatVersion), uint64(rowCount))
	addStreams := func(streams [][]byte, compression codec.Compression) {
		for _, stream := range streams {
			frames.addStream(stream, compression)
		}
		frames.finishFrame(compression)
	}
	addStreams(encoder.streams[:traceStream], codec.CompressionS2)
	addStreams(encoder.streams[traceStream:], codec.CompressionNone)
	for kind, compression := range columnCompressions {
		for index := range encoder.columns {
			frames.addStream(encoder.columns[index].streams[kind], compression)
		}
		frames.finishFrame(compression)
	}
	return frames.output
}
