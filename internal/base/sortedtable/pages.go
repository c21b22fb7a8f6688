package sortedtable

import "slices"

// maxGapBytes is the largest gap between two pages that VisitPages reads through, to save a read.
const maxGapBytes = 64 << 10

// GetPageKey returns the read-only last key of a page, or nil after the last page. It reads nothing from the source.
func (reader *Reader) GetPageKey(pageIndex int) []byte {
	if pageIndex >= len(reader.pages) {
		return nil
	}
	return reader.pages[pageIndex].lastKey
}

// GetUncompressedPageBytes returns the size of a page's rows. It reads nothing from the source.
func (reader *Reader) GetUncompressedPageBytes(pageIndex int) int64 {
	return int64(reader.pages[pageIndex].uncompressedBytes)
}

// VisitPages calls visit for each row of the pages with the given ascending indexes. Nearby pages share a read.
// The arguments of visit are valid until it returns.
func (reader *Reader) VisitPages(pageIndexes []int, visit func(key, value []byte) error) error {
	isNearPrevious := func(position int) bool {
		previous, next := &reader.pages[pageIndexes[position-1]], &reader.pages[pageIndexes[position]]
		return next.offset-previous.getEndOffset() <= maxGapBytes
	}
	for len(pageIndexes) > 0 {
		count := 1
		for count < len(pageIndexes) && isNearPrevious(count) {
			count++
		}
		rows := tableIterator{reader: reader, nextPageIndex: pageIndexes[0], endPageIndex: pageIndexes[count-1] + 1}
		for rows.Next() {
			if _, isSelected := slices.BinarySearch(pageIndexes, rows.nextPageIndex-1); !isSelected {
				continue
			}
			if err := visit(rows.Key(), rows.Value()); err != nil {
				return err
			}
		}
		if err := rows.Err(); err != nil {
			return err
		}
		pageIndexes = pageIndexes[count:]
	}
	return nil
}
