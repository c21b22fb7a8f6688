// Package fingerprint stores sets of 48-bit hashes in immutable objects that are searched on disk.
//
// A set is a sequence of pages in ascending order, each in Elias-Fano coding, so n uniformly distributed values take
// about 50 - log2(n) bits each. A set has no page index: all pages but the last have the same size, and a lookup finds
// its page by interpolation. A reader therefore needs one page of memory, whatever the size of the set.
//
// docs/formats/folded-index.md gives the layout. It has no checksums, because the object that holds it does.
// A page with an invalid structure produces an error, never a panic.
package fingerprint

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

const (
	// Bits is the width of a fingerprint. Among n distinct keys, another key has a match with probability n / 2^Bits.
	Bits = 48
	// MaxValue is the highest fingerprint.
	MaxValue = 1<<Bits - 1
	// PageBytes equals the unit of an object's checksums, so reading a page verifies no other bytes.
	PageBytes = 8 << 10

	formatVersion = 1
	headerBytes   = 20
	// maxPageValueCount limits a page only if its values take less than 8 bits each.
	maxPageValueCount = PageBytes
)

// page describes valueCount ascending values from first to last. Each is stored as its difference from first.
// The body starts with the lowBits low bits of each difference. A bitmap follows, in which the value with
// index i sets the bit i + (difference >> lowBits).
type page struct {
	first, last         uint64
	valueCount, lowBits uint64
	body                []byte
}

// planPage returns a page without a body, with the lowBits that minimizes its size. values is not empty.
func planPage(values []uint64) page {
	planned := page{first: values[0], last: values[len(values)-1], valueCount: uint64(len(values))}
	meanDifference := (planned.last - planned.first) / planned.valueCount
	planned.lowBits = uint64(max(bits.Len64(meanDifference), 1) - 1)
	return planned
}

func (page *page) getBitmapStart() uint64 { return page.valueCount * page.lowBits }

func (page *page) countBitmapBits() uint64 {
	return page.valueCount + (page.last-page.first)>>page.lowBits
}

func (page *page) countBodyBytes() uint64 {
	return (page.getBitmapStart() + page.countBitmapBits() + 7) / 8
}

// appendPage appends the page of values, without padding. They must fit in PageBytes.
func appendPage(output []byte, values []uint64) []byte {
	planned := planPage(values)
	output = append(output, formatVersion, byte(planned.lowBits))
	output = binary.LittleEndian.AppendUint16(output, uint16(planned.valueCount))
	output = binary.LittleEndian.AppendUint64(output, planned.first)
	output = binary.LittleEndian.AppendUint64(output, planned.last)
	var words [PageBytes / 8]uint64
	for index, value := range values {
		difference := value - planned.first
		low, lowPosition := difference&(1<<planned.lowBits-1), uint64(index)*planned.lowBits
		words[lowPosition/64] |= low << (lowPosition % 64)
		words[lowPosition/64+1] |= low >> (64 - lowPosition%64)
		highPosition := planned.getBitmapStart() + uint64(index) + difference>>planned.lowBits
		words[highPosition/64] |= 1 << (highPosition % 64)
	}
	end := len(output) + int(planned.countBodyBytes())
	for index := 0; len(output) < end; index++ {
		output = binary.LittleEndian.AppendUint64(output, words[index])
	}
	return output[:end]
}

// parsePage validates the header of a page. The result aliases encoded.
func parsePage(encoded []byte) (page, error) {
	if len(encoded) < headerBytes {
		return page{}, fmt.Errorf("the page has %d bytes, expected at least %d", len(encoded), headerBytes)
	}
	if encoded[0] != formatVersion {
		return page{}, fmt.Errorf("the page's format version is %d, expected %d", encoded[0], formatVersion)
	}
	parsed := page{
		lowBits: uint64(encoded[1]), valueCount: uint64(binary.LittleEndian.Uint16(encoded[2:])),
		first: binary.LittleEndian.Uint64(encoded[4:]), last: binary.LittleEndian.Uint64(encoded[12:]),
	}
	hasValidBounds := parsed.first <= parsed.last && parsed.last <= MaxValue
	hasWholeBody := parsed.countBodyBytes() <= uint64(len(encoded)-headerBytes)
	if !hasValidBounds || !hasWholeBody || parsed.valueCount == 0 || parsed.lowBits >= Bits {
		return page{}, fmt.Errorf("a page of %d bytes has the invalid header first=%d last=%d count=%d low_bits=%d",
			len(encoded), parsed.first, parsed.last, parsed.valueCount, parsed.lowBits)
	}
	parsed.body = encoded[headerBytes:][:parsed.countBodyBytes()]
	return parsed, nil
}

// maxReadBits is the most that one 8-byte load yields at every bit position.
const maxReadBits = 56

// readBits returns bitCount <= maxReadBits bits of the body, from a position within it. Bits past its end are 0.
func (page *page) readBits(position, bitCount uint64) uint64 {
	source := page.body[position/8:]
	if len(source) < 8 {
		var padded [8]byte
		copy(padded[:], source)
		source = padded[:]
	}
	return binary.LittleEndian.Uint64(source) >> (position % 8) & (1<<bitCount - 1)
}

// decodeValue returns the value with the given index, whose bit is at bitmapPosition.
func (page *page) decodeValue(index, bitmapPosition uint64) uint64 {
	return page.first + (bitmapPosition-index)<<page.lowBits + page.readBits(index*page.lowBits, page.lowBits)
}

// containsValue reports whether the page holds value, which is in [first, last].
func (page *page) containsValue(value uint64) bool {
	high, index := (value-page.first)>>page.lowBits, uint64(0)
	for start := uint64(0); start < page.countBitmapBits(); start += maxReadBits {
		word := page.readBits(page.getBitmapStart()+start, maxReadBits)
		// The high bits of a value equal the number of zeros before its bit.
		if nextIndex := index + uint64(bits.OnesCount64(word)); start+maxReadBits-nextIndex < high {
			index = nextIndex
			continue
		}
		for ; word != 0 && index < page.valueCount; word &= word - 1 {
			if decoded := page.decodeValue(index, start+uint64(bits.TrailingZeros64(word))); decoded >= value {
				return decoded == value
			}
			index++
		}
	}
	return false
}

// decodeValues overwrites buffer with the page's values, and verifies that they ascend from first to last.
func (page *page) decodeValues(buffer []uint64) ([]uint64, error) {
	values := buffer[:0]
	for start := uint64(0); start < page.countBitmapBits(); start += maxReadBits {
		word := page.readBits(page.getBitmapStart()+start, maxReadBits)
		for ; word != 0 && uint64(len(values)) < page.valueCount; word &= word - 1 {
			value := page.decodeValue(uint64(len(values)), start+uint64(bits.TrailingZeros64(word)))
			if len(values) > 0 && value <= values[len(values)-1] {
				return nil, fmt.Errorf("value %d of the page is not above its predecessor", len(values))
			}
			values = append(values, value)
		}
	}
	if uint64(len(values)) != page.valueCount || values[0] != page.first || values[len(values)-1] != page.last {
		return nil, fmt.Errorf("the page does not hold %d values from %d to %d", page.valueCount, page.first, page.last)
	}
	return values, nil
}
