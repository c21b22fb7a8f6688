package object

import (
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/state"
)

const maxPooledReadBytes = 512 << 10

var scanBufferPool = sync.Pool{New: func() any { return new(chunkBuffers) }}

// ReadInto is Read for a caller that has a buffer. It allocates none for a local copy, and nothing writes to buffer
// after it has returned.
func (client *Client) ReadInto(buffer []byte, object *state.Object, offset int64) (readBytes int, err error) {
	if object.IsUploaded() || len(buffer) == 0 || len(buffer) > maxPooledReadBytes {
		data, err := client.Read(object, offset, int64(len(buffer)))
		return copy(buffer, data), err
	}
	// A local read that has lost to a hedge or timed out may still be running. Its buffers then become garbage.
	var usedBuffers atomic.Pointer[chunkBuffers]
	data, err := client.readFromHolders(Range{Object: object, Offset: offset, Size: int64(len(buffer)), usedBuffers: &usedBuffers})
	readBytes = copy(buffer, data)
	if buffers := usedBuffers.Load(); buffers != nil {
		scanBufferPool.Put(buffers)
	}
	return readBytes, err
}

func (holder *Holder) readPooledCopy(selected Range) ([]byte, error) {
	buffers := scanBufferPool.Get().(*chunkBuffers)
	defer selected.usedBuffers.Store(buffers)
	return holder.readCopyWithBuffers(buffers, selected.Object, selected.Offset, selected.Size)
}
