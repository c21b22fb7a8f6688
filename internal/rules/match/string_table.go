package match

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// stringTable is an open-addressing hash table from byte strings to lists of
// indexes. Unlike a Go map, it holds no pointer per entry and inserts without
// allocating once it has grown. The zero value is empty.
type stringTable struct {
	slots   []uint32 // 1 + an index in entries, or 0. The length is 0 or a power of two; at most a quarter are used.
	entries []tableEntry
	keys    []byte
	lists   []int32
}

type tableEntry struct {
	hash               uint32
	keyStart, keyEnd   uint32
	listStart, listEnd uint32
}

const (
	minSlotsPerEntry = 4
	tableEntryBytes  = 20 + 4*minSlotsPerEntry
)

// findList returns the list of key, which is valid until the table is modified.
func (t *stringTable) findList(key []byte) ([]int32, bool) {
	if len(t.slots) == 0 {
		return nil, false
	}
	hash, mask := uint32(xxh3.Hash(key)), uint32(len(t.slots)-1)
	for slot := hash & mask; t.slots[slot] != 0; slot = (slot + 1) & mask {
		entry := &t.entries[t.slots[slot]-1]
		if entry.hash == hash && bytes.Equal(t.keys[entry.keyStart:entry.keyEnd], key) {
			return t.lists[entry.listStart:entry.listEnd], true
		}
	}
	return nil, false
}

// insertList copies key, which must be absent, and list.
func (t *stringTable) insertList(key []byte, list []int32) {
	entry := tableEntry{hash: uint32(xxh3.Hash(key)), keyStart: uint32(len(t.keys)), listStart: uint32(len(t.lists))}
	t.keys, t.lists = append(t.keys, key...), append(t.lists, list...)
	entry.keyEnd, entry.listEnd = uint32(len(t.keys)), uint32(len(t.lists))
	firstUnlinked := len(t.entries)
	t.entries = append(t.entries, entry)
	if len(t.entries)*minSlotsPerEntry > len(t.slots) {
		t.slots = make([]uint32, max(2*minSlotsPerEntry, 2*len(t.slots)))
		firstUnlinked = 0
	}
	mask := uint32(len(t.slots) - 1)
	for index := firstUnlinked; index < len(t.entries); index++ {
		slot := t.entries[index].hash & mask
		for t.slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		t.slots[slot] = uint32(index + 1)
	}
}

// maxCacheBytes bounds the entries of a table that is filled by cacheList.
const maxCacheBytes = 1 << 20

// cacheList inserts like insertList, but first empties a table that would
// exceed maxCacheBytes. It ignores an entry that would displace many others.
func (t *stringTable) cacheList(key []byte, list []int32) {
	entryBytes := len(key) + 4*len(list) + tableEntryBytes
	if entryBytes > maxCacheBytes/256 {
		return
	}
	if len(t.keys)+4*len(t.lists)+tableEntryBytes*len(t.entries)+entryBytes > maxCacheBytes {
		clear(t.slots)
		t.entries, t.keys, t.lists = t.entries[:0], t.keys[:0], t.lists[:0]
	}
	t.insertList(key, list)
}

func buildStringTable(listsByKey map[string][]int32) stringTable {
	var table stringTable
	for key, list := range listsByKey { // Insertion order does not affect lookup results.
		table.insertList([]byte(key), list)
	}
	return table
}
