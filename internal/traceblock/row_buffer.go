package traceblock

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// maxBufferBytes is how many decoded spans are sorted and written at once.
const maxBufferBytes = 24 << 20

// rowBuffer holds spans in any order until they are written.
type rowBuffer struct {
	batch       *spanbatch.Batch
	annotations []annotation // By row.
	// fragments lists the rows that will be written. Sorting them costs less than sorting the rows.
	fragments []traceFragment
	sortKeys  []spanSortKey
	order     []uint32
}

// traceFragment is the rows [start, end), which belong to one trace.
type traceFragment struct {
	traceID    otlp.TraceID
	start, end uint32
}

// spanSortKey groups the spans of a trace by resource and scope, so that a response repeats those rarely.
// The order is total, so equal input produces equal blocks.
type spanSortKey struct {
	headers, startUnixNanos uint64
	rowIndex                uint32
}

func compareSpanSortKeys(left, right spanSortKey) int {
	switch {
	case left.headers != right.headers:
		return cmp.Compare(left.headers, right.headers)
	case left.startUnixNanos != right.startUnixNanos:
		return cmp.Compare(left.startUnixNanos, right.startUnixNanos)
	}
	return cmp.Compare(left.rowIndex, right.rowIndex)
}

func (buffer *rowBuffer) reset() {
	buffer.batch.Reset()
	buffer.annotations, buffer.fragments = buffer.annotations[:0], buffer.fragments[:0]
}

// reserve makes room for factor times the current contents, as far as spanbatch.Batch.Reserve does.
func (buffer *rowBuffer) reserve(factor float64, maxBytes int) {
	buffer.batch.Reserve(factor, maxBytes)
	buffer.annotations = slices.Grow(buffer.annotations, cap(buffer.batch.Rows)-len(buffer.annotations))
}

// selectRow marks a row for writing.
func (buffer *rowBuffer) selectRow(rowIndex int) {
	traceID, start := buffer.batch.Rows[rowIndex].TraceID, uint32(rowIndex)
	if count := len(buffer.fragments); count > 0 {
		if last := &buffer.fragments[count-1]; last.end == start && last.traceID == traceID {
			last.end++
			return
		}
	}
	buffer.fragments = append(buffer.fragments, traceFragment{traceID: traceID, start: start, end: start + 1})
}

// takeSortedRows deselects the rows up to lastID, and returns their indexes in the order of a block.
func (buffer *rowBuffer) takeSortedRows(lastID otlp.TraceID) []uint32 {
	fragments, order := buffer.fragments, buffer.order[:0]
	slices.SortFunc(fragments, func(left, right traceFragment) int {
		return compareTraceIDs(&left.traceID, &right.traceID)
	})
	for len(fragments) > 0 && compareTraceIDs(&fragments[0].traceID, &lastID) <= 0 {
		keys := buffer.sortKeys[:0]
		for id := fragments[0].traceID; len(fragments) > 0 && fragments[0].traceID == id; fragments = fragments[1:] {
			for index := fragments[0].start; index < fragments[0].end; index++ {
				headers := buffer.annotations[index].headers
				keys = append(keys, spanSortKey{
					headers:        uint64(headers[resourceDictionary])<<32 | uint64(headers[scopeDictionary]),
					startUnixNanos: buffer.batch.Rows[index].StartUnixNanos, rowIndex: index,
				})
			}
		}
		slices.SortFunc(keys, compareSpanSortKeys)
		for _, key := range keys {
			order = append(order, key.rowIndex)
		}
		buffer.sortKeys = keys
	}
	buffer.fragments, buffer.order = append(buffer.fragments[:0], fragments...), order
	return order
}

// moveSelectedRows appends the selected rows to target, and resets buffer.
func (buffer *rowBuffer) moveSelectedRows(target *rowBuffer) {
	var copier spanbatch.Copier
	copier.Reset(buffer.batch, target.batch)
	for _, fragment := range buffer.fragments {
		for index := fragment.start; index < fragment.end; index++ {
			copier.CopyRow(&buffer.batch.Rows[index])
			target.selectLastRow(buffer.annotations[index])
		}
	}
	buffer.reset()
}

func (buffer *rowBuffer) selectLastRow(added annotation) {
	buffer.selectRow(len(buffer.annotations))
	buffer.annotations = append(buffer.annotations, added)
}
