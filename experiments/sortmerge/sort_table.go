//go:build sortmerge

// overlay.json compiles this file into internal/aggregate, so that both designs share the unexported
// radix sort and residual encoders. See journal/sort-merge-aggregation.md.

package aggregate

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// SortTable has the methods and the output of Table, but appends every match to the buffer of its
// segment and groups by sorting at Flush. A segment must hold less than 4 GiB.
type SortTable struct {
	segmentSet segmentSet
	buffers    []matchBuffer // By segment index.
	exemplars  []Exemplar    // One per stored span, without Value.
	sizeBytes  int

	sorter        radixSorter
	sums          sumStore
	items, values []sortEntry
	key, value    []byte
}

type matchBuffer struct {
	matches []bufferedMatch
	arena   []byte
}

type bufferedMatch struct {
	value                uint64 // The bits of the number, or the length of the text that follows the key.
	keyOffset, keyLength uint32
	exemplarIndex        uint32
	isFloat              bool
}

func (entry *bufferedMatch) getNumber() traceql.Number {
	if entry.isFloat {
		return makeFloat(math.Float64frombits(entry.value))
	}
	return traceql.Number{Int: int64(entry.value)}
}

func (buffer *matchBuffer) getKey(item sortEntry) []byte {
	entry := &buffer.matches[item.payload]
	return buffer.arena[entry.keyOffset : entry.keyOffset+entry.keyLength]
}

// NewSortTable returns an empty table.
func NewSortTable() *SortTable { return &SortTable{segmentSet: newSegmentSet()} }

// Size returns the bytes that the buffered matches occupy, without unused capacity.
func (table *SortTable) Size() int { return table.sizeBytes + measureBytes(table.exemplars) }

// Fold always returns nil: the group count is unknown before Flush, so no budget is enforced.
func (table *SortTable) Fold(program *match.Program, windowStart int64, matches []match.Match, options FoldOptions) *rules.Rule {
	table.segmentSet.selectWindow(programWindow{program: program, windowStart: windowStart})
	exemplarIndex := uint32(noIndex)
	if options.Exemplar != nil {
		exemplarIndex = pushElement(&table.exemplars, Exemplar{TraceID: *options.Exemplar, IsError: options.ExemplarIsError})
	}
	for index := range matches {
		input := &matches[index]
		segmentIndex := table.segmentSet.resolveSegment(input.RuleIndex)
		if int(segmentIndex) == len(table.buffers) {
			table.buffers = append(table.buffers, matchBuffer{})
		}
		buffer := &table.buffers[segmentIndex]
		entry := bufferedMatch{value: uint64(input.Number.Int), keyOffset: uint32(len(buffer.arena)), keyLength: uint32(len(input.GroupKey)), exemplarIndex: exemplarIndex}
		pushBytes(&buffer.arena, input.GroupKey)
		if table.segmentSet.segments[segmentIndex].kind == kindDistinctSet {
			entry.value = uint64(len(input.Text))
			pushBytes(&buffer.arena, input.Text)
		} else if input.Number.IsFloat {
			entry.value, entry.isFloat = math.Float64bits(input.Number.Float), true
		}
		pushElement(&buffer.matches, entry)
		table.sizeBytes += measureBytes(buffer.matches[:1]) + len(buffer.arena) - int(entry.keyOffset)
	}
	return nil
}

// Flush returns the same runs as Table.Flush, and resets the table.
func (table *SortTable) Flush(partitionCount int) (runs []Run) {
	writers := make([]*sortedtable.Writer, partitionCount)
	for partition := range writers {
		writers[partition] = newRunWriter()
	}
	segments := table.segmentSet.segments // The reset below permits sorting in place.
	slices.SortFunc(segments, func(left, right segment) int {
		return cmp.Or(cmp.Compare(left.windowEnd, right.windowEnd), cmp.Compare(left.version, right.version))
	})
	for index := range segments {
		segment := &segments[index]
		table.writeSegment(writers, segment, &table.buffers[table.segmentSet.segmentIndexes[segment.segmentKey]])
		if index+1 < len(segments) && segments[index+1].windowEnd == segment.windowEnd {
			continue
		}
		for partition, writer := range writers {
			if data := writer.Finish(); data != nil {
				runs = append(runs, Run{Partition: partition, WindowEnd: segment.windowEnd, Data: data})
			}
		}
	}
	table.segmentSet.reset()
	table.exemplars, table.sizeBytes = recycleBuffer(table.exemplars), 0
	table.items, table.sorter.scratch = recycleBuffer(table.items[:cap(table.items)]), recycleBuffer(table.sorter.scratch)
	slices.SortFunc(runs, compareRuns)
	return runs
}

func compareRuns(left, right Run) int {
	return cmp.Or(cmp.Compare(left.Partition, right.Partition), cmp.Compare(left.WindowEnd, right.WindowEnd))
}

func (table *SortTable) writeSegment(writers []*sortedtable.Writer, segment *segment, buffer *matchBuffer) {
	table.items = resizeBuffer(table.items, len(buffer.matches))
	for index := range table.items {
		table.items[index].payload = uint64(index)
	}
	table.key = AppendKeyPrefix(table.key[:0], segment.version)
	table.visitGroups(buffer, table.items, 0, func(group []sortEntry) {
		groupKey := buffer.getKey(group[0])
		table.key = append(table.key[:keyPrefixBytes], groupKey...)
		table.value = table.appendBody(table.appendHeader(table.value[:0], segment.kind, buffer, group), segment, buffer, group)
		writers[hashKey(groupKey, uint64(segment.version))%uint32(len(writers))].Add(table.key, table.value)
	})
	buffer.matches, buffer.arena = recycleBuffer(buffer.matches), recycleBuffer(buffer.arena)
}

// visitGroups calls visit for each set of items with equal keys, in key order. All keys are equal
// before offset. Each level skips the common prefix, then sorts by the next seven bytes.
func (table *SortTable) visitGroups(buffer *matchBuffer, items []sortEntry, offset int, visit func([]sortEntry)) {
	prefix := buffer.getKey(items[0])[offset:]
	maxLength := len(prefix)
	for _, item := range items[1:] {
		suffix := buffer.getKey(item)[offset:]
		if !bytes.HasPrefix(suffix, prefix) {
			length := 0
			for length < len(suffix) && suffix[length] == prefix[length] {
				length++
			}
			prefix = prefix[:length]
		}
		if maxLength = max(maxLength, len(suffix)); len(prefix) == 0 && maxLength > 0 {
			break
		}
	}
	if maxLength == len(prefix) {
		visit(items)
		return
	}
	offset += len(prefix)
	for index, item := range items {
		items[index].key = computeDigit(buffer.getKey(item)[offset:])
	}
	table.sorter.sortEntries(items)
	for start, end := 0, 0; start < len(items); start = end {
		for end < len(items) && items[end].key == items[start].key {
			end++
		}
		if end-start > 1 && items[start].key&0xff > digitBytes {
			table.visitGroups(buffer, items[start:end], offset+digitBytes, visit)
		} else {
			visit(items[start:end])
		}
	}
}

func (table *SortTable) appendHeader(dst []byte, kind valueKind, buffer *matchBuffer, group []sortEntry) []byte {
	rowHeader := header{kind: kind, count: uint64(len(group))}
	for _, item := range group {
		entry := &buffer.matches[item.payload]
		if entry.exemplarIndex == noIndex {
			continue
		}
		candidate := table.exemplars[entry.exemplarIndex]
		if kind != kindCount && kind != kindDistinctSet {
			candidate.Value = entry.getNumber().Normalize()
		}
		if !rowHeader.hasExemplar || candidate.isPreferredTo(&rowHeader.exemplar) {
			rowHeader.hasExemplar, rowHeader.exemplar = true, candidate
		}
	}
	return rowHeader.appendEncoded(dst)
}

func (table *SortTable) appendBody(dst []byte, segment *segment, buffer *matchBuffer, group []sortEntry) []byte {
	table.values = table.values[:0]
	switch segment.kind {
	case kindSum:
		table.sums.reset()
		sumIndex := table.sums.createSum()
		for _, item := range group {
			table.sums.addNumber(sumIndex, buffer.matches[item.payload].getNumber())
		}
		return table.sums.appendSum(dst, sumIndex)
	case kindMin, kindMax:
		extremum := buffer.matches[group[0].payload].getNumber()
		for _, item := range group[1:] {
			extremum = selectExtremum(segment.kind, extremum, buffer.matches[item.payload].getNumber())
		}
		return appendNumber(dst, extremum)
	case kindMultiset:
		for _, item := range group {
			number := buffer.matches[item.payload].getNumber().Normalize()
			value := sortEntry{key: encodeIntegerKey(number.Int), payload: payloadInteger}
			if number.IsFloat {
				value = sortEntry{key: encodeFloatKey(number.Float), payload: payloadFloat}
			}
			table.values = append(table.values, value)
		}
		return appendQuantileBody(dst, &table.sorter, table.values)
	case kindHistogram:
		for _, item := range group {
			var code int32
			if number := buffer.matches[item.payload].getNumber(); len(segment.bounds) > 0 {
				code = computeExplicitCode(number, segment.bounds)
			} else {
				code = computeNativeCode(number, segment.isDuration)
			}
			table.values = append(table.values, sortEntry{key: encodeIntegerKey(int64(code)), payload: 1})
		}
		return appendMultiset(dst, &table.sorter, table.values)
	case kindDistinctSet:
		for _, item := range group { // The group key has been copied, so the text replaces it as the sort key.
			entry := &buffer.matches[item.payload]
			entry.keyOffset, entry.keyLength = entry.keyOffset+entry.keyLength, uint32(entry.value)
		}
		table.visitGroups(buffer, group, 0, func(texts []sortEntry) { dst = codec.AppendBytes(dst, buffer.getKey(texts[0])) })
		return dst
	default:
		return dst
	}
}
