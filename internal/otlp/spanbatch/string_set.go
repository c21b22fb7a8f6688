package spanbatch

import (
	"bytes"
	"hash/maphash"
	"math/bits"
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
	// prefetchSink keeps the compiler from removing the loads that only fill the CPU cache.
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

// prefetchEntries loads the first slot of each of hashes into the CPU cache, with its entry and the start of its text.
// No branch depends on the loads of one loop, so their cache misses overlap.
func (set *stringSet) prefetchEntries(hashes []uint32) {
	if set.indexedCount == 0 || len(set.arena) == 0 {
		return
	}
	var offsets [prefetchCount]uint32
	mask, lastOffset := uint32(len(set.slots)-1), uint32(len(set.arena)-1)
	for index, hash := range hashes {
		offsets[index] = max(set.slots[hash&mask].entryNumber, 1) - 1
	}
	for index := range hashes {
		offsets[index] = min(set.entries[offsets[index]].start, lastOffset)
	}
	for index := range hashes {
		set.prefetchSink += uint32(set.arena[offsets[index]])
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

func (set *stringSet) reset() {
	set.slots = resetSlots(set.slots, set.indexedCount)
	set.indexedCount, set.entries, set.arena = 0, set.entries[:0], set.arena[:0]
}

// resetSlots empties a hash table, and sizes it for a quarter more than its previous contents. It shrinks the table
// by half at most, because small and large batches may alternate, and growing costs more than clearing.
func resetSlots[Slot any](slots []Slot, usedCount int) []Slot {
	if usedCount == 0 {
		return slots
	}
	return resetTable(slots, max(2<<bits.Len(uint(usedCount*5/4)), len(slots)/2, minSlotCount))
}

func (set *stringSet) measureSize() int {
	return 16*set.indexedCount + 12*len(set.entries) + len(set.arena)
}
