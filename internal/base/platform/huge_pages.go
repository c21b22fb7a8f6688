package platform

import (
	"os"
	"unsafe"
)

// minHugeSliceBytes is twice the size of a huge page, so that a slice of this size contains an aligned one.
const minHugeSliceBytes = 4 << 20

// MakeHugeSlice is make for an array with random accesses. If the array is large, it requests transparent huge pages,
// which avoid most page faults and TLB misses.
func MakeHugeSlice[Element any](length, capacity int) []Element {
	elements := make([]Element, length, capacity)
	if size := capacity * int(unsafe.Sizeof(*new(Element))); size >= minHugeSliceBytes {
		// The runtime aligns a large allocation to a page.
		data := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), size)
		adviseHugePages(data[:size-size%os.Getpagesize()])
	}
	return elements
}
