package transport

import "testing"

func TestSmallRequestHoldsNoLargeBuffer(t *testing.T) {
	for _, size := range []int{4 << 20, 40, 1 << 20, 4<<20 - 1, 1 << 20, 0, 3, 1} {
		var buffer requestBuffer
		if data := buffer.allocateBytes(size); len(data) != size || cap(data) > 4*size {
			t.Errorf("the buffer has len=%d cap=%d, expected len=%d cap<=%d", len(data), cap(data), size, 4*size)
		}
		buffer.releaseBytes()
	}
}
