package transport

import (
	"math/bits"
	"sync"
)

// requestBuffers holds a *[]byte pool for each power of 4 up to maxFrameBytes. With one pool, thousands of small calls
// that wait in their handlers would each hold the buffer of an earlier large one.
var requestBuffers [17]sync.Pool

// requestBuffer is the pooled memory of one request.
type requestBuffer struct {
	pool *sync.Pool
	data *[]byte
}

// allocateBytes returns size bytes, whose capacity is below 4 times that. It may be called once.
func (buffer *requestBuffer) allocateBytes(size int) []byte {
	buffer.pool = &requestBuffers[(bits.Len(uint(size))+1)/2]
	if buffer.data, _ = buffer.pool.Get().(*[]byte); buffer.data == nil || len(*buffer.data) < size {
		buffer.data = new(make([]byte, size))
	}
	return (*buffer.data)[:size]
}

func (buffer *requestBuffer) releaseBytes() {
	if buffer.pool != nil {
		buffer.pool.Put(buffer.data)
	}
}
