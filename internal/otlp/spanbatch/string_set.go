package spanbatch

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"unsafe"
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

// stringSlot holds a short text itself, and the position of any other, so a lookup never loads an entry.
type stringSlot struct {
	hash        uint32
	entryNumber uint32 // Entry index + 1, or 0 in an empty slot.
	// summary is that of the text's stringKey. Without inlineFlag, its low 32 bits are the text's start in the arena.
	summary uint64
}

const (
	maxInlineBytes = 7
	inlineFlag     = 1 << 63
)

// stringKey is what a lookup computes from a group and a text, which must be shorter than 2 GiB.
type stringKey struct {
	hash uint32
	// summary is inlineFlag, the length and the bytes of a text of up to maxInlineBytes, or else its length << 32.
	summary uint64
}

type stringEntry struct{ start, end, group uint32 }

func (set *stringSet) getBytes(index uint32) []byte {
	entry := &set.entries[index]
	return set.arena[entry.start:entry.end:entry.end]
}

func computeKey(group uint32, text []byte) stringKey {
	length, groupHash := len(text), group*0x9e3779b1
	var packed uint64
	switch {
	case length > maxInlineBytes:
		return stringKey{hash: uint32(maphash.Bytes(hashSeed, text)) + groupHash, summary: uint64(length) << 32}
	case length >= 4:
		packed = uint64(binary.LittleEndian.Uint32(text)) | uint64(binary.LittleEndian.Uint32(text[length-4:]))<<(8*(length-4))
	case length > 0:
		packed = uint64(text[0]) | uint64(text[length/2])<<8 | uint64(text[length-1])<<16
	}
	packed |= inlineFlag | uint64(length)<<56
	high, low := bits.Mul64(packed^blockKeys[0], blockKeys[1]|1)
	return stringKey{hash: uint32((high^low)*0x9e3779b97f4a7c15>>32) + groupHash, summary: packed}
}

// prefetchEntries loads the first slot of each of keys into the CPU cache, with the start of its text. No branch
// depends on those loads, so their cache misses overlap.
func (set *stringSet) prefetchEntries(keys []stringKey) {
	if set.indexedCount == 0 || len(set.arena) == 0 {
		return
	}
	mask, lastOffset, sum := uint32(len(set.slots)-1), uint32(len(set.arena)-1), uint32(0)
	for _, key := range keys {
		summary := set.slots[key.hash&mask].summary
		start := uint32(summary) &^ uint32(int64(summary)>>63) // 0 for an inline text.
		sum += uint32(set.arena[min(start, lastOffset)])
	}
	set.prefetchSink += sum
}

// insert returns the index of (group, text), and reports whether it was absent.
func (set *stringSet) insert(group uint32, text []byte) (index uint32, isInserted bool) {
	return set.insertWithKey(group, text, computeKey(group, text))
}

func (set *stringSet) insertWithKey(group uint32, text []byte, key stringKey) (index uint32, isInserted bool) {
	if 2*set.indexedCount >= len(set.slots) {
		set.growSlots()
	}
	mask := uint32(len(set.slots) - 1)
	for position := key.hash; ; position++ {
		slot := &set.slots[position&mask]
		if slot.entryNumber == 0 {
			if key.summary&inlineFlag == 0 {
				key.summary |= uint64(len(set.arena))
			}
			set.indexedCount++
			index = set.appendUnindexed(group, text)
			*slot = stringSlot{hash: key.hash, entryNumber: index + 1, summary: key.summary}
			return index, true
		}
		// For equal texts, equal hashes imply equal groups, because the multiplier is odd.
		if slot.hash == key.hash && set.hasText(slot, text, key) {
			return slot.entryNumber - 1, false
		}
	}
}

func (set *stringSet) hasText(slot *stringSlot, text []byte, key stringKey) bool {
	if key.summary&inlineFlag != 0 {
		return slot.summary == key.summary
	}
	return slot.summary>>32 == key.summary>>32 && bytes.Equal(set.arena[uint32(slot.summary):][:len(text)], text)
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
	return 2*int(unsafe.Sizeof(stringSlot{}))*set.indexedCount + 12*len(set.entries) + len(set.arena)
}
