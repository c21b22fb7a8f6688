package traceblock

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// A TraceReader with a high latency that misses a row group within readAheadCount of its last one reads that many.
const readAheadCount = 32

// SelectTraceBlocks returns those of blocks that may contain a trace. It overwrites blocks, and reads no page.
func SelectTraceBlocks(blocks []*sortedtable.Reader, id otlp.TraceID) []*sortedtable.Reader {
	var key [1 + traceIDBytes]byte
	return sortedtable.SelectByFilter(blocks, appendTraceKey(key[:0], id))
}

// TraceReader reads the projected spans of single traces of one block. Reads in trace ID order decode each row group
// once. It is not safe for concurrent use, and is unusable after an error.
type TraceReader struct {
	// ReadBytes is the size of the row groups that have been read.
	ReadBytes int64

	block, preloaded *sortedtable.Reader
	preloadedEnd     int
	runParallel      sortedtable.ParallelRunner
	projection       *Projection
	reader           blockReader
	cursor           Cursor
	// groups has the most recently used first. A trace that continues in the next row group can thus be read repeatedly.
	groups [2]openGroup
}

type openGroup struct {
	*groupReader
	pageNumber int // The page index plus 1, or 0.
	key        []byte
	// isDecoded is false while only the trace IDs are, because a Bloom filter has false positives.
	isDecoded bool
}

// NewTraceReader returns a reader, which the caller must release. runParallel is that of SelectGroups.
func NewTraceReader(block *sortedtable.Reader, projection *Projection, runParallel sortedtable.ParallelRunner) *TraceReader {
	traces := &TraceReader{block: block, preloaded: block, runParallel: runParallel, projection: projection}
	traces.reader.dictionaries.block, traces.cursor.span.Envelope = block, new(otlp.Envelope)
	traces.cursor.masker = newSpanMasker(projection.reader)
	if runParallel == nil {
		traces.reader.dictionaries.singlePageReadCount = maxSinglePageReadCount
	}
	return traces
}

// Release frees the buffers.
func (traces *TraceReader) Release() {
	for _, group := range traces.groups {
		if group.groupReader != nil {
			groupReaderPool.Put(group.groupReader)
		}
	}
	traces.groups = [2]openGroup{}
}

// VisitTrace calls visit for each span of a trace, and stops at its first error. All calls have one Cursor, so its
// predicates keep their results.
func (traces *TraceReader) VisitTrace(id otlp.TraceID, visit func(*Cursor) error) error {
	if isLegacyBlock(traces.block) {
		return traces.visitLegacyTrace(id, visit)
	}
	// This saves a search of the page index.
	if group := &traces.groups[0]; group.pageNumber != 0 && compareTraceIDs(&group.traces[0].traceID, &id) < 0 &&
		compareTraceIDs(&id, &group.traces[len(group.traces)-1].traceID) < 0 {
		return traces.visitRows(id, visit)
	}
	for pageIndex := range iterateTraceGroups(traces.block, id) {
		if err := traces.openTraceIDs(pageIndex); err != nil {
			return err
		}
		if err := traces.visitRows(id, visit); err != nil {
			return err
		}
	}
	return nil
}

func (traces *TraceReader) visitLegacyTrace(id otlp.TraceID, visit func(*Cursor) error) error {
	key, cursor := appendTraceKey(nil, id), &traces.cursor
	reader := legacyReader{block: traces.block}
	return reader.visitSpans(traces.block.Scan(key, append(key, 0)), func(span *otlp.Span, reason Reason, _ int64) error {
		cursor.Reason, cursor.EndUnixNanos, cursor.span, cursor.isLoaded = reason, span.EndUnixNanos, *span, true
		traces.ReadBytes += int64(len(span.Encoded))
		return visit(cursor)
	})
}

// openTraceIDs makes a row group the first of traces.groups.
func (traces *TraceReader) openTraceIDs(pageIndex int) (err error) {
	previousNumber, group := traces.groups[0].pageNumber, &traces.groups[0]
	if previousNumber != pageIndex+1 {
		traces.groups[0], traces.groups[1] = traces.groups[1], traces.groups[0]
		traces.cursor.groupNumber++
	}
	if group.pageNumber == pageIndex+1 {
		return nil
	}
	if distance := pageIndex - previousNumber; traces.runParallel != nil && previousNumber != 0 && distance >= 0 &&
		distance < readAheadCount && (pageIndex >= traces.preloadedEnd || pageIndex < traces.preloadedEnd-readAheadCount) {
		if err := traces.preloadGroups(pageIndex); err != nil {
			return err
		}
	}
	if group.groupReader == nil {
		group.groupReader = groupReaderPool.Get().(*groupReader)
	}
	err = traces.preloaded.VisitPages([]int{pageIndex}, func(key, value []byte) error {
		group.key, group.value = append(group.key[:0], key...), append(truncateBuffer(group.value), value...)
		traces.ReadBytes += int64(len(value))
		if err := group.openFrames(group.value, traces.projection); err != nil {
			return wrapCorruption(err)
		}
		return wrapCorruption(group.decodeTraces())
	})
	group.pageNumber, group.isDecoded = pageIndex+1, false
	return err
}

func (traces *TraceReader) preloadGroups(firstIndex int) (err error) {
	var pageIndexes []int
	for index := firstIndex; index < min(firstIndex+readAheadCount, traces.block.FindPage([]byte{dictionaryKeyPrefix})); index++ {
		pageIndexes = append(pageIndexes, index)
	}
	traces.preloadedEnd = firstIndex + readAheadCount
	traces.preloaded, err = traces.block.Preload(pageIndexes, traces.runParallel)
	return err
}

// visitRows visits the spans of a trace in the first of traces.groups.
func (traces *TraceReader) visitRows(id otlp.TraceID, visit func(*Cursor) error) (err error) {
	group, reader, cursor := &traces.groups[0], &traces.reader, &traces.cursor
	trace, isFound := group.findTrace(id)
	if !isFound {
		return nil
	}
	if reader.groupReader, cursor.reader = group.groupReader, reader; !group.isDecoded {
		if err := group.finishOpening(group.key, cmp.Or(group.decodeColumns(), group.decodeTimesAndResources())); err != nil {
			return err
		}
		group.isDecoded = true
		reader.resetFields()
	}
	err = group.decodeTokens(int(trace.end))
	for position := trace.start; position < trace.end && err == nil; position++ {
		cursor.moveToRow(&group.rows[position])
		err = visit(cursor)
	}
	return cmp.Or(reader.findValueError(&reader.dictionaries), cursor.err, err)
}

func (decoder *groupDecoder) findTrace(id otlp.TraceID) (trace traceFragment, isFound bool) {
	index, isFound := slices.BinarySearchFunc(decoder.traces, id, func(trace traceFragment, id otlp.TraceID) int {
		return compareTraceIDs(&trace.traceID, &id)
	})
	if isFound {
		trace = decoder.traces[index]
	}
	return trace, isFound
}
