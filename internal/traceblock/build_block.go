package traceblock

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// MaxRunBytes of decoded spans are sorted at once, which is about 250,000 typical ones. Merging a second run doubles
// the CPU time of a block (journal/whole-brief.md).
const MaxRunBytes = 72 << 20

// Build is the result of BuildBlockOfPrefix.
type Build struct {
	// Block is nil if there is no span.
	Block []byte
	// Block has the spans of the first ItemBytes of the items, whose size in memory was DecodedBytes.
	ItemBytes, DecodedBytes int
	// IsPartial is true if the items have more bytes. The remainder of an item is an item.
	IsPartial bool
}

// BuildBlock sorts the spans of items, which are of any version, into one block. It calls visit once per span, and
// returns nil if there is none.
func BuildBlock(items [][]byte, visit func(reason Reason, windowStart int64)) ([]byte, error) {
	built, err := BuildBlockOfPrefix(items, false, visit)
	return built.Block, err
}

// BuildBlockOfPrefix is BuildBlock. With mayStop, it stops between two chunks instead of beginning a second run.
func BuildBlockOfPrefix(items [][]byte, mayStop bool, visit func(reason Reason, windowStart int64)) (built Build, err error) {
	sorter := newIndexingRunSorter(func(_ otlp.TraceID, reason Reason, windowStart int64) bool {
		visit(reason, windowStart)
		return true
	})
	totalBytes := 0
	for _, item := range items {
		totalBytes += len(item)
	}
	for _, item := range items {
		for len(item) > 0 {
			if built.IsPartial = mayStop && sorter.isRunFull(); built.IsPartial {
				break
			}
			remainder, err := sorter.addChunk(item)
			if err != nil {
				return Build{}, err
			}
			built.ItemBytes, item = built.ItemBytes+len(item)-len(remainder), remainder
			sorter.writer.buffer.reserve(float64(totalBytes)/float64(built.ItemBytes), MaxRunBytes)
		}
	}
	built.Block, err = mergeRuns(sorter.finishRuns())
	built.DecodedBytes = sorter.decodedBytes
	return built, err
}

// runSorter is the first pass of an external sort. It writes a run, which is a block, for every MaxRunBytes of
// decoded spans, so its memory does not depend on how well the input compresses.
type runSorter struct {
	writer       *blockWriter
	retain       SpanFilter
	runs         [][]byte
	decodedBytes int // Of runs.
	decoder      spanbatch.Decoder
	keepBuffer   []byte
}

// newRunSorter returns a sorter whose runs have no attribute index.
func newRunSorter(retain SpanFilter) *runSorter {
	return &runSorter{writer: acquireBlockWriter(), retain: retain}
}

func newIndexingRunSorter(retain SpanFilter) *runSorter {
	sorter := newRunSorter(retain)
	sorter.writer.hasIndex = true
	return sorter
}

// addChunk adds the first chunk of item, or all of an item of version 1, and returns the remainder.
func (sorter *runSorter) addChunk(item []byte) (remainder []byte, err error) {
	if item[0] != formatVersion { // The table of a version 1 item begins with 0, or with 0x80 or more.
		table, err := sortedtable.OpenBytes(item)
		if err != nil {
			return nil, err
		}
		return nil, sorter.addLegacyBlock(table)
	}
	sorter.finishFullRun()
	chunk, buffer := codec.NewDecoder(item[1:]), sorter.writer.buffer
	rows, keeps := chunk.ReadBytes(), keepDecoder{encoded: chunk.ReadSection(&sorter.keepBuffer)}
	err = cmp.Or(chunk.Err(), sorter.decoder.DecodeRows(buffer.batch, rows))
	for current := (annotation{}); err == nil && len(buffer.annotations) < len(buffer.batch.Rows); {
		if err = keeps.readKeep(&current); err == nil {
			sorter.annotateRow(current)
		}
	}
	return chunk.ReadRemaining(), wrapCorruption(err)
}

func (sorter *runSorter) addLegacyBlock(block *sortedtable.Reader) error {
	return scanLegacySpans(block, func(span *otlp.Span, reason Reason, windowStart int64) error {
		sorter.writer.buffer.batch.AppendSpan(span)
		sorter.annotateRow(annotation{reason: reason, windowStart: windowStart})
		sorter.finishFullRun()
		return nil
	})
}

// annotateRow adds an annotation without headers to the first buffered row that lacks one.
func (sorter *runSorter) annotateRow(added annotation) {
	buffer := sorter.writer.buffer
	rowIndex := len(buffer.annotations)
	if sorter.retain == nil || sorter.retain(buffer.batch.Rows[rowIndex].TraceID, added.reason, added.windowStart) {
		buffer.selectRow(rowIndex)
	}
	buffer.annotations = append(buffer.annotations, added)
}

func (sorter *runSorter) isRunFull() bool { return sorter.writer.buffer.batch.Size() >= MaxRunBytes }

func (sorter *runSorter) finishFullRun() {
	if sorter.isRunFull() {
		hasIndex := sorter.writer.hasIndex
		sorter.finishRun()
		sorter.writer = acquireBlockWriter()
		sorter.writer.hasIndex = hasIndex
	}
}

type rankedResource struct {
	rank uint32
	code spanbatch.Code
}

// writeHeaders adds the resources and scopes of the selected rows to the dictionaries, and completes their annotations.
func (sorter *runSorter) writeHeaders() {
	buffer := sorter.writer.buffer
	batch := buffer.batch
	// numbers holds, by code, the index of a resource or scope in its dictionary plus 1, or 0.
	numbers := make([]uint32, batch.CodeCount())
	var resources []rankedResource
	for _, fragment := range buffer.fragments {
		for index := fragment.start; index < fragment.end; index++ {
			resource, scope := batch.Rows[index].Resource, batch.GetScope(&batch.Rows[index])
			if numbers[resource] == 0 {
				numbers[resource] = 1
				resources = append(resources, rankedResource{rank: computeResourceRank(batch.GetValue(resource)), code: resource})
			}
			if numbers[scope] == 0 {
				numbers[scope] = sorter.writer.appendHeader(scopeDictionary, batch.GetValue(scope)) + 1
			}
			buffer.annotations[index].headers = headerIndexes{resourceDictionary: uint32(resource), scopeDictionary: numbers[scope] - 1}
		}
	}
	slices.SortFunc(resources, func(left, right rankedResource) int {
		if left.rank != right.rank {
			return cmp.Compare(left.rank, right.rank)
		}
		return bytes.Compare(batch.GetValue(left.code), batch.GetValue(right.code))
	})
	for _, resource := range resources {
		numbers[resource.code] = sorter.writer.appendHeader(resourceDictionary, batch.GetValue(resource.code)) + 1
	}
	for _, fragment := range buffer.fragments {
		for index := fragment.start; index < fragment.end; index++ {
			resource := &buffer.annotations[index].headers[resourceDictionary]
			*resource = numbers[*resource] - 1
		}
	}
}

func (sorter *runSorter) finishRun() {
	sorter.writeHeaders()
	sorter.decodedBytes += sorter.writer.buffer.batch.Size()
	if run := sorter.writer.finishBlock(); run != nil {
		sorter.runs = append(sorter.runs, run)
	}
	sorter.writer = nil
}

// finishRuns must be the last call.
func (sorter *runSorter) finishRuns() [][]byte {
	sorter.finishRun()
	return sorter.runs
}
