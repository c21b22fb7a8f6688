package aggregate

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// An updateBatch is applied when it reaches either limit, so that it stays in the CPU cache.
const (
	maxBatchMatchCount = 256
	maxBatchKeyBytes   = 64 << 10
)

// updateBatch holds the matches that Fold has accepted but not applied. Applying many at once, one
// kind at a time, overlaps their cache misses and makes the branches predictable.
type updateBatch struct {
	rows    keyBatch         // One lookup per match. The parent is a segment index.
	numbers []traceql.Number // By match.
	// The parent of a member is a match index until applyMembers replaces it with the row index.
	members       keyBatch
	indexesByKind [kindDistinctSet + 1][]uint32
	storedSpans   []storedSpan
}

// storedSpan is an exemplar candidate for the matches from index start to end, exclusive.
type storedSpan struct {
	traceID    otlp.TraceID
	isError    bool
	start, end int
}

func (batch *updateBatch) addMatch(segmentIndex uint32, segment *segment, input *match.Match) {
	matchIndex := uint32(len(batch.numbers))
	batch.rows.addKey(segmentIndex, input.GroupKey)
	batch.numbers = append(batch.numbers, input.Number)
	indexes := &batch.indexesByKind[segment.kind]
	*indexes = append(*indexes, matchIndex)
	if segment.kind == kindDistinctSet {
		batch.members.addKey(matchIndex, input.Text)
	}
}

func (batch *updateBatch) isFull() bool {
	return len(batch.numbers) >= maxBatchMatchCount || len(batch.rows.arena)+len(batch.members.arena) >= maxBatchKeyBytes
}

func (batch *updateBatch) reset() {
	batch.rows.reset()
	batch.members.reset()
	batch.numbers, batch.storedSpans = batch.numbers[:0], batch.storedSpans[:0]
	for kind, indexes := range &batch.indexesByKind {
		batch.indexesByKind[kind] = indexes[:0]
	}
}

// applyBatch updates the rows, replaces the budget reservations with exact charges, and empties the batch.
func (table *Table) applyBatch() {
	if len(table.batch.numbers) == 0 {
		return
	}
	table.applyRows()
	table.applyNumbers()
	table.applyMembers()
	table.applyExemplars()
	table.batch.reset()
}

func (table *Table) applyRows() {
	batch := &table.batch
	table.rows.countKeys(&batch.rows)
	for index := range batch.rows.lookups {
		usage := table.segmentSet.getUsage(batch.rows.lookups[index].parent)
		usage.reservedGroupCount, usage.reservedByteCount = 0, 0
	}
	for _, index := range batch.rows.insertedIndexes {
		row := &table.rows.entries[batch.rows.lookups[index].entryIndex]
		usage := table.segmentSet.getUsage(row.parent)
		usage.groupCount++
		usage.byteCount += groupChargeBytes + int64(row.length)
		switch table.segmentSet.segments[row.parent].kind {
		case kindSum:
			row.stateIndex = table.sums.createSum()
		case kindMin, kindMax:
			row.stateIndex = pushElement(&table.extrema, batch.numbers[index])
		default: // The kind does not use stateIndex.
		}
	}
}

// applyNumbers updates sums, extrema and quantile values.
func (table *Table) applyNumbers() {
	batch, lookups, rows := &table.batch, table.batch.rows.lookups, table.rows.entries
	for _, index := range batch.indexesByKind[kindSum] {
		table.rows.prefetchSink += table.sums.sums[rows[lookups[index].entryIndex].stateIndex].flags
	}
	for _, index := range batch.indexesByKind[kindSum] {
		table.sums.addNumber(rows[lookups[index].entryIndex].stateIndex, batch.numbers[index])
	}
	for kind := kindMin; kind <= kindMax; kind++ {
		for _, index := range batch.indexesByKind[kind] {
			extremum := &table.extrema[rows[lookups[index].entryIndex].stateIndex]
			*extremum = selectExtremum(kind, *extremum, batch.numbers[index])
		}
	}
	for _, index := range batch.indexesByKind[kindMultiset] {
		number := batch.numbers[index].Normalize()
		value := quantileValue{key: encodeIntegerKey(number.Int), rowIndex: lookups[index].entryIndex, payload: payloadInteger}
		if number.IsFloat {
			value.key, value.payload = encodeFloatKey(number.Float), payloadFloat
		}
		pushElement(&table.quantileValues, value)
		table.segmentSet.getUsage(lookups[index].parent).byteCount += quantileValueChargeBytes
	}
}

// applyMembers updates distinct sets and histograms.
func (table *Table) applyMembers() {
	batch, rowLookups := &table.batch, table.batch.rows.lookups
	for index := range batch.members.lookups {
		lookup := &batch.members.lookups[index]
		lookup.parent = rowLookups[lookup.parent].entryIndex
	}
	var bucketKey [bucketKeyBytes]byte
	for _, index := range batch.indexesByKind[kindHistogram] {
		code := table.segmentSet.segments[rowLookups[index].parent].computeBucketCode(batch.numbers[index])
		batch.members.addKey(rowLookups[index].entryIndex, binary.LittleEndian.AppendUint32(bucketKey[:0], code))
	}
	table.members.countKeys(&batch.members)
	for _, index := range batch.members.insertedIndexes {
		member := &table.members.entries[batch.members.lookups[index].entryIndex]
		table.segmentSet.getUsage(table.rows.entries[member.parent].parent).byteCount += memberChargeBytes + int64(member.length)
	}
}

func (table *Table) applyExemplars() {
	batch := &table.batch
	if len(batch.storedSpans) == 0 {
		return
	}
	table.prefetchExemplars()
	for _, span := range batch.storedSpans {
		candidate := Exemplar{TraceID: span.traceID, IsError: span.isError}
		for matchIndex := span.start; matchIndex < span.end; matchIndex++ {
			lookup := &batch.rows.lookups[matchIndex]
			candidate.Value = traceql.Number{}
			if kind := table.segmentSet.segments[lookup.parent].kind; kind != kindCount && kind != kindDistinctSet {
				candidate.Value = batch.numbers[matchIndex].Normalize()
			}
			if index := &table.rows.entries[lookup.entryIndex].exemplarIndex; *index == noIndex {
				*index = pushElement(&table.exemplars, candidate)
			} else if candidate.isPreferredTo(&table.exemplars[*index]) {
				table.exemplars[*index] = candidate
			}
		}
	}
}

// prefetchExemplars loads the current exemplars of the stored spans' rows into the CPU cache.
func (table *Table) prefetchExemplars() {
	if len(table.exemplars) == 0 {
		return
	}
	lookups, sink := table.batch.rows.lookups, byte(0)
	for _, span := range table.batch.storedSpans {
		for index := span.start; index < span.end; index++ {
			exemplar := &table.exemplars[min(table.rows.entries[lookups[index].entryIndex].exemplarIndex, uint32(len(table.exemplars)-1))]
			sink += exemplar.TraceID[0] + byte(exemplar.Value.Float)
		}
	}
	table.rows.prefetchSink = sink
}
