package match

import "math"

// keyTable maps each valueKey to a small number, for the duration of one loop. A loop stores base + number, where base
// exceeds all that earlier loops stored, so the table needs no clearing.
type keyTable struct {
	entries  []uint32
	lastUsed uint32
}

// beginLoop returns a table for keyCount keys and numberCount numbers, in which every entry is below base.
func (t *keyTable) beginLoop(keyCount, numberCount int) (entries []uint32, base uint32) {
	if len(t.entries) < keyCount || t.lastUsed >= math.MaxUint32-uint32(numberCount) {
		t.entries, t.lastUsed = make([]uint32, keyCount+keyCount/4), 0
	}
	base = t.lastUsed + 1
	t.lastUsed += uint32(numberCount)
	return t.entries, base
}

// keyList holds one key for each of a list of positions.
type keyList struct {
	keys []valueKey
	// keyCount exceeds every key.
	keyCount int
}

// bucket is the range, in a list sorted by bucket, of the positions with one key.
type bucket struct {
	start, end uint32
	key        valueKey
}

// findBuckets returns one bucket for each distinct key, in order of first occurrence, and replaces each key by the
// index of its bucket. The result is valid until the next call.
func (b *BatchEvaluator) findBuckets(list keyList) []bucket {
	entries, base := b.keyTable.beginLoop(list.keyCount, len(list.keys))
	buckets, bucketCount := resizeBuffer(&b.buckets, len(list.keys)), uint32(0)
	for index, key := range list.keys {
		entry := entries[key]
		if entry < base {
			entry = base + bucketCount
			entries[key], buckets[bucketCount] = entry, bucket{key: key}
			bucketCount++
		}
		list.keys[index] = valueKey(entry - base)
		buckets[entry-base].end++
	}
	buckets = buckets[:bucketCount]
	for index := 1; index < len(buckets); index++ {
		buckets[index].start = buckets[index-1].end
		buckets[index].end += buckets[index].start
	}
	return buckets
}

// findRuns returns one bucket for each run of equal keys. The result is valid until the next call of findBuckets.
func (b *BatchEvaluator) findRuns(keys []valueKey) []bucket {
	b.buckets = b.buckets[:0]
	for start, end := 0, 0; start < len(keys); start = end {
		for end < len(keys) && keys[end] == keys[start] {
			end++
		}
		b.buckets = append(b.buckets, bucket{start: uint32(start), end: uint32(end), key: keys[start]})
	}
	return b.buckets
}

// sortByBucket is a stable counting sort by the results of findBuckets. The result is valid until the next call, and
// may be positions itself.
func (b *BatchEvaluator) sortByBucket(bucketIndexes []valueKey, positions []Position, buckets []bucket) []Position {
	if len(buckets) == 1 || len(buckets) == len(positions) {
		return positions
	}
	sorted, offsets := resizeBuffer(&b.sorted, len(positions)), resizeBuffer(&b.offsets, len(buckets))
	for index := range buckets {
		offsets[index] = buckets[index].start
	}
	for index, position := range positions {
		offset := &offsets[bucketIndexes[index]]
		sorted[*offset] = position
		*offset++
	}
	return sorted
}
