package sortedtable

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/zeebo/xxh3"
)

const (
	// pagesPerGroup index entries are read and decoded to find one page.
	pagesPerGroup = 128
	// Filter blocks at most maxFilterGapBytes apart share a read of up to maxFilterReadBytes, which fits a core's cache.
	maxFilterGapBytes  = 12 << 10
	maxFilterReadBytes = 256 << 10
)

// RangeReader returns the bytes [offset, offset+size) of a table. They are valid until its next call.
type RangeReader func(offset, size int64) ([]byte, error)

// ReadAt implements io.ReaderAt.
func (read RangeReader) ReadAt(buffer []byte, offset int64) (int, error) {
	data, err := read(offset, int64(len(buffer)))
	return copy(buffer, data), err
}

// Outline searches a table whose index and filter stay in its source. It has about a thousandth of their size.
// It is immutable, so it is safe for concurrent use.
type Outline struct {
	firstKey                  []byte
	groups                    []pageGroup
	filterOffset, filterBytes int64
}

// pageGroup locates consecutive pages and their index entries.
type pageGroup struct {
	lastKey                 []byte
	pagesOffset, pagesBytes int64
	indexOffset, indexBytes int64
}

// ReadOutline reads the footer, the index and the first page of a table of size bytes.
func ReadOutline(read RangeReader, size int64) (*Outline, error) {
	if size == 0 {
		return &Outline{}, nil
	}
	tail, err := read(max(size-footerBytes, 0), min(size, footerBytes))
	if err != nil {
		return nil, err
	}
	sections, err := decodeFooter(tail, size)
	if err != nil {
		return nil, err
	}
	outline := &Outline{filterOffset: size - footerBytes - sections.filterBytes, filterBytes: sections.filterBytes}
	pagesBytes := outline.filterOffset - sections.indexBytes
	table, index, err := pageGroup{pagesBytes: pagesBytes, indexOffset: pagesBytes, indexBytes: sections.indexBytes}.openPages(read)
	if err != nil {
		return nil, err
	}
	for pages := range slices.Chunk(table.pages, pagesPerGroup) {
		last := &pages[len(pages)-1]
		group := pageGroup{lastKey: bytes.Clone(last.lastKey), pagesOffset: pages[0].offset, indexOffset: outline.filterOffset - int64(len(index))}
		for range pages {
			_, _, keyBytes, width := decodeLengths(index)
			index = index[width+1+int(keyBytes):]
		}
		group.pagesBytes, group.indexBytes = last.getEndOffset()-group.pagesOffset, outline.filterOffset-int64(len(index))-group.indexOffset
		outline.groups = append(outline.groups, group)
	}
	table.pages = table.pages[:min(len(table.pages), 1)]
	rows := table.Scan(nil, nil)
	if rows.Next() {
		outline.firstKey = bytes.Clone(rows.Key())
	}
	return outline, rows.Err()
}

// openPages returns the group as a table without a filter, and its encoded index.
func (group pageGroup) openPages(read RangeReader) (*Reader, []byte, error) {
	index, err := read(group.indexOffset, group.indexBytes)
	if err != nil {
		return nil, nil, err
	}
	index = bytes.Clone(index)
	pages, err := decodeIndex(index, group.pagesBytes)
	source := RangeReader(func(offset, size int64) ([]byte, error) { return read(group.pagesOffset+offset, size) })
	return &Reader{source: source, pages: pages}, index, err
}

// MemoryBytes returns the memory that the Outline retains.
func (outline *Outline) MemoryBytes() int {
	byteCount := int(unsafe.Sizeof(*outline)) + len(outline.firstKey) + cap(outline.groups)*int(unsafe.Sizeof(pageGroup{}))
	for index := range outline.groups {
		byteCount += len(outline.groups[index].lastKey)
	}
	return byteCount
}

// KeySet holds the keys of a search in any number of tables. It is immutable.
type KeySet struct {
	keys [][]byte
	// probes is in the order of the hashes, which is that of their blocks in every filter.
	probes []filterProbe
}

type filterProbe struct {
	keyHash  uint64
	keyIndex int
}

// NewKeySet aliases keys, which must be in strictly ascending order.
func NewKeySet(keys [][]byte) *KeySet {
	probes := make([]filterProbe, len(keys))
	for index, key := range keys {
		probes[index] = filterProbe{keyHash: xxh3.Hash(key), keyIndex: index}
	}
	slices.SortFunc(probes, func(left, right filterProbe) int { return cmp.Compare(left.keyHash, right.keyHash) })
	return &KeySet{keys: keys, probes: probes}
}

// FindRows calls visit, in the table's order, for each row whose key is in set. value is valid until visit returns.
// It reads the filter at most once, whatever the number of keys.
func (outline *Outline) FindRows(read RangeReader, set *KeySet, visit func(keyIndex int, value []byte)) error {
	keys, err := outline.selectByFilter(read, set)
	for groups := outline.groups; err == nil && len(keys) > 0 && len(groups) > 0; groups = groups[1:] {
		lastKey := groups[0].lastKey
		count, hasLastKey := slices.BinarySearchFunc(keys, lastKey, bytes.Compare)
		selected := keys[:count]
		if hasLastKey { // Its rows may continue in the next group, so it also stays in keys.
			selected = keys[:count+1]
		}
		if keys = keys[count:]; len(selected) == 0 {
			continue
		}
		var table *Reader
		if table, _, err = groups[0].openPages(read); err != nil {
			break
		}
		err = table.FindRows(selected, func(key, value []byte) error {
			keyIndex, _ := slices.BinarySearchFunc(set.keys, key, bytes.Compare)
			visit(keyIndex, value)
			return nil
		})
	}
	return err
}

// selectByFilter returns, in ascending order, the keys of set that the table may have.
func (outline *Outline) selectByFilter(read RangeReader, set *KeySet) (keys [][]byte, err error) {
	if len(outline.groups) == 0 {
		return nil, nil
	}
	lastKey := outline.groups[len(outline.groups)-1].lastKey
	startIndex, _ := slices.BinarySearchFunc(set.keys, outline.firstKey, bytes.Compare)
	endIndex := max(startIndex, sort.Search(len(set.keys), func(index int) bool { return bytes.Compare(set.keys[index], lastKey) > 0 }))
	if outline.filterBytes == 0 || startIndex == endIndex {
		return set.keys[startIndex:endIndex], nil
	}
	// pending holds the probes of the next read, which covers the filter's bytes [startOffset, endOffset).
	var pending []filterProbe
	var startOffset, endOffset int64
	testPending := func() error {
		blocks, err := read(outline.filterOffset+startOffset, endOffset-startOffset)
		if err != nil {
			return err
		}
		for _, probe := range pending {
			offset := findBlockOffset(probe.keyHash, outline.filterBytes) - startOffset
			if bloomFilter(blocks[offset:][:filterBlockBytes]).mayContain(probe.keyHash) {
				keys = append(keys, set.keys[probe.keyIndex])
			}
		}
		pending = pending[:0]
		return nil
	}
	for _, probe := range set.probes {
		if uint(probe.keyIndex-startIndex) >= uint(endIndex-startIndex) {
			continue
		}
		offset := findBlockOffset(probe.keyHash, outline.filterBytes)
		if len(pending) > 0 && (offset-endOffset > maxFilterGapBytes || offset-startOffset >= maxFilterReadBytes) {
			if err := testPending(); err != nil {
				return nil, err
			}
		}
		if len(pending) == 0 {
			startOffset = offset
		}
		pending, endOffset = append(pending, probe), offset+filterBlockBytes
	}
	err = testPending()
	slices.SortFunc(keys, bytes.Compare)
	return keys, err
}
