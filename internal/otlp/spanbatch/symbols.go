package spanbatch

import (
	"encoding/binary"
	"math/bits"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// A reference in an increment is one symbol for the Huffman coder, and the bits that such a coder could not shorten.
// The symbol of a defined value is how many bits its ordinal has fewer than the column's highest. That distribution is
// alike in all columns, so they can share a table. The ordinal's bits follow, without the leading one.
const (
	// newValueSymbol is added to the length of a new value.
	newValueSymbol = 32
	// With longValueSymbol, 32 bits hold that length.
	longValueSymbol = 255
)

// symbolWriter writes references. It packs bits from the lowest of each byte on.
type symbolWriter struct {
	symbols, packed []byte
	// The lowest pendingCount bits of pending, which are fewer than 32, are not in packed yet.
	pending      uint64
	pendingCount int
}

func (writer *symbolWriter) reset() {
	*writer = symbolWriter{symbols: writer.symbols[:0], packed: writer.packed[:0]}
}

// addBits requires value < 1<<bitCount.
func (writer *symbolWriter) addBits(value uint32, bitCount int) {
	writer.pending |= uint64(value) << (writer.pendingCount & 63)
	if writer.pendingCount += bitCount; writer.pendingCount >= 32 {
		writer.packed = binary.LittleEndian.AppendUint32(writer.packed, uint32(writer.pending))
		writer.pending, writer.pendingCount = writer.pending>>32, writer.pendingCount-32
	}
}

// addOrdinal requires 1 <= ordinal <= valueCount.
func (writer *symbolWriter) addOrdinal(ordinal, valueCount uint32) {
	bitCount := bits.Len32(ordinal)
	writer.symbols = append(writer.symbols, byte(bits.Len32(valueCount)-bitCount))
	writer.addBits(ordinal&^(1<<((bitCount-1)&31)), bitCount-1)
}

func (writer *symbolWriter) addLength(length int) {
	symbol := min(newValueSymbol+length, longValueSymbol)
	if writer.symbols = append(writer.symbols, byte(symbol)); symbol == longValueSymbol {
		writer.addBits(uint32(length), 32)
	}
}

// appendSections appends the symbols as a section, and then the bits as bytes.
func (writer *symbolWriter) appendSections(buffer []byte) []byte {
	writer.packed = binary.LittleEndian.AppendUint32(writer.packed, uint32(writer.pending))
	return codec.AppendBytes(codec.AppendSection(buffer, writer.symbols, codec.CompressionHuffman), writer.packed)
}

// symbolReader reads what a symbolWriter wrote.
type symbolReader struct {
	symbols, symbolBuffer []byte
	// packed ends with 8 bytes of padding.
	packed                  []byte
	symbolOffset, bitOffset uint
	isInvalid               bool
}

func (reader *symbolReader) readSections(input *codec.Decoder) {
	reader.symbols, reader.symbolOffset, reader.bitOffset, reader.isInvalid = input.ReadSection(&reader.symbolBuffer), 0, 0, false
	reader.packed = binary.LittleEndian.AppendUint64(append(reader.packed[:0], input.ReadBytes()...), 0)
}

// peekBits returns the next bitCount bits, which are at most 32, and reports whether there are that many.
func (reader *symbolReader) peekBits(bitCount uint) (value uint64, isValid bool) {
	if reader.bitOffset+bitCount+64 > 8*uint(len(reader.packed)) {
		return 0, false
	}
	return binary.LittleEndian.Uint64(reader.packed[reader.bitOffset/8:]) >> (reader.bitOffset % 8) & (1<<(bitCount&63) - 1), true
}

// readOrdinal reads a reference to one of valueCount defined values. For any other reference it reads nothing, and
// returns 0.
func (reader *symbolReader) readOrdinal(valueCount int) uint64 {
	if reader.symbolOffset >= uint(len(reader.symbols)) {
		return 0
	}
	bitCount := bits.Len32(uint32(valueCount)) - int(reader.symbols[reader.symbolOffset]) - 1
	if bitCount < 0 {
		return 0
	}
	ordinal, isValid := reader.peekBits(uint(bitCount))
	if ordinal |= 1 << (bitCount & 63); !isValid || ordinal > uint64(valueCount) {
		return 0
	}
	reader.symbolOffset, reader.bitOffset = reader.symbolOffset+1, reader.bitOffset+uint(bitCount)
	return ordinal
}

// readLength reads the reference to a new value. Any other sets isInvalid.
func (reader *symbolReader) readLength() uint64 {
	if reader.symbolOffset >= uint(len(reader.symbols)) || reader.symbols[reader.symbolOffset] < newValueSymbol {
		reader.isInvalid = true
		return 0
	}
	symbol := reader.symbols[reader.symbolOffset]
	if reader.symbolOffset++; symbol != longValueSymbol {
		return uint64(symbol - newValueSymbol)
	}
	length, isValid := reader.peekBits(32)
	reader.bitOffset, reader.isInvalid = reader.bitOffset+32, reader.isInvalid || !isValid
	return length
}
