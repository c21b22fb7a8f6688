package fingerprint

import (
	"cmp"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// maxInterpolationCount is the number of reads after which a search bisects, so skewed values cost a logarithmic
// number of reads. Uniform values rarely need a third.
const maxInterpolationCount = 4

// Range is the values [Start, End). An End of 0 is unbounded, so the zero Range holds every value.
type Range struct {
	Start uint64 `json:"start,omitempty"`
	End   uint64 `json:"end,omitempty"`
}

func (values Range) getEnd() uint64 { return cmp.Or(values.End, MaxValue+1) }

// ContainsValue reports whether value is in the range.
func (values Range) ContainsValue(value uint64) bool {
	return values.Start <= value && value < values.getEnd()
}

// Set describes an encoded set.
type Set struct {
	// Range holds every value of the set.
	Range Range
	Size  int64
	// ReadBytes returns the bytes [offset, offset+size) of the set.
	ReadBytes func(offset, size int64) ([]byte, error)
}

// OpenBytes returns the set in encoded.
func OpenBytes(encoded []byte) Set {
	readBytes := func(offset, size int64) ([]byte, error) { return encoded[offset : offset+size], nil }
	return Set{Size: int64(len(encoded)), ReadBytes: readBytes}
}

// readPages returns the pages from offset on, up to maxBytes.
func (set Set) readPages(offset, maxBytes int64) ([]byte, error) {
	size := min(maxBytes, set.Size-offset)
	encoded, err := set.ReadBytes(offset, size)
	if err == nil && int64(len(encoded)) != size {
		return nil, fmt.Errorf("read %d bytes at offset %d, expected %d", len(encoded), offset, size)
	}
	return encoded, err
}

// boundary is a position between two pages. The values below value are before offset, and the others after it.
type boundary struct {
	offset int64
	value  uint64
}

// selectPageOffset returns the offset of the page at the given fraction of the way from lower to upper.
func selectPageOffset(lower, upper boundary, fraction float64) int64 {
	offset := lower.offset + int64(fraction*float64(upper.offset-lower.offset))
	return min(offset, upper.offset-1) / PageBytes * PageBytes
}

// Searcher looks up values in one set. It retains its last page, so ascending values share reads.
// It is not safe for concurrent use.
type Searcher struct {
	Set Set

	page       page // Its valueCount is 0 before the first read.
	pageOffset int64
}

// ContainsValue reports whether the set holds value. It reads nothing for a value outside the set's Range.
func (searcher *Searcher) ContainsValue(value uint64) (bool, error) {
	if !searcher.Set.Range.ContainsValue(value) {
		return false, nil
	}
	lower := boundary{value: searcher.Set.Range.Start}
	upper := boundary{offset: searcher.Set.Size, value: searcher.Set.Range.getEnd()}
	for readCount := 0; ; readCount++ {
		switch current := &searcher.page; {
		case current.valueCount == 0:
		case value < current.first:
			upper = boundary{offset: searcher.pageOffset, value: current.first}
		case value > current.last:
			lower = boundary{offset: searcher.pageOffset + PageBytes, value: current.last + 1}
		default:
			return current.containsValue(value), nil
		}
		if lower.offset >= upper.offset {
			return false, nil
		}
		fraction := 0.5
		if readCount < maxInterpolationCount {
			fraction = float64(value-lower.value) / float64(upper.value-lower.value)
		}
		if err := searcher.loadPage(selectPageOffset(lower, upper, fraction)); err != nil {
			return false, err
		}
	}
}

func (searcher *Searcher) loadPage(offset int64) error {
	encoded, err := searcher.Set.readPages(offset, PageBytes)
	if err != nil {
		return err
	}
	searcher.page, err = parsePage(encoded)
	searcher.pageOffset = offset
	return codec.WrapCorruption(offset, err)
}
