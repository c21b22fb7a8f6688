package fingerprint

import (
	"slices"
	"sort"
)

// Encode returns the set of values, or nil if there are none. It overwrites values, which are at most MaxValue.
func Encode(values []uint64) []byte {
	slices.Sort(values)
	var encoded []byte
	for remaining := slices.Compact(values); len(remaining) > 0; {
		var count int
		encoded, count = appendLargestPage(encoded, remaining)
		remaining = remaining[count:]
	}
	return encoded
}

// appendLargestPage pads the last page of set, appends a page with the longest prefix of the ascending values that
// fits, and returns the length of that prefix.
func appendLargestPage(set []byte, values []uint64) ([]byte, int) {
	count := sort.Search(min(len(values), maxPageValueCount), func(lastIndex int) bool {
		planned := planPage(values[:lastIndex+1])
		return planned.countBodyBytes() > PageBytes-headerBytes
	})
	paddingBytes := (PageBytes - len(set)%PageBytes) % PageBytes
	set = append(set, make([]byte, paddingBytes)...)
	return appendPage(set, values[:count]), count
}
