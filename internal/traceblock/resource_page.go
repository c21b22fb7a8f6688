package traceblock

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// The resources of one service differ in a few bytes of a few attributes. So a block sorts them by service, and a page
// stores each as its differences from the previous one. That leaves zstd a tenth of the bytes (journal/kept-spans.md).

const (
	// resourcePageBytes is the decoded size at which a page of resources ends. Twice as much saves 3 to 4% of a large
	// cluster's blocks, and makes a lookup 30% slower.
	resourcePageBytes = 16 << 10
	// maxSegmentCount segments have one bit each in a mask.
	maxSegmentCount = 64
)

// findServiceName returns the AnyValue body of the service name in a resource's message body.
func findServiceName(resource []byte) (anyValue []byte, isPresent bool) {
	for attribute := range otlp.IterateField(resource, resourceAttributesField) {
		if name, anyValue := otlp.SplitAttribute(attribute); string(name) == KeyServiceName.Name {
			return anyValue, true
		}
	}
	return nil, false
}

// computeResourceRank returns the sort key of a value of resourceDictionary. No reader depends on the order.
func computeResourceRank(value []byte) uint32 {
	body, _ := spanbatch.SplitHeader(value)
	name, _ := findServiceName(body)
	return uint32(xxh3.Hash(name))
}

// appendSegmentEnds divides value into its schema URL, its attributes fields, and a remainder.
func appendSegmentEnds(ends []uint32, value []byte) []uint32 {
	const attributeTag = resourceAttributesField<<3 | 2
	for end, tagBytes := 0, 0; end < len(value); tagBytes = 1 {
		length, lengthBytes := binary.Uvarint(value[end+tagBytes:])
		isField := lengthBytes > 0 && length <= uint64(len(value)) && (tagBytes == 0 || value[end] == attributeTag)
		if isField && len(ends) < maxSegmentCount-1 {
			end = min(end+tagBytes+lengthBytes+int(length), len(value))
		} else {
			end = len(value)
		}
		ends = append(ends, uint32(end))
	}
	return ends
}

// segmentedValue is a value with the end offset of each of its segments.
type segmentedValue struct {
	data []byte
	ends []uint32
}

// getSegment returns nil if index is beyond the last segment.
func (value *segmentedValue) getSegment(index int) []byte {
	switch {
	case index >= len(value.ends):
		return nil
	case index == 0:
		return value.data[:value.ends[0]]
	}
	return value.data[value.ends[index-1]:value.ends[index]]
}

// resourcePageEncoder accumulates one page.
type resourcePageEncoder struct {
	previous segmentedValue
	ends     []uint32
	// edits holds masks and lengths, and insertions the bytes that the previous resource lacks.
	edits, insertions []byte
	decodedBytes      int
}

func (encoder *resourcePageEncoder) addValue(value []byte) {
	current := segmentedValue{data: value, ends: appendSegmentEnds(encoder.ends[:0], value)}
	var mask uint64
	for index := range current.ends {
		if !bytes.Equal(current.getSegment(index), encoder.previous.getSegment(index)) {
			mask |= 1 << index
		}
	}
	edits := binary.AppendUvarint(append(encoder.edits, byte(len(current.ends))), mask)
	for ; mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros64(mask)
		segment, base := current.getSegment(index), encoder.previous.getSegment(index)
		prefixBytes := codec.MeasureSharedPrefix(segment, base)
		suffixBytes := measureSharedSuffix(segment[prefixBytes:], base[prefixBytes:])
		inserted := segment[prefixBytes : len(segment)-suffixBytes]
		edits = binary.AppendUvarint(binary.AppendUvarint(edits, uint64(prefixBytes)), uint64(suffixBytes))
		edits, encoder.insertions = binary.AppendUvarint(edits, uint64(len(inserted))), append(encoder.insertions, inserted...)
	}
	encoder.edits, encoder.decodedBytes = edits, encoder.decodedBytes+len(value)
	encoder.previous.data = append(encoder.previous.data[:0], value...)
	encoder.previous.ends, encoder.ends = current.ends, encoder.previous.ends
}

func measureSharedSuffix(left, right []byte) (length int) {
	for limit := min(len(left), len(right)); length < limit && left[len(left)-1-length] == right[len(right)-1-length]; {
		length++
	}
	return length
}

// finishPage returns the value of the page's row, and resets the encoder.
func (encoder *resourcePageEncoder) finishPage() []byte {
	header := binary.AppendUvarint([]byte{indexVersion}, uint64(encoder.decodedBytes))
	header = binary.AppendUvarint(header, uint64(len(encoder.edits)))
	encoder.edits = append(encoder.edits, encoder.insertions...)
	stored := codec.AppendSection(header, encoder.edits, codec.CompressionZstd)
	encoder.edits, encoder.insertions, encoder.decodedBytes = encoder.edits[:0], encoder.insertions[:0], 0
	encoder.previous.ends = encoder.previous.ends[:0]
	return stored
}

// decodeResourcePage sets the data and the bounds of page. input follows the version of its row.
func decodeResourcePage(input *codec.Decoder, page *dictionaryPage) error {
	decodedBytes, editBytes := input.ReadUvarint(), input.ReadUvarint()
	insertions := codec.NewDecoder(input.ReadSection(new([]byte)))
	if input.Err() != nil {
		return input.Err()
	}
	// Only the last value takes a page beyond resourcePageBytes, and its bytes are earlier ones or insertions.
	maxBytes := uint64(2*resourcePageBytes + insertions.CountRemaining())
	if decodedBytes > maxBytes {
		return errInvalidReference
	}
	decoder := resourcePageDecoder{edits: codec.NewDecoder(insertions.ReadFixed(editBytes)), insertions: insertions}
	data, baseStart := make([]byte, 0, decodedBytes), 0
	for position := range page.bounds {
		start := len(data)
		if data = decoder.appendValue(data, data[baseStart:]); decoder.isInvalid || uint64(len(data)) > decodedBytes {
			return errInvalidReference
		}
		baseStart, page.bounds[position] = start, [2]uint32{uint32(start), uint32(len(data))}
	}
	if page.data = data; decoder.edits.Err() != nil || decoder.insertions.Err() != nil || uint64(len(data)) != decodedBytes {
		return codec.ErrTruncated
	}
	return nil
}

type resourcePageDecoder struct {
	edits, insertions codec.Decoder
	// lengths holds those of the previous value's segmentCount segments, and then zeros.
	lengths      [maxSegmentCount]int
	segmentCount int
	isInvalid    bool
}

// appendValue appends the next value. It copies all of previous between two insertions at once.
func (decoder *resourcePageDecoder) appendValue(data, previous []byte) []byte {
	edits, lengths := &decoder.edits, &decoder.lengths
	segmentCount, mask := int(edits.ReadUint8()), edits.ReadUvarint()
	if decoder.isInvalid = segmentCount > maxSegmentCount; decoder.isInvalid {
		return data
	}
	copiedEnd, segmentEnd := 0, 0 // Offsets in previous.
	for index, length := range lengths[:segmentCount] {
		if segmentEnd += length; mask>>index&1 == 0 {
			continue
		}
		prefixBytes, suffixBytes, inserted := edits.ReadUvarint(), edits.ReadUvarint(), decoder.insertions.ReadFixed(edits.ReadUvarint())
		if decoder.isInvalid = prefixBytes > uint64(length) || suffixBytes > uint64(length)-prefixBytes; decoder.isInvalid {
			return data
		}
		data = append(append(data, previous[copiedEnd:segmentEnd-length+int(prefixBytes)]...), inserted...)
		copiedEnd, lengths[index] = segmentEnd-int(suffixBytes), int(prefixBytes+suffixBytes)+len(inserted)
	}
	clear(lengths[segmentCount:max(segmentCount, decoder.segmentCount)])
	decoder.segmentCount = segmentCount
	return append(data, previous[copiedEnd:segmentEnd]...)
}
