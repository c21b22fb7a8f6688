package aggregate

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Charges against Rule.MaxBytes. They are fixed, so a budget does not depend on struct layouts.
const (
	groupChargeBytes         = 32 // Plus the length of the group key.
	memberChargeBytes        = 16 // Plus the length of the distinct text, or 4 for a histogram bucket.
	quantileValueChargeBytes = 8
)

// FoldOptions configures one call of Table.Fold.
type FoldOptions struct {
	// EnforceBudgets rejects a span that would exceed a budget. Usage is counted in either case.
	EnforceBudgets bool
	// Exemplar is the span's trace ID if the span is stored, and otherwise nil.
	Exemplar        *otlp.TraceID
	ExemplarIsError bool
}

// Table accumulates residuals between flushes. It is not safe for concurrent use, and must be
// flushed before it holds 2^31 rows, members or quantile values.
type Table struct {
	segmentSet segmentSet
	// The parent of a row is a segment index, and its stateIndex refers to sums or extrema.
	rows keySet
	// members holds distinct texts and histogram buckets. The parent is a row index. The hash of a
	// bucket is its code.
	members        keySet
	sums           sumStore
	extrema        []traceql.Number
	quantileValues []quantileValue // In arrival order; Flush groups and sorts them.
	exemplars      []Exemplar
	// exemplarIndexes maps a row index to an index of exemplars or noIndex. It may be shorter than rows.
	exemplarIndexes []uint32

	updates []rowUpdate
	flush   flushBuffers
}

type quantileValue struct {
	key      uint64
	rowIndex uint32
	payload  uint32 // payloadInteger or payloadFloat.
}

// rowUpdate holds the lookups of one match between the budget check and the modification.
type rowUpdate struct {
	segmentIndex            uint32
	rowIndex, rowHash       uint32 // An index is noIndex if the entry must be inserted.
	memberIndex, memberHash uint32
	bucketKey               [4]byte
	chargeBytes             int64
}

// NewTable returns an empty table.
func NewTable() *Table {
	table := &Table{}
	table.reset()
	return table
}

// Fold adds the matches of one span, which program produced, to the rule windows that contain
// windowStart. If budgets are enforced and a match would take its rule past MaxGroups or MaxBytes,
// Fold changes no row and returns that rule. A match that needs no more space is always accepted.
//
// The rules of program must have distinct versions and nonzero intervals. Fold copies what it retains.
func (table *Table) Fold(program *match.Program, windowStart int64, matches []match.Match, options FoldOptions) (exceeded *rules.Rule) {
	table.segmentSet.selectWindow(programWindow{program: program, windowStart: windowStart})
	if len(table.updates) < len(matches) {
		table.updates = resizeBuffer(table.updates, len(matches))
	}
	updates := table.updates[:len(matches)]
	for index := range matches {
		input, update := &matches[index], &updates[index]
		usage := table.prepareUpdate(update, input)
		if options.EnforceBudgets && update.chargeBytes > 0 {
			rule := program.Rules()[input.RuleIndex]
			if usage.byteCount+update.chargeBytes > rule.MaxBytes || update.rowIndex == noIndex && usage.groupCount >= rule.MaxGroups {
				return rule
			}
		}
	}
	for index := range matches {
		table.applyUpdate(&updates[index], &matches[index])
		if options.Exemplar != nil {
			table.updateExemplar(&updates[index], matches[index].Number, options)
		}
	}
	return nil
}

// prepareUpdate fills update without modifying any row, and returns the usage of the match's rule.
func (table *Table) prepareUpdate(update *rowUpdate, input *match.Match) *budgetUsage {
	update.segmentIndex = table.segmentSet.resolveSegment(input.RuleIndex)
	segment := &table.segmentSet.segments[update.segmentIndex]
	update.rowHash = hashKey(input.GroupKey, uint64(segment.version))
	update.rowIndex = table.rows.findEntry(update.segmentIndex, update.rowHash, input.GroupKey)
	update.chargeBytes = 0
	if update.rowIndex == noIndex {
		update.chargeBytes = groupChargeBytes + int64(len(input.GroupKey))
	}
	switch segment.kind {
	case kindMultiset:
		update.chargeBytes += quantileValueChargeBytes
	case kindDistinctSet:
		table.prepareMember(update, hashKey(input.Text, 0), input.Text)
	case kindHistogram:
		var code int32
		if len(segment.bounds) > 0 {
			code = computeExplicitCode(input.Number, segment.bounds)
		} else {
			code = computeNativeCode(input.Number, segment.isDuration)
		}
		binary.LittleEndian.PutUint32(update.bucketKey[:], uint32(code))
		table.prepareMember(update, uint32(code), update.bucketKey[:])
	default: // The state has a fixed size.
	}
	return &table.segmentSet.usages[segment.usageIndex]
}

func (table *Table) prepareMember(update *rowUpdate, hash uint32, key []byte) {
	update.memberIndex, update.memberHash = noIndex, hash
	if update.rowIndex != noIndex {
		update.memberIndex = table.members.findEntry(update.rowIndex, hash, key)
	}
	if update.memberIndex == noIndex {
		update.chargeBytes += memberChargeBytes + int64(len(key))
	}
}

func (table *Table) applyUpdate(update *rowUpdate, input *match.Match) {
	segment := &table.segmentSet.segments[update.segmentIndex]
	table.segmentSet.usages[segment.usageIndex].byteCount += update.chargeBytes
	if update.rowIndex == noIndex {
		table.insertRow(update, segment, input)
	}
	row := &table.rows.entries[update.rowIndex]
	row.count++
	switch segment.kind {
	case kindSum:
		table.sums.addNumber(row.stateIndex, input.Number)
	case kindMin, kindMax:
		table.extrema[row.stateIndex] = selectExtremum(segment.kind, table.extrema[row.stateIndex], input.Number)
	case kindMultiset:
		number := input.Number.Normalize()
		value := quantileValue{key: encodeIntegerKey(number.Int), rowIndex: update.rowIndex, payload: payloadInteger}
		if number.IsFloat {
			value.key, value.payload = encodeFloatKey(number.Float), payloadFloat
		}
		pushElement(&table.quantileValues, value)
	case kindDistinctSet:
		table.countMember(update, input.Text)
	case kindHistogram:
		table.countMember(update, update.bucketKey[:])
	default: // The count is the only state.
	}
}

func (table *Table) insertRow(update *rowUpdate, segment *segment, input *match.Match) {
	table.segmentSet.usages[segment.usageIndex].groupCount++
	update.rowIndex = table.rows.insertEntry(update.segmentIndex, update.rowHash, input.GroupKey)
	switch row := &table.rows.entries[update.rowIndex]; segment.kind {
	case kindSum:
		row.stateIndex = table.sums.createSum()
	case kindMin, kindMax:
		row.stateIndex = pushElement(&table.extrema, input.Number)
	default: // The kind does not use stateIndex.
	}
}

func (table *Table) countMember(update *rowUpdate, key []byte) {
	if update.memberIndex == noIndex {
		update.memberIndex = table.members.insertEntry(update.rowIndex, update.memberHash, key)
	}
	table.members.entries[update.memberIndex].count++
}

func (table *Table) updateExemplar(update *rowUpdate, number traceql.Number, options FoldOptions) {
	candidate := Exemplar{TraceID: *options.Exemplar, IsError: options.ExemplarIsError}
	if kind := table.segmentSet.segments[update.segmentIndex].kind; kind != kindCount && kind != kindDistinctSet {
		candidate.Value = number.Normalize()
	}
	for len(table.exemplarIndexes) <= int(update.rowIndex) {
		pushElement(&table.exemplarIndexes, noIndex)
	}
	if index := &table.exemplarIndexes[update.rowIndex]; *index == noIndex {
		*index = pushElement(&table.exemplars, candidate)
	} else if candidate.isPreferredTo(&table.exemplars[*index]) {
		table.exemplars[*index] = candidate
	}
}

// Size returns the bytes of memory that the rows occupy, without unused capacity. It is 0 after Flush.
func (table *Table) Size() int {
	return table.rows.measureSize() + table.members.measureSize() +
		measureBytes(table.sums.sums) + measureBytes(table.sums.wideSums) + measureBytes(table.extrema) +
		measureBytes(table.quantileValues) + measureBytes(table.exemplars) + measureBytes(table.exemplarIndexes)
}

func (table *Table) reset() {
	table.segmentSet.reset()
	table.rows.reset(len(table.rows.entries))
	table.members.reset(len(table.members.entries))
	table.sums.reset()
	table.extrema, table.quantileValues = recycleBuffer(table.extrema), recycleBuffer(table.quantileValues)
	table.exemplars, table.exemplarIndexes = recycleBuffer(table.exemplars), recycleBuffer(table.exemplarIndexes)
	table.flush.reset()
}
