package match

import "unsafe"

// maxRetainedArenaBytes is the largest chunk that an arena reuses although it was mostly unused.
const maxRetainedArenaBytes = 16 << 20

// arena allocates slices that stay valid until reset. The zero value is empty.
type arena[T any] struct {
	chunk      []T
	usedLength int // Over all chunks.
}

// allocate returns a slice with unspecified contents.
func (a *arena[T]) allocate(length int) []T {
	a.usedLength += length
	if len(a.chunk)+length > cap(a.chunk) {
		a.chunk = make([]T, 0, a.usedLength+a.usedLength/4)
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+length]
	return a.chunk[start : start+length : start+length]
}

func (a *arena[T]) clone(elements []T) []T { return append(a.allocate(len(elements))[:0], elements...) }

func (a *arena[T]) measureSize() int { return a.usedLength * int(unsafe.Sizeof(a.chunk[0])) }

func (a *arena[T]) reset() {
	if cap(a.chunk)*int(unsafe.Sizeof(a.chunk[0])) > maxRetainedArenaBytes && a.usedLength < cap(a.chunk)/4 {
		a.chunk = nil
	}
	a.chunk, a.usedLength = a.chunk[:0], 0
}
