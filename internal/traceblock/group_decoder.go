package traceblock

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// maxGroupRowCount is the format's limit, which bounds the memory that a corrupt row group can take.
const maxGroupRowCount = 1 << 13

// groupDecoder reads what groupEncoder wrote, as far as a Projection selects it.
type groupDecoder struct {
	projection *Projection
	frames     frameReader
	traces     []traceFragment
	schema     codec.Decoder // The unread part of schemaStream.

	columns      []columnDecoder
	shapes       []decodedShape
	shapeColumns []uint32
	classes      []decodedClass
	// entries holds those of all selected columns. Element 0 is unused, so that the index 0 can mean none.
	entries []columnEntry

	rows    []decodedRow
	spanIDs []byte
	// rowEntries holds the index of an entry for each column of the first tokenizedRowCount rows.
	rowEntries        []uint32
	tokenizedRowCount int
	integers          []uint32
}

type columnDecoder struct {
	tokens      []byte
	tokenOffset int
	// The column's entries are [firstEntry, endEntry), and the decoded rows use those before nextEntry.
	firstEntry, nextEntry, endEntry, lastEntry uint32
	isSelected                                 bool
	attribute                                  spanbatch.Column
}

type decodedShape struct {
	columns    []uint32 // The selected ones.
	statusCode int32
	// copiedNumber is the shape's ID in the target of copyRow plus 1, or 0.
	copiedNumber spanbatch.ShapeID
}

type decodedClass struct {
	shapeIndex, scopeIndex uint32
	kind                   int32
	// previousEntries is the firstEntry of the class's previous row, or -1.
	previousEntries int32
}

type columnEntry struct {
	// encoded is twice an index in valueDictionary, or twice the length of a literal plus 1.
	encoded      uint32
	literalStart uint32 // In the column's literal stream.
	// copiedNumber is the value's code in the target of copyRow plus 1, or 0.
	copiedNumber spanbatch.Code
}

func (entry *columnEntry) isLiteral() bool { return entry.encoded&1 != 0 }

func (entry *columnEntry) getDictionaryIndex() uint32 { return entry.encoded >> 1 }

type decodedRow struct {
	annotation
	startUnixNanos, endUnixNanos                 uint64
	firstEntry                                   uint32 // In rowEntries.
	position, traceIndex, classIndex, shapeIndex uint16
	parentNumber                                 uint16 // The index of the parent in spanIDs plus 1, or 0.
}

func (decoder *groupDecoder) getStreamIndex(kind, columnIndex int) int {
	return rowStreamCount + kind*len(decoder.columns) + columnIndex
}

// open decodes all of a row group but its tokens and literals. The decoder then aliases value.
func (decoder *groupDecoder) open(key, value []byte, projection *Projection) error {
	err := decoder.openFrames(value, projection)
	if err == nil {
		err = cmp.Or(decoder.decodeColumns(), decoder.decodeTimesAndResources())
	}
	return decoder.finishOpening(key, err)
}

// openFrames is the first step of open. decodeColumns and decodeTimesAndResources follow in any order.
func (decoder *groupDecoder) openFrames(value []byte, projection *Projection) error {
	input := codec.NewDecoder(value)
	input.ExpectVersion(formatVersion)
	rowCount := input.ReadUvarint()
	if err := decoder.frames.reset(&input); err != nil {
		return err
	}
	if rowCount == 0 || rowCount > maxGroupRowCount || len(decoder.frames.streams) < rowStreamCount {
		return errInvalidReference
	}
	decoder.projection, decoder.rows = projection, slices.Grow(decoder.rows[:0], int(rowCount))[:rowCount]
	decoder.rowEntries, decoder.tokenizedRowCount = decoder.rowEntries[:0], 0
	return nil
}

// decodeTimesAndResources leaves the resources arbitrary without PartResource.
func (decoder *groupDecoder) decodeTimesAndResources() error {
	if !decoder.projection.parts[PartResource] {
		return decoder.decodeTimes()
	}
	return cmp.Or(decoder.decodeResources(), decoder.decodeTimes())
}

// finishOpening is the last step of open. err is the result of the others.
func (decoder *groupDecoder) finishOpening(key []byte, err error) error {
	if err == nil {
		err = decoder.decodeRows(key)
	}
	if err = cmp.Or(decoder.frames.err, err); err != nil {
		return fmt.Errorf("row group %.33x: %w", key, wrapCorruption(err))
	}
	return nil
}

func (decoder *groupDecoder) decodeRows(key []byte) error {
	if err := decoder.decodeTraces(); err != nil {
		return err
	}
	first, last, isGroup := parseGroupKey(key)
	if !isGroup || first != decoder.traces[0].traceID || last != decoder.traces[len(decoder.traces)-1].traceID {
		return errors.New("the key does not have the first and the last trace ID")
	}
	for index := range decoder.columns {
		if column := &decoder.columns[index]; column.isSelected {
			column.tokens = decoder.frames.readStream(decoder.getStreamIndex(tokenStreams, index))
		}
	}
	schema := &decoder.schema
	shapes, classes := schema.ReadBytes(), schema.ReadBytes()
	err := cmp.Or(schema.Err(), decoder.decodeShapes(shapes), decoder.decodeClasses(classes), decoder.decodeKeeps())
	if err == nil && decoder.projection.parts[PartSpanIDs] {
		return decoder.decodeParents()
	}
	return err
}

// readRowIntegers decodes a stream into decoder.integers, and reports whether it has one integer per row.
func (decoder *groupDecoder) readRowIntegers(stream int) bool {
	isValid := decodeUvarints(&decoder.integers, decoder.frames.readStream(stream))
	return isValid && len(decoder.integers) == len(decoder.rows)
}

// decodeColumns also decodes the entries of the selected columns.
func (decoder *groupDecoder) decodeColumns() error {
	decoder.schema = codec.NewDecoder(decoder.frames.readStream(schemaStream))
	decoder.columns = decoder.columns[:0]
	for id := range spanbatch.FixedColumnCount {
		decoder.columns = append(decoder.columns, columnDecoder{isSelected: decoder.projection.parts[id]})
	}
	input := codec.NewDecoder(decoder.schema.ReadBytes())
	for input.HasMore() && len(decoder.columns) < len(decoder.frames.streams) {
		attribute := spanbatch.Column{Type: otlp.ValueType(input.ReadUint8()), Key: input.ReadBytes()}
		isSelected := decoder.projection.hasAttribute(attribute.Key)
		decoder.columns = append(decoder.columns, columnDecoder{attribute: attribute, isSelected: isSelected})
	}
	if len(decoder.frames.streams) != decoder.getStreamIndex(streamsPerColumn, 0) {
		return errInvalidReference
	}
	decoder.entries = append(decoder.entries[:0], columnEntry{})
	for index := range decoder.columns {
		if !decoder.columns[index].isSelected {
			continue
		}
		if err := decoder.decodeEntries(index); err != nil {
			return err
		}
	}
	return input.Err()
}

func (decoder *groupDecoder) decodeEntries(columnIndex int) error {
	column, frames := &decoder.columns[columnIndex], &decoder.frames
	column.firstEntry, column.nextEntry = uint32(len(decoder.entries)), uint32(len(decoder.entries))
	encodedEntries := frames.readStream(decoder.getStreamIndex(entryStreams, columnIndex))
	if !decodeUvarints(&decoder.integers, encodedEntries) || len(decoder.integers) > len(decoder.rows) {
		return errInvalidReference
	}
	literalBytes := 0
	for _, encoded := range decoder.integers {
		decoder.entries = append(decoder.entries, columnEntry{encoded: encoded, literalStart: uint32(literalBytes)})
		literalBytes += int(encoded >> 1 * (encoded & 1))
	}
	column.endEntry = uint32(len(decoder.entries))
	if literalBytes != frames.getLength(decoder.getStreamIndex(literalStreams, columnIndex)) {
		return codec.ErrTruncated
	}
	return nil
}

func (decoder *groupDecoder) decodeShapes(encoded []byte) error {
	decoder.shapes, decoder.shapeColumns = decoder.shapes[:0], decoder.shapeColumns[:0]
	if !decodeUvarints(&decoder.integers, encoded) {
		return codec.ErrTruncated
	}
	for fields := decoder.integers; len(fields) > 0; {
		isComplete := len(fields) >= 2 && int(fields[1]) <= len(fields)-2
		if !isComplete || fields[1] > math.MaxUint8 || len(decoder.shapes) == len(decoder.rows) {
			return errInvalidReference
		}
		statusCode, columnIndexes, start := int32(fields[0]), fields[2:2+fields[1]], len(decoder.shapeColumns)
		for _, index := range columnIndexes {
			if index <= uint32(spanbatch.ColumnScope) || int(index) >= len(decoder.columns) {
				return errInvalidReference
			}
			if decoder.columns[index].isSelected {
				decoder.shapeColumns = append(decoder.shapeColumns, index)
			}
		}
		decoder.shapes = append(decoder.shapes, decodedShape{columns: decoder.shapeColumns[start:], statusCode: statusCode})
		fields = fields[2+len(columnIndexes):]
	}
	return nil
}

// decodeClasses also sets the class, shape and scope of all rows.
func (decoder *groupDecoder) decodeClasses(encoded []byte) error {
	const fieldCount = 3
	decoder.classes = decoder.classes[:0]
	if !decodeUvarints(&decoder.integers, encoded) || len(decoder.integers) > fieldCount*len(decoder.rows) {
		return errInvalidReference
	}
	for fields := decoder.integers; len(fields) > 0; fields = fields[fieldCount:] {
		if len(fields) < fieldCount || int(fields[0]) >= len(decoder.shapes) {
			return errInvalidReference
		}
		decoder.classes = append(decoder.classes, decodedClass{
			shapeIndex: fields[0], kind: int32(fields[1]), scopeIndex: fields[2], previousEntries: -1,
		})
	}
	if !decoder.readRowIntegers(classStream) {
		return codec.ErrTruncated
	}
	for position, classIndex := range decoder.integers {
		if int(classIndex) >= len(decoder.classes) {
			return errInvalidReference
		}
		row, class := &decoder.rows[position], &decoder.classes[classIndex]
		row.position, row.classIndex, row.shapeIndex = uint16(position), uint16(classIndex), uint16(class.shapeIndex)
		row.headers[scopeDictionary], row.firstEntry = class.scopeIndex, 0
	}
	return nil
}

func (decoder *groupDecoder) decodeResources() error {
	if !decoder.readRowIntegers(resourceStream) {
		return codec.ErrTruncated
	}
	var lastNumber uint32
	for position, number := range decoder.integers {
		if number != 0 {
			lastNumber = number
		}
		decoder.rows[position].headers[resourceDictionary] = lastNumber - 1
	}
	return nil
}

func (decoder *groupDecoder) decodeKeeps() error {
	keeps := keepDecoder{encoded: decoder.frames.readStream(keepStream)}
	var keep annotation
	for position := range decoder.rows {
		if position > 0 && keeps.offset < len(keeps.encoded) && keeps.encoded[keeps.offset] == byte(keep.reason) {
			keeps.offset++ // Without flags, it equals the previous keep.
		} else if err := keeps.readKeep(&keep); err != nil {
			return err
		}
		row := &decoder.rows[position]
		row.reason, row.windowStart, row.sampleRatio = keep.reason, keep.windowStart, keep.sampleRatio
	}
	return nil
}

// decodeTokens makes getEntries valid for the first rowCount rows. Each row's tokens refer to earlier rows.
func (decoder *groupDecoder) decodeTokens(rowCount int) error {
	if len(decoder.shapeColumns) == 0 {
		decoder.tokenizedRowCount = len(decoder.rows) // decodeClasses has set each firstEntry.
	}
	for ; decoder.tokenizedRowCount < rowCount; decoder.tokenizedRowCount++ {
		row := &decoder.rows[decoder.tokenizedRowCount]
		row.firstEntry = uint32(len(decoder.rowEntries))
		columnIndexes := decoder.shapes[row.shapeIndex].columns
		if len(columnIndexes) > 0 && !decoder.appendRowEntries(&decoder.classes[row.classIndex], columnIndexes) {
			return wrapCorruption(errInvalidReference)
		}
	}
	return nil
}

// appendRowEntries decodes the tokens of one row, and reports whether they are valid.
func (decoder *groupDecoder) appendRowEntries(class *decodedClass, columnIndexes []uint32) bool {
	start, columns := len(decoder.rowEntries), decoder.columns
	decoder.rowEntries = slices.Grow(decoder.rowEntries, len(columnIndexes))[:start+len(columnIndexes)]
	entries := decoder.rowEntries[start:][:len(columnIndexes)]
	predicted := entries
	if class.previousEntries >= 0 {
		predicted = decoder.rowEntries[class.previousEntries:][:len(columnIndexes)]
	} else {
		for position, columnIndex := range columnIndexes {
			predicted[position] = columns[columnIndex].lastEntry
		}
	}
	class.previousEntries = int32(start)
	for position, columnIndex := range columnIndexes {
		column := &columns[columnIndex]
		if uint(column.tokenOffset) >= uint(len(column.tokens)) {
			return false
		}
		token := uint32(column.tokens[column.tokenOffset])
		column.tokenOffset++
		if token >= 0x80 && column.tokenOffset < len(column.tokens) { // maxGroupRowCount limits a token to two bytes.
			token = token&0x7f | uint32(column.tokens[column.tokenOffset])<<7
			column.tokenOffset++
		}
		// These compile to conditional moves, because the token is unpredictable.
		entry, nextEntry, explicitEntry := predicted[position], column.nextEntry, column.firstEntry+token-tokenFirstEntry
		if token == tokenNewEntry {
			entry = nextEntry
		}
		if token >= tokenFirstEntry {
			entry = explicitEntry
		}
		if entry-column.firstEntry >= column.endEntry-column.firstEntry {
			return false
		}
		entries[position], column.lastEntry, column.nextEntry = entry, entry, max(nextEntry, entry+1)
	}
	return true
}

// getEntries returns the selected columns of a row, and its entry in each.
func (decoder *groupDecoder) getEntries(row *decodedRow) (columnIndexes, entryIndexes []uint32) {
	columnIndexes = decoder.shapes[row.shapeIndex].columns
	return columnIndexes, decoder.rowEntries[row.firstEntry:][:len(columnIndexes)]
}

// readValue returns nil after a failure, which findValueError returns.
func (decoder *groupDecoder) readValue(dictionaries *dictionaryReader, columnIndex, entryIndex uint32) []byte {
	entry := &decoder.entries[entryIndex]
	if !entry.isLiteral() {
		return dictionaries.readValue(valueDictionary, entry.getDictionaryIndex())
	}
	if literals := decoder.frames.readStream(decoder.getStreamIndex(literalStreams, int(columnIndex))); literals != nil {
		return literals[entry.literalStart:][:entry.encoded>>1]
	}
	return nil
}

func (decoder *groupDecoder) findValueError(dictionaries *dictionaryReader) error {
	if decoder.frames.err != nil {
		return wrapCorruption(decoder.frames.err)
	}
	return dictionaries.err
}
