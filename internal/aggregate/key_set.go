package aggregate

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// noIndex is the index of an element that does not exist.
const noIndex = math.MaxUint32

// hashKey selects the partition of a row, so it must never change.
func hashKey(key []byte, seed uint64) uint32 { return uint32(xxh3.HashSeed(key, seed) >> 32) }

// keySet maps (parent, key) to a dense entry index by linear probing. Its arrays hold no pointers,
// so the garbage collector does not scan them. Call reset before the first use.
type keySet struct {
	slots      []keySlot // Invariant: the length is a power of two, and at least 2*len(entries).
	spareSlots []keySlot // The previous slots, which growSlots reuses after a reset.
	entries    []keyEntry
	arena      []byte // The keys that are not inline.
	// prefetchSink keeps the compiler from removing the loads that only fill the CPU cache.
	prefetchSink byte
}

type keySlot struct {
	tag         uint32
	entryNumber uint32 // Entry index + 1, or 0 in an empty slot.
}

type keyEntry struct {
	storedKey
	// The caller owns the remaining fields.
	stateIndex uint32
	// exemplarScore is 0 until exemplarIndex is valid.
	exemplarIndex, exemplarScore uint32
	count                        uint32
}

// getKey returns the key of entry, which is valid until the next insertion.
func (set *keySet) getKey(entry *keyEntry) []byte { return entry.getBytes(set.arena) }

// prefetchEntries loads the entries that the payloads of items index into the CPU cache.
// Its loads are independent, so their cache misses overlap.
func (set *keySet) prefetchEntries(items []sortEntry) {
	sink := byte(0)
	for _, item := range items {
		sink += set.entries[item.payload].data[0]
	}
	set.prefetchSink = sink
}

// findEntry returns the index of (parent, key), or noIndex.
func (set *keySet) findEntry(parent uint32, key []byte) uint32 {
	var stored storedKey
	stored.setKey(parent, key)
	return set.findSlot(&stored, stored.computeTag(), key).entryNumber - 1
}

// findSlot returns the slot of key, whose stored form and tag are given, or the empty slot that it would occupy.
func (set *keySet) findSlot(stored *storedKey, tag uint32, key []byte) *keySlot {
	mask := uint32(len(set.slots) - 1)
	for position := tag; ; position++ {
		slot := &set.slots[position&mask]
		if slot.entryNumber == 0 {
			return slot
		}
		if slot.tag == tag {
			if entry := &set.entries[slot.entryNumber-1]; entry.parent == stored.parent && bytes.Equal(set.getKey(entry), key) {
				return slot
			}
		}
	}
}

// insertEntry returns the index of key, whose stored form and tag are given. It copies an absent key.
func (set *keySet) insertEntry(stored *storedKey, tag uint32, key []byte) (index uint32, isInserted bool) {
	if 2*len(set.entries) >= len(set.slots) {
		set.growSlots()
	}
	slot := set.findSlot(stored, tag, key)
	if slot.entryNumber != 0 {
		return slot.entryNumber - 1, false
	}
	index = pushElement(&set.entries, keyEntry{storedKey: *stored})
	set.entries[index].copyLongKey(&set.arena, key)
	*slot = keySlot{tag: tag, entryNumber: index + 1}
	return index, true
}

// growSlots doubles the slots. It reads no entry, and its writes are almost sequential.
func (set *keySet) growSlots() {
	slots := resizeBuffer(set.spareSlots, 2*len(set.slots))
	clear(slots)
	mask := uint32(len(slots) - 1)
	for _, slot := range set.slots {
		if slot.entryNumber == 0 {
			continue
		}
		position := slot.tag
		for slots[position&mask].entryNumber != 0 {
			position++
		}
		slots[position&mask] = slot
	}
	set.slots, set.spareSlots = slots, set.slots
}

// reset empties the set and sizes it for expectedCount entries, within the limit on retained memory.
func (set *keySet) reset(expectedCount int) {
	const maxInitialSlotCount = maxRetainedBytes / 32
	slotCount := min(2<<bits.Len(uint(expectedCount)), maxInitialSlotCount)
	set.slots = recycleBuffer(set.slots[:min(slotCount, cap(set.slots))])
	set.entries, set.arena = recycleBuffer(set.entries), recycleBuffer(set.arena)
	set.slots, set.spareSlots = resizeBuffer(set.slots, slotCount), recycleBuffer(set.spareSlots[:0])
	clear(set.slots)
}

// measureSize returns the bytes in use, counting the minimum of two slots per entry.
func (set *keySet) measureSize() int {
	return measureBytes(set.slots[:2*len(set.entries)]) + measureBytes(set.entries) + len(set.arena)
}

// digitBytes of a key are sorted at a time.
const digitBytes = 7

// computeDigit returns the first digitBytes of suffix as a sort key. Its low byte is the length of
// suffix, at most 8, which orders a key before its zero-padded extensions.
func computeDigit(suffix []byte) uint64 {
	if len(suffix) > digitBytes {
		return binary.BigEndian.Uint64(suffix)&^0xff | (digitBytes + 1)
	}
	digit := uint64(len(suffix))
	for position, value := range suffix {
		digit |= uint64(value) << (56 - 8*position)
	}
	return digit
}

// sortByKey orders items, whose payloads are entry indexes, by key. All keys must be equal before
// offset. It sorts by seven bytes at a time, and by comparison once the shared prefix is long.
func (set *keySet) sortByKey(sorter *radixSorter, items []sortEntry, offset int) {
	const maxRadixOffset = 128
	if len(items) < 2 {
		return
	}
	getSuffix := func(item sortEntry) []byte { return set.getKey(&set.entries[item.payload])[offset:] }
	if len(items) <= 3 || offset > maxRadixOffset {
		slices.SortFunc(items, func(left, right sortEntry) int { return bytes.Compare(getSuffix(left), getSuffix(right)) })
		return
	}
	for index, item := range items {
		items[index].key = computeDigit(getSuffix(item))
	}
	sorter.sortEntries(items)
	for start, end := 0, 0; start < len(items); start = end {
		for end < len(items) && items[end].key == items[start].key {
			end++
		}
		if end-start > 1 && items[start].key&0xff > digitBytes {
			set.sortByKey(sorter, items[start:end], offset+digitBytes)
		}
	}
}
