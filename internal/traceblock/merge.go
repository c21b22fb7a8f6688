package traceblock

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	// maxInputCount is the most blocks that one pass merges, which bounds its memory.
	maxInputCount = 64
	// The first sampleGroupCount row groups of a buffer predict its size.
	sampleGroupCount = 16
)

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
	groupCount := 0
	for _, block := range blocks {
		input := &mergeInput{writer: writer, retain: retain, groups: scanGroups(block)}
		input.dictionaries.block = block
		if err := input.advanceGroup(); err != nil {
			return nil, err
		}
		inputs, groupCount = append(inputs, input), groupCount+block.FindPage([]byte{dictionaryKeyPrefix})
	}
	// With a filter it is unknown which headers are needed, so copyGroup reads them on demand.
	if retain == nil {
		if err := cmp.Or(copyResources(inputs), copyScopes(inputs)); err != nil {
			return nil, err
		}
	}
	var copier groupCopier
	for carriedBytes, bufferedGroupCount := 0, 0; ; {
		inputs = slices.DeleteFunc(inputs, func(input *mergeInput) bool { return input.isExhausted })
		if len(inputs) == 0 {
			return writer.finishBlock(), nil
		}
		input := slices.MinFunc(inputs, func(left, right *mergeInput) int {
			return compareTraceIDs(&left.firstID, &right.firstID)
		})
		if writer.buffer.batch.Size() >= carriedBytes+maxBufferBytes {
			writer.flushBuffer(input.firstID)
			carriedBytes, bufferedGroupCount = writer.buffer.batch.Size(), 0
			for _, input := range inputs {
				clear(input.copiedValues)
			}
		}
		if err := cmp.Or(input.copyGroup(&copier), input.advanceGroup()); err != nil {
			return nil, err
		}
		if bufferedGroupCount++; bufferedGroupCount == sampleGroupCount {
			writer.buffer.reserve(float64(groupCount)/sampleGroupCount, carriedBytes+maxBufferBytes)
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
	// copiedValues holds, by index in valueDictionary, the last copy of a value in the writer's buffer.
	copiedValues []copiedValue

	groups          sortedtable.Iterator
	firstID, lastID otlp.TraceID // Of the current row group.
	isExhausted     bool
}

// resourceSource is the next resource of an input.
type resourceSource struct {
	*dictionaryIterator
	input *mergeInput
	rank  uint32
}

func compareResourceSources(left, right *resourceSource) int {
	if left.rank != right.rank {
		return cmp.Compare(left.rank, right.rank)
	}
	return bytes.Compare(left.value, right.value)
}

// copyResources merges the inputs' sorted resources. It holds one page of each input. Those of an input of version 2
// are not sorted, which only makes the result larger.
func copyResources(inputs []*mergeInput) (err error) {
	var sources []*resourceSource // In ascending order.
	advanceSource := func(source *resourceSource) {
		if source.advanceValue() {
			source.rank = computeResourceRank(source.value)
			position, _ := slices.BinarySearchFunc(sources, source, compareResourceSources)
			sources = slices.Insert(sources, position, source)
		}
		err = cmp.Or(err, source.page.err)
	}
	for _, input := range inputs {
		advanceSource(&resourceSource{dictionaryIterator: iterateDictionary(input.dictionaries.block, resourceDictionary), input: input})
	}
	var previous []byte
	for index := uint32(0); len(sources) > 0 && err == nil; {
		first := sources[0]
		if previous == nil || !bytes.Equal(first.value, previous) {
			index, previous = first.input.writer.addHeader(resourceDictionary, first.value), first.value
		}
		first.input.copiedHeaders[resourceDictionary] = append(first.input.copiedHeaders[resourceDictionary], index)
		sources = slices.Delete(sources, 0, 1)
		advanceSource(first)
	}
	return err
}

func copyScopes(inputs []*mergeInput) (err error) {
	for _, input := range inputs {
		err = cmp.Or(err, visitDictionary(input.dictionaries.block, scopeDictionary, func(value []byte) error {
			input.copiedHeaders[scopeDictionary] = append(input.copiedHeaders[scopeDictionary], input.writer.addHeader(scopeDictionary, value))
			return nil
		}))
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
		if err := copier.copyRow(buffer.batch, input, row); err != nil {
			return err
		}
		buffer.selectLastRow(copied)
	}
	return nil
}
