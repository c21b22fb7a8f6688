package traceblock

import "sync"

const chunkBytes = 256 << 10

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// arena holds copies of byte slices in pooled chunks, so growth never moves or zeroes them.
type arena struct {
	chunks [][]byte
}

// arenaRange locates one copy. It has no pointer for the garbage collector to scan.
type arenaRange struct {
	chunkIndex, offset, length uint32
}

func (arena *arena) storeBytes(data []byte) arenaRange {
	index := len(arena.chunks) - 1
	if index < 0 || len(arena.chunks[index])+len(data) > cap(arena.chunks[index]) {
		if len(data) > chunkBytes {
			arena.chunks = append(arena.chunks, make([]byte, 0, len(data)))
		} else {
			arena.chunks = append(arena.chunks, chunkPool.Get().(*[chunkBytes]byte)[:0])
		}
		index++
	}
	offset := len(arena.chunks[index])
	arena.chunks[index] = append(arena.chunks[index], data...)
	return arenaRange{chunkIndex: uint32(index), offset: uint32(offset), length: uint32(len(data))}
}

func (arena *arena) getBytes(location arenaRange) []byte {
	return arena.chunks[location.chunkIndex][location.offset:][:location.length]
}

// releaseChunks invalidates every arenaRange.
func (arena *arena) releaseChunks() {
	for _, chunk := range arena.chunks {
		if cap(chunk) == chunkBytes {
			chunkPool.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
		}
	}
	clear(arena.chunks)
	arena.chunks = arena.chunks[:0]
}
