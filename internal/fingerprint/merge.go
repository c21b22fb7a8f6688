package fingerprint

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
)

const readAheadBytes = 32 * PageBytes

// scanner decodes the pages of a set in order.
type scanner struct {
	set         Set
	offset      int64    // Of the next page.
	unreadPages []byte   // From offset on.
	buffer      []uint64 // All values of the current page.
	values      []uint64 // The suffix of buffer that has not been consumed.
}

// fillValues decodes the next page if the current one is consumed. values stays empty at the end of the set.
func (scan *scanner) fillValues() (err error) {
	if len(scan.values) > 0 || scan.offset >= scan.set.Size {
		return nil
	}
	if len(scan.unreadPages) == 0 {
		scan.unreadPages, err = scan.set.readPages(scan.offset, readAheadBytes)
		if err != nil {
			return err
		}
	}
	pageBytes := min(len(scan.unreadPages), PageBytes)
	if err := scan.decodePage(scan.unreadPages[:pageBytes]); err != nil {
		return codec.WrapCorruption(scan.offset, err)
	}
	scan.unreadPages = scan.unreadPages[pageBytes:]
	scan.offset += int64(pageBytes)
	return nil
}

func (scan *scanner) decodePage(encoded []byte) error {
	next, err := parsePage(encoded)
	if err != nil {
		return err
	}
	if count := len(scan.buffer); count > 0 && next.first <= scan.buffer[count-1] {
		return fmt.Errorf("the page starts at %d, but the previous one ends at %d", next.first, scan.buffer[count-1])
	}
	scan.buffer, err = next.decodeValues(scan.buffer)
	scan.values = scan.buffer
	return err
}

// appendUnion appends the union of two ascending lists.
func appendUnion(output, left, right []uint64) []uint64 {
	for len(left) > 0 && len(right) > 0 {
		lowest := min(left[0], right[0])
		output = append(output, lowest)
		if left[0] == lowest {
			left = left[1:]
		}
		if right[0] == lowest {
			right = right[1:]
		}
	}
	return append(append(output, left...), right...)
}

// ScanUnion passes the distinct values of sets to visit, in ascending batches that are valid until it returns.
func ScanUnion(sets []Set, visit func(values []uint64) error) error {
	scanners := make([]*scanner, len(sets))
	for index, set := range sets {
		scanners[index] = &scanner{set: set}
	}
	// A batch is copied once per later input, so the largest input is last.
	slices.SortStableFunc(scanners, func(left, right *scanner) int { return cmp.Compare(left.set.Size, right.set.Size) })
	var union, spare []uint64
	for {
		// No unread page has a value up to the lowest last value of the current pages.
		limit := uint64(MaxValue)
		for _, scan := range scanners {
			if err := scan.fillValues(); err != nil {
				return err
			}
			if len(scan.values) > 0 {
				limit = min(limit, scan.values[len(scan.values)-1])
			}
		}
		union = union[:0]
		for _, scan := range scanners {
			if count, _ := slices.BinarySearch(scan.values, limit+1); count > 0 {
				union, spare = appendUnion(spare[:0], union, scan.values[:count]), union
				scan.values = scan.values[count:]
			}
		}
		if len(union) == 0 {
			return nil
		}
		if err := visit(union); err != nil {
			return err
		}
	}
}

// Merge divides the union of sets into shards of about shardBytes, whose ranges are disjoint and cover every value.
// addShard owns its argument. Merge holds one shard, and readAheadBytes of each input, in memory.
func Merge(sets []Set, shardBytes int, addShard func(encoded []byte, values Range) error) error {
	var shard []byte
	var shardStart uint64
	var pending []uint64
	writePages := func(minValueCount int) error {
		for len(pending) >= minValueCount {
			if len(shard) >= shardBytes {
				if err := addShard(shard, Range{Start: shardStart, End: pending[0]}); err != nil {
					return err
				}
				shard, shardStart = make([]byte, 0, shardBytes+2*PageBytes), pending[0]
			}
			var count int
			shard, count = appendLargestPage(shard, pending)
			pending = slices.Delete(pending, 0, count)
		}
		return nil
	}
	err := ScanUnion(sets, func(values []uint64) error {
		pending = append(pending, values...)
		return writePages(maxPageValueCount)
	})
	if err == nil {
		err = writePages(1)
	}
	if err != nil || len(shard) == 0 {
		return err
	}
	return addShard(shard, Range{Start: shardStart})
}
