package aggregate

import (
	"encoding/binary"
	"slices"

	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	// maxLookupCount keys are looked up together: enough to overlap their cache misses, and few enough to stay cached.
	maxLookupCount = 256
	// Rough costs, by which a Table decides when to yield.
	valueNanos = 20
	rowNanos   = 150
)

// foldRule adds the matches of one rule to its segment in the selected window, and charges its budget.
func (table *Table) foldRule(matches *match.RuleMatches, candidates *Candidates) {
	segmentIndex := table.segmentSet.resolveSegment(matches.RuleIndex)
	segment, usage := &table.segmentSet.segments[segmentIndex], table.segmentSet.getUsage(segmentIndex)
	for groups := range slices.Chunk(matches.Groups, maxLookupCount) {
		table.rowLookups.reset()
		for _, group := range groups {
			table.rowLookups.addKey(segmentIndex, group.Key, group.End-group.Start)
		}
		table.rows.countKeys(&table.rowLookups)
		for _, index := range table.rowLookups.insertedIndexes {
			row := &table.rows.entries[table.rowLookups.lookups[index].entryIndex]
			usage.groupCount++
			usage.byteCount += groupChargeBytes + int64(row.length)
			switch segment.kind {
			case kindSum, kindHistogram:
				row.stateIndex = table.sums.createSum()
			case kindMin, kindMax:
				row.stateIndex = pushElement(&table.extrema, matches.Numbers[groups[index].Start])
			default: // The kind does not use stateIndex.
			}
		}
		for index, group := range groups {
			rowIndex := table.rowLookups.lookups[index].entryIndex
			var numbers []traceql.Number
			if segment.kind == kindDistinctSet {
				table.addTexts(usage, rowIndex, matches.Texts[group.Start:group.End])
			} else if segment.kind != kindCount {
				numbers = matches.Numbers[group.Start:group.End]
				table.addNumbers(segment, usage, rowIndex, numbers)
			}
			table.updateExemplar(rowIndex, candidates, matches.Positions[group.Start:group.End], numbers)
			table.yielder.AddWork(rowNanos + valueNanos*int(group.End-group.Start))
		}
	}
	table.countMembers(usage)
}

func (table *Table) addNumbers(segment *segment, usage *budgetUsage, rowIndex uint32, numbers []traceql.Number) {
	switch stateIndex := table.rows.entries[rowIndex].stateIndex; segment.kind {
	case kindSum:
		table.sums.addNumbers(stateIndex, numbers)
	case kindMin, kindMax:
		extremum := table.extrema[stateIndex]
		for _, number := range numbers {
			extremum = selectExtremum(segment.kind, extremum, number)
		}
		table.extrema[stateIndex] = extremum
	case kindMultiset:
		for _, number := range numbers {
			number = number.Normalize()
			value := quantileValue{key: encodeIntegerKey(number.Int), rowIndex: rowIndex, payload: payloadInteger}
			if number.Wide != nil {
				value.key, value.payload = uint64(len(table.wideValues)), payloadWide
				pushBytes(&table.wideValues, insertLengthPrefix(appendNumberKey(nil, number), 0))
			} else if number.IsFloat {
				value.key, value.payload = encodeFloatKey(number.Float), payloadFloat
			}
			pushElement(&table.quantileValues, value)
		}
		usage.byteCount += quantileValueChargeBytes * int64(len(numbers))
	default:
		table.sums.addNumbers(stateIndex, numbers)
		table.addBuckets(segment, usage, rowIndex, numbers)
	}
}

func (table *Table) addTexts(usage *budgetUsage, rowIndex uint32, texts [][]byte) {
	for _, text := range texts {
		table.memberLookups.addKey(rowIndex, text, 1)
		if len(table.memberLookups.lookups) >= maxLookupCount {
			table.countMembers(usage)
		}
	}
}

// addBuckets counts the numbers of each bucket first, so that a bucket is looked up about once per call.
func (table *Table) addBuckets(segment *segment, usage *budgetUsage, rowIndex uint32, numbers []traceql.Number) {
	batch := &table.memberLookups
	for _, number := range numbers {
		code := segment.computeBucketCode(number)
		hint := &table.bucketHints[uint8(code)]
		if index := int(*hint); index < len(batch.lookups) {
			if lookup := &batch.lookups[index]; lookup.parent == rowIndex && uint32(lookup.readWord(0)) == code {
				lookup.count++
				continue
			}
		}
		if len(batch.lookups) >= maxLookupCount {
			table.countMembers(usage)
		}
		var bucketKey [bucketKeyBytes]byte
		*hint = uint8(len(batch.lookups))
		batch.addKey(rowIndex, binary.LittleEndian.AppendUint32(bucketKey[:0], code), 1)
	}
}

// countMembers applies and empties memberLookups, all of which belong to the rule version of usage.
func (table *Table) countMembers(usage *budgetUsage) {
	batch := &table.memberLookups
	if len(batch.lookups) == 0 {
		return
	}
	table.members.countKeys(batch)
	for _, index := range batch.insertedIndexes {
		usage.byteCount += memberChargeBytes + int64(batch.lookups[index].length)
	}
	table.yielder.AddWork(valueNanos * len(batch.lookups))
	batch.reset()
}
