package aggregate

import (
	"slices"
	"unsafe"
)

const (
	// A buffer up to alwaysRetainedBytes is reused after every flush, and one up to
	// maxRetainedBytes is reused if the flush filled at least a quarter of it.
	alwaysRetainedBytes = 256 << 10
	maxRetainedBytes    = 64 << 20
)

func measureBytes[T any](buffer []T) int {
	var element T
	return len(buffer) * int(unsafe.Sizeof(element))
}

// recycleBuffer returns buffer with length 0, or nil if its memory should be released.
func recycleBuffer[T any](buffer []T) []T {
	capacityBytes := measureBytes(buffer[:cap(buffer)])
	if capacityBytes > maxRetainedBytes || capacityBytes > alwaysRetainedBytes && len(buffer) < cap(buffer)/4 {
		return nil
	}
	return buffer[:0]
}

// resizeBuffer returns a buffer of the given length with unspecified contents.
func resizeBuffer[T any](buffer []T, length int) []T {
	return slices.Grow(buffer[:0], length)[:length]
}

// pushElement appends element and returns its index. It doubles a full buffer, because append grows
// a large one by a quarter and so copies each element about four times.
func pushElement[T any](buffer *[]T, element T) uint32 {
	index := len(*buffer)
	if index == cap(*buffer) {
		*buffer = append(make([]T, 0, 2*index+16), *buffer...)
	}
	*buffer = append(*buffer, element)
	return uint32(index)
}

// pushBytes appends data with the growth policy of pushElement.
func pushBytes(buffer *[]byte, data []byte) {
	if length := len(*buffer) + len(data); length > cap(*buffer) {
		*buffer = append(make([]byte, 0, max(length, 2*cap(*buffer))), *buffer...)
	}
	*buffer = append(*buffer, data...)
}
