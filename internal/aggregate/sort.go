package aggregate

import "math/bits"

// sortEntry is the element of every sort. The payload is a multiplicity or an index.
type sortEntry struct{ key, payload uint64 }

const (
	maxInsertionSortLength = 24
	maxRadixBits           = 9
)

// radixSorter sorts entries by key. The zero value is usable.
type radixSorter struct{ scratch []sortEntry }

// sortEntries is a most-significant-digit radix sort. Each level takes its digit from the range of
// the keys that are present, so constant high bits cost nothing.
func (sorter *radixSorter) sortEntries(entries []sortEntry) {
	if len(entries) > maxInsertionSortLength {
		if len(sorter.scratch) < len(entries) {
			sorter.scratch = resizeBuffer(sorter.scratch, len(entries))
		}
		partitionByRadix(entries, sorter.scratch)
	}
	for index := 1; index < len(entries); index++ {
		entry, target := entries[index], index
		for ; target > 0 && entries[target-1].key > entry.key; target-- {
			entries[target] = entries[target-1]
		}
		entries[target] = entry
	}
}

// partitionByRadix moves each entry to within maxInsertionSortLength of its sorted index.
func partitionByRadix(entries, scratch []sortEntry) {
	minKey, maxKey := entries[0].key, entries[0].key
	for _, entry := range entries {
		minKey, maxKey = min(minKey, entry.key), max(maxKey, entry.key)
	}
	if minKey == maxKey {
		return
	}
	const digitMask = 1<<maxRadixBits - 1 // Masking removes the bounds checks.
	shift := uint(max(0, bits.Len64(maxKey-minKey)-min(maxRadixBits, bits.Len(uint(len(entries)))+1))) % 64
	var offsets [1 << maxRadixBits]uint32
	usedOffsets := offsets[:(maxKey-minKey)>>shift+1]
	for _, entry := range entries {
		offsets[(entry.key-minKey)>>shift&digitMask]++
	}
	convertCountsToOffsets(usedOffsets)
	for _, entry := range entries {
		offset := &offsets[(entry.key-minKey)>>shift&digitMask]
		scratch[*offset] = entry
		*offset++
	}
	copy(entries, scratch)
	start := uint32(0)
	for _, end := range usedOffsets {
		if end-start > maxInsertionSortLength {
			partitionByRadix(entries[start:end], scratch)
		}
		start = end
	}
}

// convertCountsToOffsets replaces counts with their exclusive prefix sums.
func convertCountsToOffsets(counts []uint32) {
	total := uint32(0)
	for index, count := range counts {
		counts[index] = total
		total += count
	}
}

// childIndex lists the children of each parent contiguously. It is built by a counting sort.
type childIndex struct {
	children []sortEntry
	ends     []uint32 // ends[parent] is the offset after the parent's last child.
}

func (index *childIndex) build(parentCount, childCount int, getChild func(int) (parent uint32, child sortEntry)) {
	if childCount == 0 {
		return
	}
	ends, children := resizeBuffer(index.ends, parentCount), resizeBuffer(index.children, childCount)
	clear(ends)
	for position := range childCount {
		parent, _ := getChild(position)
		ends[parent]++
	}
	convertCountsToOffsets(ends)
	for position := range childCount {
		parent, child := getChild(position)
		children[ends[parent]] = child
		ends[parent]++
	}
	index.ends, index.children = ends, children
}

// getChildren requires an index that was built with at least one child.
func (index *childIndex) getChildren(parent uint32) []sortEntry {
	if parent == 0 {
		return index.children[:index.ends[0]]
	}
	return index.children[index.ends[parent-1]:index.ends[parent]]
}

func (index *childIndex) reset() {
	index.children, index.ends = recycleBuffer(index.children), recycleBuffer(index.ends)
}
