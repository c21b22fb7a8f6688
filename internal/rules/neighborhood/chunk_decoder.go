package neighborhood

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
)

var errInvalidChunk = errors.New("a count, an index or a number of the chunk is out of range")

// groupOffsets locates a group in the structure and the numbers of its chunk.
type groupOffsets struct{ structure, numbers uint32 }

// chunkDecoder reads single groups of one chunk. The trace IDs need no decompression, because a join skips most groups
// of the neighboring windows.
type chunkDecoder struct {
	window   int64
	traceIDs []byte
	// encoded is the chunk and decompressed its section. remainder is the part of encoded that is not yet open.
	encoded, decompressed, remainder []byte

	// The results of open.
	dictionary
	// valueNumbers maps the chunk's value indexes to those of decoded tuples. At first it is the identity.
	valueNumbers       []uint32
	offsets            []groupOffsets // By group, and then the ends.
	structure, numbers []byte         // With padding.
}

// byteReader is a codec.Decoder for the inner loops, with one check of the length per tuple. data has readerPadding bytes
// after end, and a read at the most continues there.
type byteReader struct {
	data        []byte
	offset, end int
}

// readerPadding exceeds the bytes of a tuple, without its values, in either reader.
const readerPadding = 64

func appendPadding(data []byte) []byte { return append(data, make([]byte, readerPadding)...) }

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

// load copies a chunk, and reads its trace IDs.
func (decoder *chunkDecoder) load(encoded []byte, window int64) error {
	decoder.encoded = appendPadding(append(slices.Grow(decoder.encoded[:0], len(encoded)+readerPadding), encoded...))
	outer := codec.NewDecoder(decoder.encoded[:len(encoded)])
	outer.ExpectVersion(chunkVersion)
	decoder.window, decoder.traceIDs, decoder.offsets = window, outer.ReadBytes(), decoder.offsets[:0]
	if decoder.remainder = outer.ReadRemaining(); outer.Err() != nil {
		return fmt.Errorf("decode a chunk of tuples: %w", outer.Err())
	}
	if len(decoder.traceIDs) == 0 || len(decoder.traceIDs)%traceIDBytes != 0 {
		return errInvalidChunk
	}
	for index := 1; index < decoder.countGroups(); index++ {
		if bytes.Compare(decoder.getTraceID(index - 1)[:], decoder.getTraceID(index)[:]) >= 0 {
			return errInvalidChunk
		}
	}
	return nil
}

func (decoder *chunkDecoder) countGroups() int { return len(decoder.traceIDs) / traceIDBytes }

func (decoder *chunkDecoder) getTraceID(groupIndex int) *otlp.TraceID {
	return (*otlp.TraceID)(decoder.traceIDs[groupIndex*traceIDBytes:])
}

func (decoder *chunkDecoder) isOpen() bool { return len(decoder.offsets) > 0 }

// open reads the slots, the values and the sizes of the groups.
func (decoder *chunkDecoder) open() error {
	outer := codec.NewDecoder(decoder.remainder)
	body := outer.ReadSection(&decoder.decompressed)
	// The section aliases encoded if it is not compressed.
	decoder.decompressed = appendPadding(append(decoder.decompressed[:0], body...))
	header := codec.NewDecoder(decoder.decompressed[:len(body)])
	decoder.slotNames, decoder.values, decoder.valueNumbers = decoder.slotNames[:0], decoder.values[:0], decoder.valueNumbers[:0]
	for count := header.ReadUvarint(); count > 0 && header.Err() == nil; count-- {
		decoder.slotNames = append(decoder.slotNames, string(header.ReadBytes()))
	}
	valueCount := int(min(header.ReadUvarint(), uint64(len(body))))
	decoder.values, decoder.valueNumbers = slices.Grow(decoder.values, valueCount), slices.Grow(decoder.valueNumbers, valueCount)
	for index := range valueCount {
		slotIndex := header.ReadUvarint()
		if slotIndex >= uint64(len(decoder.slotNames)) {
			return errInvalidChunk
		}
		decoder.values, decoder.valueNumbers = append(decoder.values, value{uint32(slotIndex), header.ReadBytes()}), append(decoder.valueNumbers, uint32(index))
	}
	var structureBytes, numberBytes uint64
	offsets := append(slices.Grow(decoder.offsets, decoder.countGroups()+1), groupOffsets{})
	for range decoder.countGroups() {
		structureBytes += min(header.ReadUvarint(), math.MaxUint32)
		numberBytes += min(header.ReadUvarint(), math.MaxUint32)
		offsets = append(offsets, groupOffsets{uint32(structureBytes), uint32(numberBytes)})
	}
	structure, numbers := header.ReadRemaining(), outer.ReadRemaining()
	if err := cmp.Or(outer.Err(), header.Err()); err != nil {
		return fmt.Errorf("decode a chunk of tuples: %w", err)
	}
	if structureBytes != uint64(len(structure)) || numberBytes != uint64(len(numbers)) {
		return errInvalidChunk
	}
	decoder.structure, decoder.numbers = decoder.decompressed[len(body)-len(structure):], decoder.encoded[len(decoder.encoded)-readerPadding-len(numbers):]
	decoder.offsets = offsets
	return nil
}

func (reader *byteReader) readTimes(previousNanos uint64) (startNanos, endNanos uint64) {
	endNanos = previousNanos + uint64(decodeZigzag(reader.readUvarint()))
	return endNanos - reader.readUvarint(), endNanos
}

// decodeGroup replaces the contents of set with the tuples of a group. The chunk must be open.
func (decoder *chunkDecoder) decodeGroup(groupIndex int, set *tupleSet) (omitted totals, _ error) {
	start, end := decoder.offsets[groupIndex], decoder.offsets[groupIndex+1]
	structure := byteReader{decoder.structure, int(start.structure), int(end.structure)}
	numbers := byteReader{decoder.numbers, int(start.numbers), int(end.numbers)}
	tuples, valueIndexes, previousNanos := set.tuples[:0], set.valueIndexes[:0], uint64(decoder.window)*nanosPerSecond
	for structure.offset < structure.end && !numbers.isOverrun() {
		flags := uint8(structure.readSmall())
		if flags == tagOmitted {
			omitted.spanCount, omitted.errorCount = structure.readSmall(), structure.readSmall()
			omitted.startNanos, omitted.endNanos = numbers.readTimes(previousNanos)
			break
		} else if flags >= 2*flagParentIndex {
			return totals{}, errInvalidChunk
		}
		tuples = append(tuples, tuple{})
		span := &tuples[len(tuples)-1]
		span.flags, span.spanID, span.firstValue = flags, numbers.readUint64(), uint32(len(valueIndexes))
		if flags&flagParentIndex != 0 {
			span.parentID = numbers.readSmall()
		} else if flags&flagHasParentID != 0 {
			span.parentID = numbers.readUint64()
		}
		span.startNanos, span.endNanos = numbers.readTimes(previousNanos)
		previousNanos = span.endNanos
		span.kind, span.status = int32(decodeZigzag(structure.readSmall())), int32(decodeZigzag(structure.readSmall()))
		for count := structure.readSmall(); count > 0; count-- {
			index := structure.readUvarint()
			if index >= uint64(len(decoder.valueNumbers)) || structure.isOverrun() {
				return totals{}, errInvalidChunk
			}
			valueIndexes = append(valueIndexes, decoder.valueNumbers[index])
		}
		span.valueCount = uint32(len(valueIndexes)) - span.firstValue
	}
	if structure.offset != structure.end || numbers.offset != numbers.end {
		return totals{}, errInvalidChunk
	}
	set.tuples, set.valueIndexes = tuples, valueIndexes
	return omitted, resolveParentIndexes(tuples)
}

// resolveParentIndexes replaces each parentID that is an index in tuples with the span ID of that tuple.
func resolveParentIndexes(tuples []tuple) error {
	for index := range tuples {
		if span := &tuples[index]; span.flags&flagParentIndex != 0 {
			if span.parentID >= uint64(len(tuples)) {
				return errInvalidChunk
			}
			span.parentID, span.flags = tuples[span.parentID].spanID, span.flags&^flagParentIndex
		}
	}
	return nil
}
