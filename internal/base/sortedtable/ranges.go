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
