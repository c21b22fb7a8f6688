package aggregate

import "bytes"

// keyBatch is a list of keys that keySet.countKeys looks up together.
type keyBatch struct {
	lookups []keyLookup
	keys    []byte
	// insertedIndexes lists the lookups for which countKeys inserted an entry.
	insertedIndexes []uint32
}

type keyLookup struct {
	keyStart, keyEnd  int // Offsets in keyBatch.keys.
	parent, hash, tag uint32
	entryIndex        uint32 // Set by countKeys.
}

// addKey copies key.
func (batch *keyBatch) addKey(parent, hash uint32, key []byte) {
	keyStart := len(batch.keys)
	batch.keys = append(batch.keys, key...)
	batch.lookups = append(batch.lookups, keyLookup{})
	added := &batch.lookups[len(batch.lookups)-1]
	added.keyStart, added.keyEnd = keyStart, len(batch.keys)
	added.parent, added.hash, added.tag = parent, hash, computeTag(parent, hash)
}

func (batch *keyBatch) reset() {
	batch.lookups, batch.keys, batch.insertedIndexes = batch.lookups[:0], recycleBuffer(batch.keys), batch.insertedIndexes[:0]
}

// countKeys increments the count of each key of batch, inserting the absent ones, and sets each entryIndex.
func (set *keySet) countKeys(batch *keyBatch) {
	hasCandidates := len(set.entries) > 0
	if hasCandidates {
		set.findCandidates(batch.lookups)
	}
	for index := range batch.lookups {
		lookup := &batch.lookups[index]
		key := batch.keys[lookup.keyStart:lookup.keyEnd]
		if hasCandidates {
			if entry := &set.entries[lookup.entryIndex]; entry.parent == lookup.parent && bytes.Equal(set.getKey(entry), key) {
				entry.count++
				continue
			}
		}
		if lookup.entryIndex = set.findEntry(lookup.parent, lookup.hash, key); lookup.entryIndex == noIndex {
			lookup.entryIndex = set.insertEntry(lookup.parent, lookup.hash, key)
			batch.insertedIndexes = append(batch.insertedIndexes, uint32(index))
		}
		set.entries[lookup.entryIndex].count++
	}
}

// findCandidates sets each entryIndex to the first entry with an equal tag, or to 0, and loads that
// entry and its key into the CPU cache. The set must not be empty. Slot, entry and key are dependent
// loads, so each has its own loop, in which the cache misses of all lookups overlap.
func (set *keySet) findCandidates(lookups []keyLookup) {
	slots, entries, arena := set.slots, set.entries, set.arena
	mask, sink := uint32(len(slots)-1), byte(0)
	for index := range lookups {
		sink += byte(slots[lookups[index].tag&mask].tag)
	}
	for index := range lookups {
		lookup := &lookups[index]
		position := lookup.tag
		for slots[position&mask].tag != lookup.tag && slots[position&mask].entryNumber != 0 {
			position++
		}
		lookup.entryIndex = max(slots[position&mask].entryNumber, 1) - 1
	}
	for index := range lookups {
		sink += byte(entries[lookups[index].entryIndex].keyLength)
	}
	if lastOffset := len(arena) - 1; lastOffset >= 0 {
		for index := range lookups {
			entry := &entries[lookups[index].entryIndex]
			sink += arena[min(entry.keyOffset, lastOffset)] + arena[min(entry.keyOffset+int(entry.keyLength), lastOffset)]
		}
	}
	set.prefetchSink = sink
}
