package aggregate

import "slices"

// bucketCount is a nonempty bucket of a histogram.
type bucketCount struct {
	code  int32
	count uint32
}

// bucketCounter counts the arguments of one group by bucket. The zero value is usable.
type bucketCounter struct {
	// counts is indexed by code + nativeInfinityCode, and is zero between calls.
	counts  []uint32
	codes   []int32
	buckets []bucketCount
}

// countBuckets returns the buckets in no order. They are valid until the next call.
func (counter *bucketCounter) countBuckets(segment *segment, input *groupInput) []bucketCount {
	codes := resizeBuffer(counter.codes, len(input.integers)+len(input.numbers))
	segment.computeIntegerCodes(codes, input.integers)
	for index, number := range input.numbers {
		codes[index] = segment.computeBucketCode(number)
	}
	if length := nativeInfinityCode + 1 + max(nativeInfinityCode, len(segment.bounds)); len(counter.counts) < length {
		counter.counts = make([]uint32, length)
	}
	buckets, bucketTotal, counts := resizeBuffer(counter.buckets, len(codes)), 0, counter.counts
	for _, code := range codes {
		count := &counts[code+nativeInfinityCode]
		buckets[bucketTotal].code = code
		bucketTotal += int(1 - min(*count, 1))
		*count++
	}
	buckets = buckets[:bucketTotal]
	for index := range buckets {
		count := &counts[buckets[index].code+nativeInfinityCode]
		buckets[index].count, *count = *count, 0
	}
	counter.codes, counter.buckets = codes, buckets
	return buckets
}

// histogramRow is the state of a row of kindHistogram. Its buckets are a range of bucketStore.buckets, in ascending order.
type histogramRow struct{ sumIndex, start, length, capacity uint32 }

// bucketStore holds the histograms of a table in arrays without pointers.
type bucketStore struct {
	rows    []histogramRow
	buckets []bucketCount
}

func (store *bucketStore) getBuckets(row *histogramRow) []bucketCount {
	return store.buckets[row.start:][:row.length]
}

// searchBucket returns the index of the first of buckets whose code is at least code. It has no unpredictable branch.
func searchBucket(buckets []bucketCount, code int32) (index int, isFound bool) {
	for length := len(buckets); length > 0; length /= 2 {
		index += (length + 1) / 2 & int((buckets[index+length/2].code-code)>>31)
	}
	return index, index < len(buckets) && buckets[index].code == code
}

// addBuckets returns the number of buckets that were empty.
func (store *bucketStore) addBuckets(row *histogramRow, added []bucketCount) (insertedCount int) {
	buckets := store.getBuckets(row)
	for addedIndex, bucket := range added {
		index, isFound := searchBucket(buckets, bucket.code)
		if isFound {
			buckets[index].count += bucket.count
			continue
		}
		if row.length == row.capacity {
			store.moveRow(row, max(row.length+row.length/2+1, uint32(len(added)-addedIndex)))
		}
		row.length++
		buckets = store.getBuckets(row)
		copy(buckets[index+1:], buckets[index:])
		buckets[index] = bucket
		insertedCount++
	}
	return insertedCount
}

// moveRow copies the buckets of row to the end of the store, with a larger capacity.
func (store *bucketStore) moveRow(row *histogramRow, capacity uint32) {
	start := len(store.buckets)
	if start+int(capacity) > cap(store.buckets) {
		store.buckets = slices.Grow(store.buckets, start+int(capacity))
	}
	store.buckets = store.buckets[:start+int(capacity)]
	copy(store.buckets[start:], store.getBuckets(row))
	row.start, row.capacity = uint32(start), capacity
}

// appendBuckets encodes the multiset of a row's codes.
func (store *bucketStore) appendBuckets(dst []byte, row *histogramRow, buffer *[]sortEntry) []byte {
	entries := resizeBuffer(*buffer, int(row.length))
	for index, bucket := range store.getBuckets(row) {
		entries[index] = sortEntry{key: encodeIntegerKey(int64(bucket.code)), payload: uint64(bucket.count)}
	}
	*buffer = entries
	return new(multisetWriter).appendEntries(dst, entries)
}

func (store *bucketStore) measureSize() int {
	return measureBytes(store.rows) + measureBytes(store.buckets)
}

func (store *bucketStore) reset() {
	store.rows, store.buckets = recycleBuffer(store.rows), recycleBuffer(store.buckets)
}
