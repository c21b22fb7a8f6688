package traceblock

import (
	"iter"
	"math"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/teams"
)

// A batch of VisitTrace ends with the span that takes it to batchBytes, not counting its first envelope.
const batchBytes = 512 << 10

// MayContainTrace returns false only if block lacks the trace. It reads no page.
func MayContainTrace(block *sortedtable.Reader, id otlp.TraceID) bool {
	return block.MayContain(appendTraceKey(make([]byte, 0, 1+traceIDBytes), id))
}

// FindTrace returns the spans of one trace, or none if the block lacks it. The caller owns the result.
func FindTrace(block *sortedtable.Reader, id otlp.TraceID) ([]StoredSpan, error) {
	return (&Budget{MaxSpanCount: math.MaxInt64, MaxBytes: math.MaxInt64}).FindTrace(TraceFinder{Block: block}, id)
}

// FindTraceInItem is FindTrace for one result of Builder.Finish, of any version. It decodes the whole item.
func FindTraceInItem(item []byte, id otlp.TraceID) ([]StoredSpan, error) {
	sorter := newRunSorter(func(spanTraceID otlp.TraceID, _ Reason, _ int64) bool { return spanTraceID == id })
	for len(item) > 0 {
		var err error
		if item, err = sorter.addChunk(item); err != nil {
			return nil, err
		}
	}
	block, err := mergeRuns(sorter.finishRuns())
	if err != nil {
		return nil, err
	}
	table, err := sortedtable.OpenBytes(block)
	if err != nil {
		return nil, err
	}
	return FindTrace(table, id)
}

// VisitTrace passes the spans of one trace to visit, in batches of bounded size that visit may retain. It reads only
// the row groups of that trace, and the dictionary pages that its spans reference.
func VisitTrace(block *sortedtable.Reader, id otlp.TraceID, visit func([]StoredSpan) error) error {
	finder := TraceFinder{Block: block}
	defer finder.Release()
	return finder.VisitTrace(id, visit)
}

// TraceFinder looks up traces in one block. It caches the last row group and the dictionary pages, so lookups in trace
// ID order decode each of them once. It is not safe for concurrent use, and is unusable after an error of Block.
type TraceFinder struct {
	Block *sortedtable.Reader
	// Cache may be nil. BlockName identifies Block in it.
	Cache     *PageCache
	BlockName string
	// Reader, unless nil, gets the spans that it does not own masked.
	Reader *teams.Reader

	reader *blockReader
	// openPageNumber is the page index of the open row group plus 1, or 0.
	openPageNumber int
}

// Release frees the caches.
func (finder *TraceFinder) Release() {
	if finder.reader != nil {
		finder.reader.release()
	}
	finder.reader, finder.openPageNumber = nil, 0
}

// VisitTrace is like the function of that name.
func (finder *TraceFinder) VisitTrace(id otlp.TraceID, visit func([]StoredSpan) error) error {
	if finder.Reader != nil {
		return finder.visitInVisibleOrder(id, maxSortedBytes, visit)
	}
	return finder.visitInStoredOrder(id, visit)
}

func (finder *TraceFinder) visitInStoredOrder(id otlp.TraceID, visit func([]StoredSpan) error) (err error) {
	if !MayContainTrace(finder.Block, id) {
		return nil
	}
	batch := spanBatcher{spanList: spanList{masker: newSpanMasker(finder.Reader)}, visit: visit}
	if isLegacyBlock(finder.Block) {
		key := appendTraceKey(nil, id)
		reader, rows := legacyReader{block: finder.Block}, finder.Block.Scan(key, append(key, 0))
		err = reader.visitSpans(rows, func(span *otlp.Span, reason Reason, windowStart int64) error {
			if err := batch.addLegacySpan(span, reason, windowStart); err != nil {
				return err
			}
			return batch.flushIfFull()
		})
	} else {
		for pageIndex := range iterateTraceGroups(finder.Block, id) {
			if err = finder.restoreSpans(pageIndex, id, &batch); err != nil {
				break
			}
		}
	}
	if err != nil || len(batch.spans) == 0 {
		return err
	}
	return visit(batch.spans)
}

// iterateTraceGroups yields the page indexes of the row groups whose range includes id. It reads no page.
func iterateTraceGroups(block *sortedtable.Reader, id otlp.TraceID) iter.Seq[int] {
	return func(yield func(int) bool) {
		for pageIndex := block.FindPage(append([]byte{groupKeyPrefix}, id[:]...)); ; pageIndex++ {
			first, _, isGroup := parseGroupKey(block.GetPageKey(pageIndex))
			if !isGroup || compareTraceIDs(&first, &id) > 0 || !yield(pageIndex) {
				return
			}
		}
	}
}

// restoreSpans adds the spans that one row group has of a trace to batch.
func (finder *TraceFinder) restoreSpans(pageIndex int, id otlp.TraceID, batch *spanBatcher) error {
	if finder.reader == nil {
		finder.reader = acquireBlockReader(finder.Block)
		finder.reader.dictionaries.cache, finder.reader.dictionaries.blockName = finder.Cache, finder.BlockName
	}
	reader := finder.reader
	if finder.openPageNumber != pageIndex+1 {
		err := finder.Block.VisitPages([]int{pageIndex}, func(key, value []byte) error {
			reader.value = append(truncateBuffer(reader.value), value...)
			return reader.openGroup(key, reader.value, fullProjection)
		})
		if err != nil {
			return err
		}
		finder.openPageNumber = pageIndex + 1
	}
	trace, isFound := reader.findTrace(id)
	if !isFound {
		return nil
	}
	if err := reader.decodeTokens(int(trace.end)); err != nil {
		return err
	}
	rows := reader.rows[trace.start:trace.end]
	reader.readReferencedPages(rows)
	for position := range rows {
		if err := reader.restoreSpan(&batch.spanList, &rows[position]); err != nil {
			return err
		}
		if err := batch.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// readReferencedPages reads the dictionary pages of rows together, so that nearby ones share a read.
func (reader *blockReader) readReferencedPages(rows []decodedRow) {
	for position := range rows {
		for kind, index := range rows[position].headers {
			reader.dictionaries.requestValue(kind, index)
		}
		_, entryIndexes := reader.getEntries(&rows[position])
		for _, index := range entryIndexes {
			if entry := &reader.entries[index]; !entry.isLiteral() {
				reader.dictionaries.requestValue(valueDictionary, entry.getDictionaryIndex())
			}
		}
	}
	reader.dictionaries.readRequestedPages()
}

// spanBatcher passes its spans to visit in batches.
type spanBatcher struct {
	spanList
	visit func([]StoredSpan) error
}

func (batch *spanBatcher) flushIfFull() error {
	spans := batch.spans
	if batch.byteCount-MeasureEnvelope(spans[0].Envelope) < batchBytes {
		return nil
	}
	batch.spanList = spanList{masker: batch.masker}
	return batch.visit(spans)
}
