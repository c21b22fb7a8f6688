package neighborhood

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/spanfold/spanfold/internal/base/codec"
)

var errInvalidChunk = errors.New("a count, an index or a number of the chunk is out of range")

// chunkDecoder reads the groups of one chunk.
type chunkDecoder struct {
	structure, numbers     byteReader
	groupCount, tupleCount uint64
	// valueIndexes maps the chunk's values to those of the set that gets its groups. At first it is the identity.
	valueIndexes  []uint32
	previousNanos uint64
	err           error
}

// byteReader is a codec.Decoder for the inner loops, with one check of the length per tuple. data has readerPadding bytes
// after end, and a read at the most continues there.
type byteReader struct {
	data        []byte
	offset, end int
}

// readerPadding exceeds the bytes of a group's header or of a tuple, without its values, in either reader.
const readerPadding = 64

func newByteReader(data []byte) byteReader {
	return byteReader{data: append(append(make([]byte, 0, len(data)+readerPadding), data...), make([]byte, readerPadding)...), end: len(data)}
}

func (reader *byteReader) isOverrun() bool { return reader.offset > reader.end }

func (reader *byteReader) readUint64() uint64 {
	reader.offset += 8
	return binary.LittleEndian.Uint64(reader.data[reader.offset-8:])
}

// readUvarint has no branch on the length up to 8 bytes, because the lengths of times and indexes are unpredictable.
func (reader *byteReader) readUvarint() uint64 {
	word := binary.LittleEndian.Uint64(reader.data[reader.offset:])
	lastBits := ^word & 0x8080808080808080
	if lastBits == 0 {
		number, length := binary.Uvarint(reader.data[reader.offset:])
		if reader.offset += max(length, 0); length <= 0 {
			reader.end = -1
		}
		return number
	}
	reader.offset += bits.TrailingZeros64(lastBits)/8 + 1
	word &= lastBits ^ (lastBits - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// readSmall is readUvarint for a number that is usually below 128.
func (reader *byteReader) readSmall() uint64 {
	if first := reader.data[reader.offset]; first < 0x80 {
		reader.offset++
		return uint64(first)
	}
	return reader.readUvarint()
}

func decodeZigzag(number uint64) int64 { return int64(number>>1) ^ -int64(number&1) }

// openChunk replaces the contents of set with the slots and values of a chunk. It retains nothing of encoded.
func openChunk(set *tupleSet, encoded []byte) *chunkDecoder {
	outer := codec.NewDecoder(encoded)
	outer.ExpectVersion(chunkVersion)
	var buffer []byte
	body := outer.ReadSection(&buffer)
	if buffer == nil { // The section is not compressed, so body aliases encoded.
		body = append(buffer, body...)
	}
	header, decoder := codec.NewDecoder(body), &chunkDecoder{}
	*set = tupleSet{set.groups[:0], set.tuples[:0], set.valueIndexes[:0], set.values[:0], set.slotNames[:0]}
	for count := header.ReadUvarint(); count > 0 && header.Err() == nil; count-- {
		set.slotNames = append(set.slotNames, string(header.ReadBytes()))
	}
	valueCount := header.ReadUvarint()
	decoder.groupCount, decoder.tupleCount = header.ReadUvarint(), header.ReadUvarint()
	decoder.valueIndexes = make([]uint32, min(valueCount, uint64(len(body))))
	for index := range decoder.valueIndexes {
		slotIndex := header.ReadUvarint()
		if slotIndex >= uint64(len(set.slotNames)) {
			decoder.err = errInvalidChunk
		}
		set.values, decoder.valueIndexes[index] = append(set.values, value{uint32(slotIndex), header.ReadBytes()}), uint32(index)
	}
	if err := cmp.Or(outer.Err(), header.Err()); err != nil {
		decoder.err = fmt.Errorf("decode a chunk of tuples: %w", err)
	}
	decoder.structure, decoder.numbers = newByteReader(header.ReadRemaining()), newByteReader(outer.ReadRemaining())
	return decoder
}

// appendGroups adds the chunk's groups and tuples to set.
func (decoder *chunkDecoder) appendGroups(set *tupleSet, window int64) error {
	if decoder.err != nil {
		return decoder.err
	}
	firstTuple := len(set.tuples)
	for range decoder.groupCount {
		if !decoder.appendGroup(set, window) {
			return errInvalidChunk
		}
	}
	if decoder.groupCount == 0 || uint64(len(set.tuples)-firstTuple) != decoder.tupleCount {
		return errInvalidChunk
	}
	return nil
}

func (decoder *chunkDecoder) readTimes() (startNanos, endNanos uint64) {
	decoder.previousNanos += uint64(decodeZigzag(decoder.numbers.readUvarint()))
	return decoder.previousNanos - decoder.numbers.readUvarint(), decoder.previousNanos
}

func (decoder *chunkDecoder) appendGroup(set *tupleSet, window int64) (isValid bool) {
	structure, numbers := &decoder.structure, &decoder.numbers
	added := group{window: window, firstTuple: uint32(len(set.tuples))}
	numbers.offset += copy(added.traceID[:], numbers.data[numbers.offset:])
	decoder.previousNanos = uint64(window) * nanosPerSecond
	if added.omitted.spanCount = structure.readSmall(); added.omitted.spanCount > 0 {
		added.omitted.errorCount = structure.readSmall()
		added.omitted.startNanos, added.omitted.endNanos = decoder.readTimes()
	}
	for !structure.isOverrun() && !numbers.isOverrun() {
		tag := structure.readSmall()
		if tag == 0 {
			added.tupleCount = uint32(len(set.tuples)) - added.firstTuple
			set.groups = append(set.groups, added)
			return !structure.isOverrun()
		}
		span := tuple{flags: uint8(tag - 1), spanID: numbers.readUint64(), firstValue: uint32(len(set.valueIndexes))}
		if span.flags&flagHasParentID != 0 {
			span.parentID = numbers.readUint64()
		}
		span.startNanos, span.endNanos = decoder.readTimes()
		span.kind, span.status = int32(decodeZigzag(structure.readSmall())), int32(decodeZigzag(structure.readSmall()))
		for count := structure.readSmall(); count > 0; count-- {
			index := structure.readUvarint()
			if index >= uint64(len(decoder.valueIndexes)) || structure.isOverrun() {
				return false
			}
			set.valueIndexes = append(set.valueIndexes, decoder.valueIndexes[index])
		}
		span.valueCount = uint32(len(set.valueIndexes)) - span.firstValue
		set.tuples = append(set.tuples, span)
	}
	return false
}
