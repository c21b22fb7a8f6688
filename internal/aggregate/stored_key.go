package aggregate

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// maxInlineKeyBytes makes a keyEntry 64 bytes, which is one CPU cache line.
const maxInlineKeyBytes = 40

// storedKey is a fixed-size form of (parent, key), so hashing and comparing it needs no branch on
// the key length. A key over maxInlineKeyBytes is stored in an arena.
type storedKey struct {
	// data holds the zero-padded key or, for a long key, its 64-bit hash and its arena offset.
	data   [maxInlineKeyBytes]byte
	length uint32
	parent uint32
}

func (stored *storedKey) isInline() bool { return stored.length <= maxInlineKeyBytes }

// setKey fills a zero storedKey. A long key gets the arena offset 0.
func (stored *storedKey) setKey(parent uint32, key []byte) {
	stored.parent, stored.length = parent, uint32(len(key))
	if stored.isInline() {
		copy(stored.data[:], key)
	} else {
		binary.LittleEndian.PutUint64(stored.data[:], xxh3.Hash(key))
	}
}

// copyLongKey appends key to arena and records its offset, unless key is inline.
func (stored *storedKey) copyLongKey(arena *[]byte, key []byte) {
	if !stored.isInline() {
		binary.LittleEndian.PutUint64(stored.data[8:], uint64(len(*arena)))
		pushBytes(arena, key)
	}
}

func (stored *storedKey) readWord(index int) uint64 {
	return binary.LittleEndian.Uint64(stored.data[8*index:])
}

// getBytes returns the key, which aliases stored or arena.
func (stored *storedKey) getBytes(arena []byte) []byte {
	if stored.isInline() {
		return stored.data[:stored.length]
	}
	return arena[stored.readWord(1):][:stored.length]
}

func mixWords(left, right uint64) uint64 {
	high, low := bits.Mul64(left^0xa0761d6478bd642f, right^0xe7037ed1a0b428db)
	return high ^ low
}

// computeTag hashes the parent and the key. It ignores the arena offset. No output depends on it.
func (stored *storedKey) computeTag() uint32 {
	tail := mixWords(stored.readWord(4), uint64(stored.parent)<<32|uint64(stored.length))
	middle := mixWords(stored.readWord(2), stored.readWord(3)^tail)
	second := stored.readWord(1)
	if !stored.isInline() {
		second = 0
	}
	return uint32(mixWords(mixWords(stored.readWord(0), second), middle))
}
