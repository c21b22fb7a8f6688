package aggregate

import (
	"slices"

	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	// maxLookupCount keys are looked up together: enough to overlap their cache misses, and few enough to stay cached.
	maxLookupCount = 256
	// Rough costs, by which a Table decides when to yield.
	valueNanos = 10
	rowNanos   = 150
)

// groupInput is the group that foldRule is adding to a row. It gathers the arguments at their first use, which a
// shared group may not need.
type groupInput struct {
	matches *match.RuleMatches
	group   *match.Group
	summary *groupSummary
	// One of these is set by gatherArguments.
	integers []int64
	numbers  []traceql.Number

	integerBuffer []int64
	numberBuffer  []traceql.Number
	textBuffer    [][]byte
}

func (input *groupInput) gatherArguments() {
	switch {
	case input.integers != nil || input.numbers != nil:
	case input.matches.HasIntegers():
		input.integers = input.matches.GatherIntegers(input.group, &input.integerBuffer)
	default:
		input.numbers = input.matches.GatherNumbers(input.group, &input.numberBuffer)
	}
}

// summaryParts is a set of the fields of a groupSummary.
type summaryParts uint8

const (
	partBestCandidates summaryParts = 1 << iota
	partExemplar
	partSum
	partMin
	partMax
	partValues
	partBuckets
)

// groupSummary is what the rules of a family derive from the rows of one group. The first rule that needs a part
// computes it.
type groupSummary struct {
	parts    summaryParts
	sumFlags uint8
	best     bestCandidates
	exemplar Exemplar
	sum      narrowSum
	extrema  [2]traceql.Number // The minimum and the maximum.
	values   valueChunk
	// buckets is a range of Table.summaryBuckets, for the bounds of the segment with the index bucketSegment.
	bucketStart, bucketEnd, bucketSegment uint32
}

// claimPart reports whether the caller must compute part.
func (summary *groupSummary) claimPart(part summaryParts) bool {
	isMissing := summary.parts&part == 0
	summary.parts |= part
	return isMissing
}

// selectGroup sets input to a group of its matches.
func (table *Table) selectGroup(group *match.Group) {
	input := &table.input
	input.group, input.integers, input.numbers = group, nil, nil
	for int(group.SharedNumber) >= len(table.summaries) {
		pushElement(&table.summaries, groupSummary{})
	}
	table.summaries[0].parts = 0 // That of every group that is not shared.
	input.summary = &table.summaries[group.SharedNumber]
}

// foldRule adds the matches of one rule to its segment in the selected window, and charges its budget.
func (table *Table) foldRule(matches *match.RuleMatches, candidates *Candidates) {
	if matches.Family != table.family {
		table.family, table.summaries, table.summaryBuckets = matches.Family, table.summaries[:0], table.summaryBuckets[:0]
	}
	table.input.matches = matches
	segmentIndex := table.segmentSet.resolveSegment(matches.RuleIndex)
	kind, usage := table.segmentSet.segments[segmentIndex].kind, table.segmentSet.getUsage(segmentIndex)
	for groups := range slices.Chunk(matches.Groups, maxLookupCount) {
		table.rowLookups.reset()
		for index := range groups {
			table.rowLookups.addKey(segmentIndex, groups[index].Key, uint32(groups[index].CountRows()))
		}
		table.rows.countKeys(&table.rowLookups)
		for _, index := range table.rowLookups.insertedIndexes {
			row := &table.rows.entries[table.rowLookups.lookups[index].entryIndex]
			usage.groupCount++
			usage.byteCount += groupChargeBytes + int64(row.length)
			row.stateIndex = table.createState(kind)
		}
		for index := range groups {
			rowIndex := table.rowLookups.lookups[index].entryIndex
			table.selectGroup(&groups[index])
			table.addArguments(segmentIndex, usage, rowIndex)
			table.updateExemplar(rowIndex, candidates, kind != kindCount && kind != kindDistinctSet)
			table.yielder.AddWork(rowNanos + valueNanos*(len(table.input.integers)+len(table.input.numbers)))
		}
	}
	table.countMembers(usage)
}

// createState returns the stateIndex of a new row.
func (table *Table) createState(kind valueKind) uint32 {
	switch kind {
	case kindSum:
		return table.sums.createSum()
	case kindHistogram:
		return pushElement(&table.histograms.rows, histogramRow{sumIndex: table.sums.createSum()})
	default:
		return noIndex
	}
}

// addArguments adds the arguments of input to a row.
func (table *Table) addArguments(segmentIndex uint32, usage *budgetUsage, rowIndex uint32) {
	input, stateIndex := &table.input, &table.rows.entries[rowIndex].stateIndex
	switch kind := table.segmentSet.segments[segmentIndex].kind; kind {
	case kindSum:
		table.addSum(*stateIndex)
	case kindMin, kindMax:
		if extremum := input.findExtremum(kind); *stateIndex == noIndex {
			*stateIndex = pushElement(&table.extrema, extremum)
		} else {
			table.extrema[*stateIndex] = selectExtremum(kind, table.extrema[*stateIndex], extremum)
		}
	case kindMultiset:
		*stateIndex = table.quantileValues.addGroup(*stateIndex, input)
		usage.byteCount += quantileValueChargeBytes * int64(input.group.CountRows())
	case kindHistogram:
		histogram := &table.histograms.rows[*stateIndex]
		table.addSum(histogram.sumIndex)
		usage.byteCount += bucketChargeBytes * int64(table.histograms.addBuckets(histogram, table.countBuckets(segmentIndex)))
	case kindDistinctSet:
		for _, text := range input.matches.GatherTexts(input.group, &input.textBuffer) {
			table.memberLookups.addKey(rowIndex, text, 1)
			if len(table.memberLookups.lookups) >= maxLookupCount {
				table.countMembers(usage)
			}
		}
	default: // The row has its count already.
	}
}

func (table *Table) addSum(sumIndex uint32) {
	input, summary, sum := &table.input, table.input.summary, &table.sums.sums[sumIndex]
	if summary.parts&partSum == 0 {
		input.gatherArguments()
		switch {
		case input.integers != nil:
			summary.sum, summary.sumFlags = sumIntegers(input.integers), 0
		case input.group.SharedNumber == 0 || !table.summarizeSum():
			table.sums.addNumbers(sumIndex, input.numbers)
			return
		}
		summary.parts |= partSum
	}
	sum.flags |= summary.sumFlags
	table.sums.addTerm(sum, summary.sum)
}

// summarizeSum sets the sum of the input's summary, and reports whether that fits in a narrowSum.
func (table *Table) summarizeSum() bool {
	store := &table.summarySums
	store.reset()
	store.addNumbers(store.createSum(), table.input.numbers)
	table.input.summary.sum, table.input.summary.sumFlags = store.sums[0].narrow, store.sums[0].flags
	return store.sums[0].wideIndex == noIndex
}

func (input *groupInput) findExtremum(kind valueKind) traceql.Number {
	extremum := &input.summary.extrema[kind-kindMin]
	if !input.summary.claimPart(partMin << (kind - kindMin)) {
		return *extremum
	}
	switch input.gatherArguments(); {
	case input.integers == nil:
		*extremum = input.numbers[0]
		for _, number := range input.numbers[1:] {
			*extremum = selectExtremum(kind, *extremum, number)
		}
	case kind == kindMin:
		*extremum = traceql.Number{Int: slices.Min(input.integers)}
	default:
		*extremum = traceql.Number{Int: slices.Max(input.integers)}
	}
	return *extremum
}

// countBuckets returns the nonempty buckets of input, which are valid until the next call.
func (table *Table) countBuckets(segmentIndex uint32) []bucketCount {
	input, summary, segments := &table.input, table.input.summary, table.segmentSet.segments
	if !summary.claimPart(partBuckets) && segments[segmentIndex].hasBucketsOf(&segments[summary.bucketSegment]) {
		return table.summaryBuckets[summary.bucketStart:summary.bucketEnd]
	}
	input.gatherArguments()
	buckets := table.bucketCounter.countBuckets(&segments[segmentIndex], input)
	// Only the family's first bounds are shared, which bounds the memory by the number of rows.
	if input.group.SharedNumber != 0 && summary.bucketEnd == 0 {
		summary.bucketStart, summary.bucketSegment = uint32(len(table.summaryBuckets)), segmentIndex
		table.summaryBuckets = append(table.summaryBuckets, buckets...)
		summary.bucketEnd = uint32(len(table.summaryBuckets))
	}
	return buckets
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
	table.yielder.AddWork(4 * valueNanos * len(batch.lookups))
	batch.reset()
}
