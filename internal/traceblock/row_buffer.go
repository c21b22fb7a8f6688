package traceblock

import (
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
	sortKeys  []uint64 // The rank of a resource, and in the low 32 bits the index of a row.
	order     []uint32
}

// traceFragment is the rows [start, end), which belong to one trace.
type traceFragment struct {
	traceID    otlp.TraceID
	start, end uint32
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
// resourceRanks is that of blockWriter.
//
// The spans of a trace are grouped by service, and otherwise keep their order, so a response repeats a resource at most
// as often as the requests did. No field that is hidden from other teams may affect the order, because it reaches their
// results, for example through the rounding of a sum.
func (buffer *rowBuffer) takeSortedRows(lastID otlp.TraceID, resourceRanks []uint32) []uint32 {
	fragments, order := buffer.fragments, buffer.order[:0]
	slices.SortFunc(fragments, func(left, right traceFragment) int {
		return compareTraceIDs(&left.traceID, &right.traceID)
	})
	for len(fragments) > 0 && compareTraceIDs(&fragments[0].traceID, &lastID) <= 0 {
		keys := buffer.sortKeys[:0]
		for id := fragments[0].traceID; len(fragments) > 0 && fragments[0].traceID == id; fragments = fragments[1:] {
			for index := fragments[0].start; index < fragments[0].end; index++ {
				rank := resourceRanks[buffer.annotations[index].headers[resourceDictionary]]
				keys = append(keys, uint64(rank)<<32|uint64(index))
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			order = append(order, uint32(key))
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
