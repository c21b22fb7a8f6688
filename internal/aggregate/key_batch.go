package aggregate

// keyBatch is a list of keys that keySet.countKeys looks up together.
type keyBatch struct {
	lookups []keyLookup
	arena   []byte // The keys that are not inline.
	// insertedIndexes lists the lookups for which countKeys inserted an entry.
	insertedIndexes []uint32
}

type keyLookup struct {
	storedKey
	count           uint32
	tag, entryIndex uint32 // Set by countKeys.
}

// addKey copies key.
func (batch *keyBatch) addKey(parent uint32, key []byte, count uint32) {
	batch.lookups = append(batch.lookups, keyLookup{count: count})
	added := &batch.lookups[len(batch.lookups)-1]
	added.setKey(parent, key)
	added.copyLongKey(&batch.arena, key)
}

func (batch *keyBatch) reset() {
	batch.lookups, batch.arena, batch.insertedIndexes = batch.lookups[:0], recycleBuffer(batch.arena), batch.insertedIndexes[:0]
}

// countKeys adds the count of each key of batch, inserting the absent ones, and sets each entryIndex.
func (set *keySet) countKeys(batch *keyBatch) {
	for index := range batch.lookups {
		batch.lookups[index].tag = batch.lookups[index].computeTag()
	}
	hasCandidates := len(set.entries) > 0
	if hasCandidates {
		set.findCandidates(batch.lookups)
	}
	for index := range batch.lookups {
		lookup := &batch.lookups[index]
		if !hasCandidates || !lookup.isInline() || set.entries[lookup.entryIndex].storedKey != lookup.storedKey {
			var isInserted bool
			if lookup.entryIndex, isInserted = set.insertEntry(&lookup.storedKey, lookup.tag, lookup.getBytes(batch.arena)); isInserted {
				batch.insertedIndexes = append(batch.insertedIndexes, uint32(index))
			}
		}
		set.entries[lookup.entryIndex].count += lookup.count
	}
}

// findCandidates sets each entryIndex to the first entry with an equal tag, or to 0, and loads that
// entry and its key into the CPU cache. The set must not be empty. Slot, entry and long key are
// dependent loads, so each has its own loop, in which the cache misses of all lookups overlap.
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
		sink += byte(entries[lookups[index].entryIndex].length)
	}
	if len(arena) > 0 {
		for index := range lookups {
			if entry := &entries[lookups[index].entryIndex]; !entry.isInline() {
				key := entry.getBytes(arena)
				sink += key[0] + key[len(key)-1]
			}
		}
	}
	set.prefetchSink = sink
}
