package receiver

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"

	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	minBufferBytes = 4 << 10
	// maxInitialBufferBytes limits what a client can reserve by declaring a
	// length without sending the data.
	maxInitialBufferBytes = 256 << 10
)

var errTooLarge = fmt.Errorf("request exceeds the limit of %d bytes, before or after decompression; send smaller batches", otlp.MaxRequestBytes)

// bufferPools[n] holds *[]byte of capacity 2^n.
var bufferPools [bits.UintSize]sync.Pool

// memoryBudget counts the buffer bytes of unanswered requests.
type memoryBudget struct {
	maxBytes  int64
	mutex     sync.Mutex
	usedBytes int64 // The sum of all reservation.reservedBytes.
}

// reservation is the part of a memoryBudget that one request holds.
type reservation struct {
	budget        *memoryBudget
	reservedBytes int64
}

// reserveBytes adds byteCount to the reservation, or returns a retryable error.
// It does not wait, because requests with partial reservations would deadlock.
// The only request in flight always succeeds, so no valid size is refused forever.
func (r *reservation) reserveBytes(byteCount int) error {
	budget := r.budget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if budget.usedBytes+int64(byteCount) > budget.maxBytes && budget.usedBytes > r.reservedBytes {
		return fmt.Errorf("%w: in_flight_bytes=%d requested_bytes=%d max_in_flight_bytes=%d", errOverloaded,
			budget.usedBytes, byteCount, budget.maxBytes)
	}
	budget.usedBytes += int64(byteCount)
	r.reservedBytes += int64(byteCount)
	return nil
}

func (r *reservation) releaseBytes(byteCount int) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.budget.usedBytes -= int64(byteCount)
	r.reservedBytes -= int64(byteCount)
}

// buffer is a pooled byte slice whose capacity is charged to a reservation.
type buffer struct {
	reservation *reservation
	data        []byte
	pooled      *[]byte // The pool entry that backs data, or nil.
}

// ensureCapacity grows data to a capacity of at least byteCount.
func (b *buffer) ensureCapacity(byteCount int) error {
	if byteCount > otlp.MaxRequestBytes {
		return errTooLarge
	}
	sizeClass := bits.Len(uint(max(byteCount, minBufferBytes) - 1))
	if 1<<sizeClass <= cap(b.data) {
		return nil
	}
	if err := b.reservation.reserveBytes(1 << sizeClass); err != nil {
		return err
	}
	pooled, ok := bufferPools[sizeClass].Get().(*[]byte)
	if !ok {
		pooled = new(make([]byte, 0, 1<<sizeClass))
	}
	data := (*pooled)[:len(b.data)]
	copy(data, b.data)
	b.releaseMemory()
	b.data, b.pooled = data, pooled
	return nil
}

// reserveInitialCapacity prepares for about estimatedBytes, of which the client may not have sent any yet.
func (b *buffer) reserveInitialCapacity(estimatedBytes int64) error {
	return b.ensureCapacity(int(min(estimatedBytes, maxInitialBufferBytes)))
}

func (b *buffer) appendData(data []byte) error {
	if err := b.ensureCapacity(len(b.data) + len(data)); err != nil {
		return err
	}
	b.data = append(b.data, data...)
	return nil
}

// convertData replaces data with the result of convert, which must not alias it.
func (b *buffer) convertData(convert func([]byte) ([]byte, error)) error {
	// The output is about as large as the input at most.
	if err := b.reservation.reserveBytes(len(b.data)); err != nil {
		return err
	}
	defer b.reservation.releaseBytes(len(b.data))
	converted, err := convert(b.data)
	if err != nil {
		return err
	}
	if err := b.ensureCapacity(len(converted)); err != nil {
		return err
	}
	b.data = append(b.data[:0], converted...)
	return nil
}

// releaseMemory invalidates data.
func (b *buffer) releaseMemory() {
	if b.pooled == nil {
		return
	}
	capacity := cap(*b.pooled)
	b.reservation.releaseBytes(capacity)
	bufferPools[bits.TrailingZeros(uint(capacity))].Put(b.pooled)
	b.data, b.pooled = nil, nil
}

// readError marks a failure of the source of a body, as opposed to a limit.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

// readAll appends source to data, up to otlp.MaxRequestBytes.
func (b *buffer) readAll(source io.Reader) error {
	for {
		var byteCount int
		var err error
		if len(b.data) < cap(b.data) {
			byteCount, err = source.Read(b.data[len(b.data):cap(b.data)])
			b.data = b.data[:len(b.data)+byteCount]
		} else {
			// Grow only if there is more input: exactly MaxRequestBytes is valid.
			var next [1]byte
			if byteCount, err = source.Read(next[:]); byteCount > 0 {
				if err := b.ensureCapacity(len(b.data) + 1); err != nil {
					return err
				}
				b.data = append(b.data, next[0])
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return readError{err}
		}
	}
}
