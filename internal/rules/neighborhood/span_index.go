package neighborhood

import (
	"math/bits"
	"math/rand/v2"
)

// spanIndex maps the span IDs of one trace to positive numbers. Unlike a built-in map, it is reset in proportion to the
// size of the next trace.
type spanIndex struct {
	entries      []spanIndexEntry // Open addressing with linear probing.
	shift, count int
}

type spanIndexEntry struct {
	spanID uint64
	number uint32 // 0 in an empty entry.
}

// Clients choose the span IDs, so the hash function is random. It affects no output.
var spanHashSeed, spanHashFactor = rand.Uint64(), rand.Uint64() | 1

// reset empties the index, and makes room for expectedCount IDs.
func (index *spanIndex) reset(expectedCount int) {
	bitCount := bits.Len(uint(expectedCount)) + 1
	index.entries, index.shift, index.count = append(index.entries[:0], make([]spanIndexEntry, 1<<bitCount)...), 64-bitCount, 0
}

// findEntry returns the entry of spanID, or the empty one that would become it.
func (index *spanIndex) findEntry(spanID uint64) *spanIndexEntry {
	high, low := bits.Mul64(spanID^spanHashSeed, spanHashFactor)
	for position := (high ^ low) * 0x9e3779b97f4a7c15 >> index.shift; ; position = (position + 1) & uint64(len(index.entries)-1) {
		if entry := &index.entries[position]; entry.number == 0 || entry.spanID == spanID {
			return entry
		}
	}
}

// find returns 0 for an absent ID.
func (index *spanIndex) find(spanID uint64) uint32 { return index.findEntry(spanID).number }

// getOrAdd returns the number of spanID. If that is 0, the caller must set it.
func (index *spanIndex) getOrAdd(spanID uint64) *uint32 {
	if 2*index.count >= len(index.entries) {
		index.grow()
	}
	entry := index.findEntry(spanID)
	if entry.number == 0 {
		entry.spanID, index.count = spanID, index.count+1
	}
	return &entry.number
}

func (index *spanIndex) grow() {
	previous := index.entries
	index.entries, index.shift = make([]spanIndexEntry, 2*len(previous)), index.shift-1
	for _, entry := range previous {
		if entry.number != 0 {
			*index.findEntry(entry.spanID) = entry
		}
	}
}
