package aggregate

import (
	"math/bits"
)

const (
	// Up to maxFewKeyCount keys are sorted by comparisons without branches.
	maxFewKeyCount = 40
	valueDigitBits = 8
	maxValueDigits = 3
)

// valueSorter sorts the keys of quantile values. Those are skewed, as durations are, so that the first digit of a
// radixSorter separates few of them. The zero value is usable.
type valueSorter struct{ scratch []uint64 }

// sortKeys is a least-significant-digit radix sort by the top digits of the keys' range. Few keys agree in all of those.
func (sorter *valueSorter) sortKeys(keys []uint64) {
	if len(keys) <= maxFewKeyCount {
		sortFewKeys(keys)
		return
	}
	minKey, maxKey := keys[0], keys[0]
	for _, key := range keys {
		minKey, maxKey = min(minKey, key), max(maxKey, key)
	}
	rangeBits := bits.Len64(maxKey - minKey)
	digitCount := min((rangeBits+valueDigitBits-1)/valueDigitBits, maxValueDigits)
	if len(keys) <= 1<<valueDigitBits {
		digitCount = min(digitCount, maxValueDigits-1)
	}
	shift := uint(max(rangeBits-digitCount*valueDigitBits, 0)) % 64
	var offsets [maxValueDigits][1 << valueDigitBits]uint32
	for _, key := range keys {
		digits := (key - minKey) >> shift
		offsets[0][byte(digits)]++
		offsets[1][byte(digits>>valueDigitBits)]++
		offsets[2][byte(digits>>(2*valueDigitBits))]++
	}
	sorter.scratch = resizeBuffer(sorter.scratch, len(keys))
	source, target := keys, sorter.scratch
	for digit := range digitCount {
		digitOffsets, digitShift := &offsets[digit], (shift+uint(digit*valueDigitBits))%64
		convertCountsToOffsets(digitOffsets[:])
		for _, key := range source {
			offset := &digitOffsets[byte((key-minKey)>>digitShift)]
			target[*offset] = key
			*offset++
		}
		source, target = target, source
	}
	if digitCount%2 == 1 {
		copy(keys, source)
	}
	for index := 1; shift > 0 && index < len(keys); index++ {
		if keys[index-1] <= keys[index] {
			continue
		}
		digits, start, end := (keys[index]-minKey)>>shift, index-1, index+1
		for start > 0 && (keys[start-1]-minKey)>>shift == digits {
			start--
		}
		for end < len(keys) && (keys[end]-minKey)>>shift == digits {
			end++
		}
		sorter.sortKeys(keys[start:end]) // Their range has at most shift bits, which bounds the recursion.
		index = end
	}
}

// sortFewKeys is an insertion sort that rewrites the whole sorted prefix, and so has no unpredictable branch.
func sortFewKeys(keys []uint64) {
	for index := 1; index < len(keys); index++ {
		inserted, previous := keys[index], uint64(0)
		for target, key := range keys[:index+1] {
			keys[target], previous = max(previous, min(key, inserted)), key
		}
	}
}

// appendSortedKeys sorts keys and encodes them as a multiset.
func (sorter *valueSorter) appendSortedKeys(dst []byte, keys []uint64, buffer *[]sortEntry) []byte {
	sorter.sortKeys(keys)
	*buffer = resizeBuffer(*buffer, len(keys))
	for index, key := range keys {
		(*buffer)[index] = sortEntry{key: key, payload: 1}
	}
	return new(multisetWriter).appendEntries(dst, *buffer)
}
