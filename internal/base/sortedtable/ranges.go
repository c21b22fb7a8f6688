package sortedtable

// KeyRange is the keys [Start, End). A nil bound is unbounded.
type KeyRange struct{ Start, End []byte }

// CoalesceRanges joins those of the ascending, disjoint ranges that are on the same or adjacent
// pages, so that scanning the result reads no page twice. It overwrites ranges.
func (reader *Reader) CoalesceRanges(ranges []KeyRange) []KeyRange {
	joined := ranges[:0]
	for _, next := range ranges {
		if last := len(joined) - 1; last >= 0 && reader.FindPage(next.Start) <= reader.FindPage(joined[last].End)+1 {
			joined[last].End = next.End
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// ScanSize bounds the memory of a scan. Its page sizes are uncompressed, and no row is larger than its page.
type ScanSize struct{ BufferBytes, MaxPageBytes, TotalPageBytes int64 }

// MeasureScan returns the size of scanning each of ranges in turn, without WithLargeReads. It reads nothing from the source.
func (reader *Reader) MeasureScan(ranges ...KeyRange) (size ScanSize) {
	var maxStoredBytes, totalStoredBytes int64
	for _, keys := range ranges {
		endIndex := reader.findEndPage(keys.End)
		for _, page := range reader.pages[min(reader.FindPage(keys.Start), endIndex):endIndex] {
			maxStoredBytes, totalStoredBytes = max(maxStoredBytes, int64(page.storedBytes)), totalStoredBytes+int64(page.storedBytes)
			size.MaxPageBytes = max(size.MaxPageBytes, int64(page.uncompressedBytes))
			size.TotalPageBytes += int64(page.uncompressedBytes)
		}
	}
	size.BufferBytes = size.MaxPageBytes + max(maxStoredBytes, min(totalStoredBytes, readAheadBytes))
	return size
}
