package spanbatch

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
)

// hashSeed is random, so that no client can choose colliding values. No output depends on it.
var hashSeed = maphash.MakeSeed()

const minSlotCount = 256

// stringSet numbers pairs of a group and a byte string, in order of insertion. Unlike a Go map, it allocates nothing
// per string and holds no pointers. The zero value is empty.
type stringSet struct {
	// slots is an open-addressing table. Its length is a power of two, and exceeds 2*indexedCount.
	slots        []stringSlot
	indexedCount int
	entries      []stringEntry
	arena        []byte
	// prefetchSink keeps the compiler from removing the load of prefetchSlot.
	prefetchSink uint32
}

type stringSlot struct {
	hash        uint32
	entryNumber uint32 // Entry index + 1, or 0 in an empty slot.
}

type stringEntry struct{ start, end, group uint32 }

func (set *stringSet) getBytes(index uint32) []byte {
	entry := &set.entries[index]
	return set.arena[entry.start:entry.end:entry.end]
}

func hashString(group uint32, text []byte) uint32 {
	return uint32(maphash.Bytes(hashSeed, text)) + group*0x9e3779b1
}

// prefetchSlot loads the first slot of hash into the CPU cache. Nothing depends on the load, so the cache misses of
// successive calls overlap.
func (set *stringSet) prefetchSlot(hash uint32) {
	if len(set.slots) > 0 {
		set.prefetchSink += set.slots[hash&uint32(len(set.slots)-1)].hash
	}
}

// insert returns the index of (group, text), and reports whether it was absent.
func (set *stringSet) insert(group uint32, text []byte) (index uint32, isInserted bool) {
	return set.insertHashed(group, text, hashString(group, text))
}

func (set *stringSet) insertHashed(group uint32, text []byte, hash uint32) (index uint32, isInserted bool) {
	if 2*set.indexedCount >= len(set.slots) {
		set.growSlots()
	}
	mask := uint32(len(set.slots) - 1)
	for position := hash; ; position++ {
		slot := &set.slots[position&mask]
		if slot.entryNumber == 0 {
			set.indexedCount++
			index = set.appendUnindexed(group, text)
			*slot = stringSlot{hash: hash, entryNumber: index + 1}
			return index, true
		}
		// For equal texts, equal hashes imply equal groups, because the multiplier is odd.
		if slot.hash == hash && bytes.Equal(set.getBytes(slot.entryNumber-1), text) {
			return slot.entryNumber - 1, false
		}
	}
}

// appendUnindexed adds an entry that insert does not find.
func (set *stringSet) appendUnindexed(group uint32, text []byte) uint32 {
	start := uint32(len(set.arena))
	set.arena = append(set.arena, text...)
	set.entries = append(set.entries, stringEntry{start: start, end: uint32(len(set.arena)), group: group})
	return uint32(len(set.entries) - 1)
}

func (set *stringSet) growSlots() {
	slots := make([]stringSlot, max(2*len(set.slots), minSlotCount))
	mask := uint32(len(slots) - 1)
	for _, slot := range set.slots {
		if slot.entryNumber == 0 {
			continue
		}
		position := slot.hash
		for slots[position&mask].entryNumber != 0 {
			position++
		}
		slots[position&mask] = slot
	}
	set.slots = slots
}

// reset empties the set, and sizes it for a quarter more than its previous contents.
func (set *stringSet) reset() {
	slotCount := max(2<<bits.Len(uint(set.indexedCount*5/4)), minSlotCount)
	set.slots = slices.Grow(set.slots[:0], slotCount)[:slotCount]
	clear(set.slots)
	set.indexedCount, set.entries, set.arena = 0, set.entries[:0], set.arena[:0]
}

func (set *stringSet) measureSize() int {
	return 16*set.indexedCount + 12*len(set.entries) + len(set.arena)
}
