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

// hashKey also selects the partition of a row, so it must never change.
func hashKey(key []byte, seed uint64) uint32 { return uint32(xxh3.HashSeed(key, seed) >> 32) }

// keySet maps (parent, key) to a dense entry index by linear probing. Its arrays hold no pointers,
// so the garbage collector does not scan them. Call reset before the first use.
type keySet struct {
	slots   []keySlot // Invariant: the length is a power of two, and at least 2*len(entries).
	entries []keyEntry
	arena   []byte
	// prefetchSink keeps the compiler from removing the loads of prefetchKeys.
	prefetchSink byte
}

type keySlot struct {
	tag         uint32
	entryNumber uint32 // Entry index + 1, or 0 in an empty slot.
}

type keyEntry struct {
	keyOffset int
	keyLength uint32
	parent    uint32
	hash      uint32
	// The caller owns the remaining fields.
	stateIndex uint32
	count      uint64
}

// computeTag mixes parent into hash, so equal keys of different parents do not form a probe cluster.
func computeTag(parent, hash uint32) uint32 {
	high, low := bits.Mul64(uint64(parent)<<32|uint64(hash), 0x9e3779b97f4a7c15)
	return uint32(high ^ low>>32)
}

func (set *keySet) getKey(entry *keyEntry) []byte {
	return set.arena[entry.keyOffset : entry.keyOffset+int(entry.keyLength)]
}

// prefetchKeys loads the entries that the payloads of items index, and their keys, into the CPU
// cache. Its loads are independent, so their cache misses overlap.
func (set *keySet) prefetchKeys(items []sortEntry) {
	if len(set.arena) == 0 {
		return
	}
	sink := byte(0)
	for _, item := range items {
		entry := &set.entries[item.payload]
		sink += set.arena[min(entry.keyOffset, len(set.arena)-1)]
	}
	set.prefetchSink = sink
}

// findEntry returns the index of (parent, key), or noIndex.
func (set *keySet) findEntry(parent, hash uint32, key []byte) uint32 {
	tag, mask := computeTag(parent, hash), uint32(len(set.slots)-1)
	for position := tag; ; position++ {
		slot := set.slots[position&mask]
		if slot.entryNumber == 0 {
			return noIndex
		}
		if slot.tag == tag {
			if entry := &set.entries[slot.entryNumber-1]; entry.parent == parent && bytes.Equal(set.getKey(entry), key) {
				return slot.entryNumber - 1
			}
		}
	}
}

// insertEntry copies a key that is not in the set, and returns its index.
func (set *keySet) insertEntry(parent, hash uint32, key []byte) uint32 {
	if 2*len(set.entries) >= len(set.slots) {
		set.rebuildSlots(2 * len(set.slots))
	}
	index := pushElement(&set.entries, keyEntry{keyOffset: len(set.arena), keyLength: uint32(len(key)), parent: parent, hash: hash})
	pushBytes(&set.arena, key)
	set.insertSlot(computeTag(parent, hash), index)
	return index
}

func (set *keySet) insertSlot(tag, entryIndex uint32) {
	position, mask := tag, uint32(len(set.slots)-1)
	for set.slots[position&mask].entryNumber != 0 {
		position++
	}
	set.slots[position&mask] = keySlot{tag: tag, entryNumber: entryIndex + 1}
}

func (set *keySet) rebuildSlots(slotCount int) {
	set.slots = resizeBuffer(set.slots, slotCount)
	clear(set.slots)
	for index := range set.entries {
		entry := &set.entries[index]
		set.insertSlot(computeTag(entry.parent, entry.hash), uint32(index))
	}
}

// reset empties the set and sizes it for expectedCount entries, within the limit on retained memory.
func (set *keySet) reset(expectedCount int) {
	const maxInitialSlotCount = maxRetainedBytes / 32
	slotCount := min(4<<bits.Len(uint(expectedCount)), maxInitialSlotCount)
	set.slots = recycleBuffer(set.slots[:min(slotCount, cap(set.slots))])
	set.entries, set.arena = recycleBuffer(set.entries), recycleBuffer(set.arena)
	set.rebuildSlots(slotCount)
}

// measureSize returns the bytes in use, counting the minimum of two slots per entry.
func (set *keySet) measureSize() int {
	return measureBytes(set.slots[:2*len(set.entries)]) + measureBytes(set.entries) + len(set.arena)
}

// sortByKey orders items, whose payloads are entry indexes, by key. All keys must be equal before
// offset. It sorts by seven bytes at a time, and by comparison once the shared prefix is long.
func (set *keySet) sortByKey(sorter *radixSorter, items []sortEntry, offset int) {
	const digitBytes, maxRadixOffset = 7, 128
	if len(items) < 2 {
		return
	}
	getSuffix := func(item sortEntry) []byte { return set.getKey(&set.entries[item.payload])[offset:] }
	if len(items) <= 3 || offset > maxRadixOffset {
		slices.SortFunc(items, func(left, right sortEntry) int { return bytes.Compare(getSuffix(left), getSuffix(right)) })
		return
	}
	for index, item := range items {
		// The low byte is the suffix length, at most 8, which orders a key before its zero-padded extensions.
		suffix := getSuffix(item)
		if len(suffix) > digitBytes {
			items[index].key = binary.BigEndian.Uint64(suffix)&^0xff | (digitBytes + 1)
			continue
		}
		digit := uint64(len(suffix))
		for position, value := range suffix {
			digit |= uint64(value) << (56 - 8*position)
		}
		items[index].key = digit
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
