package aggregate

import (
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
)

// Run is a sorted table of the residuals of one partition and window end.
type Run struct {
	Partition int
	WindowEnd int64 // End of the rule window, in Unix seconds.
	Data      []byte
}

func newRunWriter() *sortedtable.Writer {
	return sortedtable.NewWriter(sortedtable.Options{Compression: codec.CompressionS2, IsolatesLargeRows: true})
}

// partitionWriters holds the unfinished run of each partition.
type partitionWriters []*sortedtable.Writer

func newPartitionWriters(partitionCount int) partitionWriters {
	writers := make(partitionWriters, partitionCount)
	for partition := range writers {
		writers[partition] = newRunWriter()
	}
	return writers
}

func (writers partitionWriters) addRow(key, value []byte) {
	version, groupKey := SplitKey(key)
	writers[hashKey(groupKey, uint64(version))%uint32(len(writers))].Add(key, value)
}

// appendRuns finishes the nonempty runs.
func (writers partitionWriters) appendRuns(runs []Run, windowEnd int64) []Run {
	for partition, writer := range writers {
		if data := writer.Finish(); data != nil {
			runs = append(runs, Run{Partition: partition, WindowEnd: windowEnd, Data: data})
		}
	}
	return runs
}

// WriteRun encodes rows as the data of a Run. It returns nil if there are no rows.
func WriteRun(rows sortedtable.Iterator) ([]byte, error) {
	data, _, err := WriteRunPrefix(rows, math.MaxInt)
	return data, err
}

// WriteRunPrefix is WriteRun for as many rows as reach maxBytes. If it reports isFull, a further call continues there.
func WriteRunPrefix(rows sortedtable.Iterator, maxBytes int) (data []byte, isFull bool, _ error) {
	writer := newRunWriter()
	for !isFull && rows.Next() {
		writer.Add(rows.Key(), rows.Value())
		isFull = writer.Size() >= maxBytes
	}
	if err := rows.Err(); err != nil {
		return nil, false, err
	}
	return writer.Finish(), isFull, nil
}

// ListVersions returns the rule versions that have rows in a run, in ascending order. It skips the pages that begin and end
// within one version.
func ListVersions(run *sortedtable.Reader) (versions []rules.Version, _ error) {
	var pageIndexes []int
	var previous rules.Version
	for index := 0; run.GetPageKey(index) != nil; index++ {
		if version, _ := SplitKey(run.GetPageKey(index)); index == 0 || version != previous {
			pageIndexes, previous = append(pageIndexes, index), version
		}
	}
	err := run.VisitPages(pageIndexes, func(key, _ []byte) error {
		if version, _ := SplitKey(key); len(versions) == 0 || versions[len(versions)-1] != version {
			versions = append(versions, version)
		}
		return nil
	})
	return versions, err
}

// flushBuffers is the reusable memory of Table.Flush.
type flushBuffers struct {
	rowsBySegment, membersByRow childIndex
	floatKeys, integerKeys      []uint64
	entries                     []sortEntry
	valueSorter                 valueSorter
	sorter                      radixSorter
	key, value                  []byte
}

func (buffers *flushBuffers) reset() {
	buffers.rowsBySegment.reset()
	buffers.membersByRow.reset()
	buffers.floatKeys, buffers.integerKeys = recycleBuffer(buffers.floatKeys), recycleBuffer(buffers.integerKeys)
	buffers.entries, buffers.valueSorter.scratch = recycleBuffer(buffers.entries), recycleBuffer(buffers.valueSorter.scratch)
	buffers.sorter.scratch = recycleBuffer(buffers.sorter.scratch)
	buffers.key, buffers.value = recycleBuffer(buffers.key), recycleBuffer(buffers.value)
}

// Flush returns the nonempty runs in (Partition, WindowEnd) order and resets the rows and budgets.
// The caller owns the result. partitionCount must be positive.
func (table *Table) Flush(partitionCount int) []Run {
	table.buildChildIndexes()
	table.yielder.AddWork(valueNanos * len(table.members.entries))
	writers := newPartitionWriters(partitionCount)
	var runs []Run
	segments, order := table.segmentSet.segments, table.sortSegments()
	for position, segmentIndex := range order {
		table.writeSegment(writers, segmentIndex)
		windowEnd := segments[segmentIndex].windowEnd
		if position+1 < len(order) && segments[order[position+1]].windowEnd == windowEnd {
			continue
		}
		runs = writers.appendRuns(runs, windowEnd)
	}
	table.reset()
	slices.SortFunc(runs, compareRuns)
	return runs
}

func compareRuns(left, right Run) int {
	return cmp.Or(cmp.Compare(left.Partition, right.Partition), cmp.Compare(left.WindowEnd, right.WindowEnd))
}

func (table *Table) buildChildIndexes() {
	indexEntries := func(index *childIndex, parentCount int, entries []keyEntry) {
		index.build(parentCount, len(entries), func(position int) (uint32, sortEntry) {
			return entries[position].parent, sortEntry{payload: uint64(position)}
		})
	}
	indexEntries(&table.flush.rowsBySegment, len(table.segmentSet.segments), table.rows.entries)
	indexEntries(&table.flush.membersByRow, len(table.rows.entries), table.members.entries)
}

// sortSegments returns the segment indexes in (windowEnd, version) order, or nil if there are no rows.
func (table *Table) sortSegments() []uint32 {
	if len(table.rows.entries) == 0 {
		return nil
	}
	segments := table.segmentSet.segments
	order := make([]uint32, len(segments))
	for index := range order {
		order[index] = uint32(index)
	}
	slices.SortFunc(order, func(leftIndex, rightIndex uint32) int {
		left, right := &segments[leftIndex], &segments[rightIndex]
		return cmp.Or(cmp.Compare(left.windowEnd, right.windowEnd), cmp.Compare(left.version, right.version))
	})
	return order
}

// writeSegment adds the rows of a segment to the writers of their partitions, in key order.
func (table *Table) writeSegment(writers partitionWriters, segmentIndex uint32) {
	const prefetchBatchLength = 32
	buffers, segment := &table.flush, &table.segmentSet.segments[segmentIndex]
	items := buffers.rowsBySegment.getChildren(segmentIndex)
	table.rows.sortByKey(&buffers.sorter, items, 0)
	buffers.key = AppendKeyPrefix(buffers.key[:0], segment.version)
	for position, item := range items {
		if position%prefetchBatchLength == 0 {
			table.rows.prefetchEntries(items[position:min(position+prefetchBatchLength, len(items))])
		}
		groupKey := table.rows.getKey(&table.rows.entries[item.payload])
		buffers.key = append(buffers.key[:keyPrefixBytes], groupKey...)
		buffers.value = table.appendResidual(buffers.value[:0], segment.kind, uint32(item.payload))
		writers.addRow(buffers.key, buffers.value)
		table.yielder.AddWork(rowNanos + valueNanos*len(buffers.value))
	}
}

func (table *Table) appendResidual(dst []byte, kind valueKind, rowIndex uint32) []byte {
	buffers, row := &table.flush, &table.rows.entries[rowIndex]
	rowHeader := header{kind: kind, count: uint64(row.count)}
	if row.exemplarScore != 0 {
		rowHeader.hasExemplar, rowHeader.exemplar = true, table.exemplars.getExemplar(row.exemplarIndex)
	}
	dst = rowHeader.appendEncoded(dst)
	switch kind {
	case kindSum:
		return table.sums.appendSum(dst, row.stateIndex)
	case kindMin, kindMax:
		return appendNumber(dst, table.extrema[row.stateIndex])
	case kindMultiset:
		return table.quantileValues.appendBody(dst, row.stateIndex, buffers)
	case kindDistinctSet:
		return appendDistinctSet(dst, &buffers.sorter, &table.members, buffers.membersByRow.getChildren(rowIndex))
	case kindHistogram:
		histogram := &table.histograms.rows[row.stateIndex]
		dst = insertLengthPrefix(table.sums.appendSum(dst, histogram.sumIndex), len(dst))
		return table.histograms.appendBuckets(dst, histogram, &buffers.entries)
	default:
		return dst
	}
}
