package sortedtable

import (
	"io"
	"slices"
	"sort"
)

// One read of Preload includes gaps of up to maxPreloadGapBytes, and ends with the page that takes it to preloadBytes.
const maxPreloadGapBytes, preloadBytes = 2 * maxGapBytes, 1 << 20

// ParallelRunner calls run for each index below count, and returns an error of one of those calls.
type ParallelRunner func(count int, run func(index int) error) error

type extent struct {
	offset, end int64
	data        []byte
}

// preloadedSource serves a read from extents, which are ascending, if they cover it.
type preloadedSource struct {
	extents  []extent
	fallback io.ReaderAt
}

func (source *preloadedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	copiedBytes := 0
	first := sort.Search(len(source.extents), func(index int) bool { return source.extents[index].end > offset })
	for _, loaded := range source.extents[first:] {
		if start := offset + int64(copiedBytes) - loaded.offset; start >= 0 && copiedBytes < len(buffer) {
			copiedBytes += copy(buffer[copiedBytes:], loaded.data[start:])
		}
	}
	if copiedBytes < len(buffer) {
		return source.fallback.ReadAt(buffer, offset)
	}
	return copiedBytes, nil
}

// Preload reads the pages with the given ascending indexes concurrently, and returns a Reader whose VisitPages
// finds them in memory. It returns reader itself if runParallel is nil.
func (reader *Reader) Preload(pageIndexes []int, runParallel ParallelRunner) (*Reader, error) {
	if reader.source == nil || runParallel == nil {
		return reader, nil
	}
	var extents []extent
	for _, index := range pageIndexes {
		page, last := &reader.pages[index], len(extents)-1
		if last >= 0 && page.offset-extents[last].end <= maxPreloadGapBytes {
			if extents[last].end = page.offset; page.offset-extents[last].offset < preloadBytes {
				extents[last].end = page.getEndOffset()
				continue
			}
		}
		extents = append(extents, extent{offset: page.offset, end: page.getEndOffset()})
	}
	err := runParallel(len(extents), func(index int) error {
		loaded := &extents[index]
		loaded.data = make([]byte, loaded.end-loaded.offset)
		return readFullAt(reader.source, loaded.data, loaded.offset)
	})
	return reader.WithSource(&preloadedSource{extents: extents, fallback: reader.source}), err
}

// GetPageBytes returns the stored size of a page.
func (reader *Reader) GetPageBytes(pageIndex int) int { return reader.pages[pageIndex].storedBytes }

// InsertTable returns table with the rows of inserted before its last page. Their keys must belong there. The result
// has the filter of table.
func InsertTable(table, inserted []byte) ([]byte, error) {
	outer, err := OpenBytes(table)
	if err != nil {
		return nil, err
	}
	inner, err := OpenBytes(inserted)
	if err != nil || len(inner.pages) == 0 || len(outer.pages) == 0 {
		return table, err
	}
	last := len(outer.pages) - 1
	lastPage, innerEnd := &outer.pages[last], inner.pages[len(inner.pages)-1].getEndOffset()
	var index []byte
	for _, entry := range slices.Concat(outer.pages[:last], inner.pages, outer.pages[last:]) {
		index = appendIndexEntry(index, entry)
	}
	return slices.Concat(
		table[:lastPage.offset], inserted[:innerEnd], table[lastPage.offset:lastPage.getEndOffset()],
		index, outer.filter, appendFooter(nil, len(index), len(outer.filter)),
	), nil
}
