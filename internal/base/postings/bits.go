package postings

import (
	"encoding/binary"
	"math/bits"
)

// bitWriter appends bits to data, the lowest first.
type bitWriter struct {
	data []byte
	// pending holds pendingCount bits, fewer than 32.
	pending      uint64
	pendingCount uint
}

// writeBits requires width <= 32 and value < 2^width.
func (writer *bitWriter) writeBits(value uint64, width uint) {
	writer.pending |= value << writer.pendingCount
	if writer.pendingCount += width; writer.pendingCount >= 32 {
		writer.data = binary.LittleEndian.AppendUint32(writer.data, uint32(writer.pending))
		writer.pending, writer.pendingCount = writer.pending>>32, writer.pendingCount-32
	}
}

// writeRice writes value >> width zeros, a one, and the low width bits of value.
func (writer *bitWriter) writeRice(value uint64, width uint) {
	zeroCount := value >> width
	for ; zeroCount >= 32; zeroCount -= 32 {
		writer.writeBits(0, 32)
	}
	writer.writeBits(1<<zeroCount, uint(zeroCount)+1)
	writer.writeBits(value&(1<<width-1), width)
}

// writeGamma writes the Elias gamma code of a positive value.
func (writer *bitWriter) writeGamma(value uint32) {
	width := uint(bits.Len32(value) - 1)
	writer.writeBits(1<<width, width+1)
	writer.writeBits(uint64(value)&(1<<width-1), width)
}

// finishData returns the bits, which are valid until the next write, and resets the writer.
func (writer *bitWriter) finishData() []byte {
	data := binary.LittleEndian.AppendUint32(writer.data, uint32(writer.pending))
	data = data[:len(writer.data)+int(writer.pendingCount+7)/8]
	*writer = bitWriter{data: data[:0]}
	return data
}

// bitReader reads what bitWriter wrote. Beyond the end of data it returns arbitrary values.
type bitReader struct {
	data     []byte
	position uint
}

func (reader *bitReader) isPastEnd() bool { return reader.position > 8*uint(len(reader.data)) }

// peekBits returns at least 57 bits.
func (reader *bitReader) peekBits() uint64 {
	if offset := reader.position >> 3; offset+8 <= uint(len(reader.data)) {
		return binary.LittleEndian.Uint64(reader.data[offset:]) >> (reader.position & 7)
	}
	return reader.peekLastBits()
}

func (reader *bitReader) peekLastBits() uint64 {
	var padded [8]byte
	copy(padded[:], reader.data[min(reader.position>>3, uint(len(reader.data))):])
	return binary.LittleEndian.Uint64(padded[:]) >> (reader.position & 7)
}

func (reader *bitReader) readBits(width uint) uint64 {
	value := reader.peekBits() & (1<<width - 1)
	reader.position += width
	return value
}

func (reader *bitReader) readRice(width uint) uint64 {
	var zeroCount uint64
	word := reader.peekBits()
	for ; uint16(word) == 0 && !reader.isPastEnd(); word = reader.peekBits() {
		zeroCount, reader.position = zeroCount+16, reader.position+16
	}
	lastCount := uint(bits.TrailingZeros16(uint16(word)))
	reader.position += lastCount + 1 + width
	return (zeroCount+uint64(lastCount))<<width | word>>(lastCount+1)&(1<<width-1)
}

func (reader *bitReader) readGamma() uint64 {
	width := uint(min(reader.readRice(0), 32))
	return 1<<width | reader.readBits(width)
}
