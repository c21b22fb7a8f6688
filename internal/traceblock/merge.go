package traceblock

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// maxInputCount is the most blocks that one pass merges, which bounds its memory.
const maxInputCount = 64

// SpanFilter reports whether a span is retained. A nil SpanFilter retains all spans.
type SpanFilter func(id otlp.TraceID, reason Reason, windowStart int64) bool

// Merge combines blocks of any version into one. It calls retain once per span, omits everything that no retained span
// references, and returns nil if no span is retained. It does not deduplicate spans. For one block, the calls are in
// the order of ScanTraces.
func Merge(blocks []*sortedtable.Reader, retain SpanFilter) ([]byte, error) {
	sorter := newIndexingRunSorter(retain)
	var inputs []*sortedtable.Reader
	for _, block := range blocks {
		if !isLegacyBlock(block) {
			inputs = append(inputs, block)
		} else if err := sorter.addLegacyBlock(block); err != nil {
			return nil, err
		}
	}
	runs := sorter.finishRuns()
	inputCount := maxInputCount
	if retain != nil { // Each filtered input caches its resources.
		inputCount = 1
	}
	for selected := range slices.Chunk(inputs, inputCount) {
		run, err := mergeInputs(selected, retain)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	return mergeRuns(runs)
}

func mergeRuns(runs [][]byte) (block []byte, err error) {
	switch len(runs) {
	case 0:
		return nil, nil
	case 1:
		return runs[0], nil
	}
	tables := make([]*sortedtable.Reader, len(runs))
	for index, run := range runs {
		if tables[index], err = sortedtable.OpenBytes(run); err != nil {
			return nil, err
		}
	}
	return Merge(tables, nil)
}

// mergeInputs decodes whole row groups into the writer's buffer, in the order of their first trace IDs. The rows up to
// the next group's first ID can then be written. The others belong to groups that include that ID and a higher one.
// Each input has at most one of those, and it has several rows, so maxGroupBytes bounds it.
func mergeInputs(blocks []*sortedtable.Reader, retain SpanFilter) ([]byte, error) {
	writer := acquireBlockWriter()
	writer.hasIndex = true
	var inputs []*mergeInput
	for _, block := range blocks {
		input := &mergeInput{writer: writer, retain: retain, groups: scanGroups(block)}
		input.dictionaries.block = block
		if err := cmp.Or(input.copyHeaders(), input.advanceGroup()); err != nil {
			return nil, err
		}
		inputs = append(inputs, input)
	}
	var copier groupCopier
	for carriedBytes := 0; ; {
		inputs = slices.DeleteFunc(inputs, func(input *mergeInput) bool { return input.isExhausted })
		if len(inputs) == 0 {
			return writer.finishBlock(), nil
		}
		input := slices.MinFunc(inputs, func(left, right *mergeInput) int {
			return compareTraceIDs(&left.firstID, &right.firstID)
		})
		if writer.buffer.batch.Size() >= carriedBytes+maxBufferBytes {
			writer.flushBuffer(input.firstID)
			carriedBytes = writer.buffer.batch.Size()
		}
		if err := cmp.Or(input.copyGroup(&copier), input.advanceGroup()); err != nil {
			return nil, err
		}
	}
}

// mergeInput is one block of a merge.
type mergeInput struct {
	writer       *blockWriter
	retain       SpanFilter
	dictionaries dictionaryReader
	// copiedHeaders holds the writer's index of each resource and scope. It is empty if spans are filtered.
	copiedHeaders [len(headerIndexes{})][]uint32

	groups          sortedtable.Iterator
	firstID, lastID otlp.TraceID // Of the current row group.
	isExhausted     bool
}

// copyHeaders copies all resources and scopes in one pass, so that those of all inputs are never in memory together.
// With a filter it is unknown which are needed, so copyGroup reads them on demand.
func (input *mergeInput) copyHeaders() (err error) {
	for kind := 0; kind < len(input.copiedHeaders) && input.retain == nil && err == nil; kind++ {
		err = visitDictionary(input.dictionaries.block, kind, func(value []byte) error {
			input.copiedHeaders[kind] = append(input.copiedHeaders[kind], input.writer.addHeader(kind, value))
			return nil
		})
	}
	return err
}

func (input *mergeInput) advanceGroup() error {
	if !input.groups.Next() {
		input.isExhausted = true
		return input.groups.Err()
	}
	first, last, isGroup := parseGroupKey(input.groups.Key())
	if !isGroup || compareTraceIDs(&first, &input.lastID) < 0 {
		return fmt.Errorf("%w: row %.33x is not the next row group", ErrCorrupt, input.groups.Key())
	}
	input.firstID, input.lastID = first, last
	return nil
}

func (input *mergeInput) copyGroup(copier *groupCopier) error {
	if err := copier.open(input.groups.Key(), input.groups.Value(), fullProjection); err != nil {
		return err
	}
	if err := copier.decodeTokens(len(copier.rows)); err != nil {
		return err
	}
	buffer := input.writer.buffer
	for position := range copier.rows {
		row := &copier.rows[position]
		if input.retain != nil && !input.retain(copier.getTraceID(row), row.reason, row.windowStart) {
			continue
		}
		copied := row.annotation
		for kind, index := range row.headers {
			if int(index) < len(input.copiedHeaders[kind]) {
				copied.headers[kind] = input.copiedHeaders[kind][index]
			} else {
				copied.headers[kind] = input.writer.addHeader(kind, input.dictionaries.readValue(kind, index))
			}
		}
		if err := copier.copyRow(buffer.batch, &input.dictionaries, row); err != nil {
			return err
		}
		buffer.selectLastRow(copied)
	}
	return nil
}
