package traceblock

import (
	"cmp"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// BuildBlock sorts the spans of items, which are of any version, into one block. It calls visit once per span, and
// returns nil if there is none.
func BuildBlock(items [][]byte, visit func(reason Reason, windowStart int64)) ([]byte, error) {
	sorter := newRunSorter(func(_ otlp.TraceID, reason Reason, windowStart int64) bool {
		visit(reason, windowStart)
		return true
	})
	for _, item := range items {
		if err := sorter.addItem(item); err != nil {
			return nil, err
		}
	}
	return mergeRuns(sorter.finishRuns())
}

// maxRunBytes holds one flush of a full partition, about 200,000 kept spans. Merging a second run doubles the CPU time
// of a block (journal/whole-brief.md).
const maxRunBytes = 56 << 20

// runSorter is the first pass of an external sort. It writes a run, which is a block, for every maxRunBytes of
// decoded spans, so its memory does not depend on how well the input compresses.
type runSorter struct {
	writer *blockWriter
	retain SpanFilter
	runs   [][]byte
	// headerNumbers holds, by the code of a resource or scope, its index in the run's dictionary plus 1, or 0.
	headerNumbers []uint32
	decoder       spanbatch.Decoder
	keepBuffer    []byte
}

func newRunSorter(retain SpanFilter) *runSorter {
	return &runSorter{writer: acquireBlockWriter(), retain: retain}
}

func (sorter *runSorter) addItem(item []byte) error {
	if len(item) > 0 && item[0] != formatVersion { // The table of a version 1 item begins with 0, or with 0x80 or more.
		table, err := sortedtable.OpenBytes(item)
		if err != nil {
			return err
		}
		return sorter.addLegacyBlock(table)
	}
	for chunks := codec.NewDecoder(item); chunks.HasMore(); {
		chunks.ExpectVersion(formatVersion)
		rows, keeps := chunks.ReadBytes(), keepDecoder{encoded: chunks.ReadSection(&sorter.keepBuffer)}
		buffer := sorter.writer.buffer
		err := cmp.Or(chunks.Err(), sorter.decoder.DecodeRows(buffer.batch, rows))
		for current := (annotation{}); err == nil && len(buffer.annotations) < len(buffer.batch.Rows); {
			if err = keeps.readKeep(&current); err == nil {
				sorter.annotateRow(current)
			}
		}
		if err != nil {
			return wrapCorruption(err)
		}
		sorter.finishFullRun()
	}
	return nil
}

func (sorter *runSorter) addLegacyBlock(block *sortedtable.Reader) error {
	return scanLegacySpans(block, func(span *otlp.Span, reason Reason, windowStart int64) error {
		sorter.writer.buffer.batch.AppendSpan(span)
		sorter.annotateRow(annotation{reason: reason, windowStart: windowStart})
		sorter.finishFullRun()
		return nil
	})
}

// annotateRow completes the annotation of the first buffered row that lacks one.
func (sorter *runSorter) annotateRow(added annotation) {
	buffer := sorter.writer.buffer
	batch, rowIndex := buffer.batch, len(buffer.annotations)
	row := &batch.Rows[rowIndex]
	if sorter.retain == nil || sorter.retain(row.TraceID, added.reason, added.windowStart) {
		if missingCount := batch.CodeCount() - len(sorter.headerNumbers); missingCount > 0 {
			sorter.headerNumbers = append(sorter.headerNumbers, make([]uint32, missingCount)...)
		}
		codes := [...]spanbatch.Code{resourceDictionary: row.Resource, scopeDictionary: batch.GetScope(row)}
		for kind, code := range codes {
			if sorter.headerNumbers[code] == 0 {
				sorter.headerNumbers[code] = sorter.writer.dictionaries[kind].addValue(batch.GetValue(code)) + 1
			}
			added.headers[kind] = sorter.headerNumbers[code] - 1
		}
		buffer.selectRow(rowIndex)
	}
	buffer.annotations = append(buffer.annotations, added)
}

func (sorter *runSorter) finishFullRun() {
	if sorter.writer.buffer.batch.Size() >= maxRunBytes {
		sorter.finishRun()
		sorter.writer = acquireBlockWriter()
	}
}

func (sorter *runSorter) finishRun() {
	if run := sorter.writer.finishBlock(); run != nil {
		sorter.runs = append(sorter.runs, run)
	}
	sorter.writer, sorter.headerNumbers = nil, sorter.headerNumbers[:0]
}

// finishRuns must be the last call.
func (sorter *runSorter) finishRuns() [][]byte {
	sorter.finishRun()
	return sorter.runs
}
