package match

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The traversal only lists each rule's rows. This file then does, once for all rules, the work that they have in common:
//
//   - Rules with one argument read it from one column.
//   - Rules with one grouping number its groups, and build their keys, once.
//   - A family has both in common. A group in which a rule has all the rows of its family is shared, so that a table
//     can also sum, count and sort its arguments once.
//
// journal/shared-rules.md has the gain of each.

const (
	// An argument gets a column if its rules have at least one row in maxColumnSparsity.
	maxColumnSparsity = 8
	// A family shares groups if its rules have minFamilyOverlap times as many rows as their union.
	minFamilyOverlap = 2
	// findUnion scans the marks of all rows if its rules have at least one row in maxMarkSparsity.
	maxMarkSparsity = 4
	wordBytes       = 8
)

// matchedRule is a rule whose filter is true at positions.
type matchedRule struct {
	output    *output
	positions []Position // Read-only.
	arguments arguments
}

// groupNumbering holds the groups of the rows that the rules of one grouping have matched.
type groupNumbering struct {
	numbers []valueKey // By position: an index in keys.
	keys    [][]byte
	// shared holds, by index in keys, the rows of the current family. It is valid for the groups that have any.
	shared []Group
}

// forEachRun calls visit for each maximal run of rules that have the same key.
func forEachRun(rules []matchedRule, getKey func(*output) int32, visit func([]matchedRule)) {
	for start, end := 0, 0; start < len(rules); start = end {
		for end < len(rules) && getKey(rules[end].output) == getKey(rules[start].output) {
			end++
		}
		visit(rules[start:end])
	}
}

func getArgumentID(o *output) int32 { return o.argumentID }
func getGrouping(o *output) int32   { return o.grouping }

// buildResults turns matchedRules into results.
func (b *BatchEvaluator) buildResults() {
	slices.SortFunc(b.matchedRules, func(left, right matchedRule) int {
		return cmp.Compare(left.output.argumentID, right.output.argumentID)
	})
	forEachRun(b.matchedRules, getArgumentID, b.evaluateArgument)
	b.matchedRules = slices.DeleteFunc(b.matchedRules, func(rule matchedRule) bool { return len(rule.positions) == 0 })
	slices.SortFunc(b.matchedRules, func(left, right matchedRule) int {
		if left.output.grouping != right.output.grouping {
			return cmp.Compare(left.output.grouping, right.output.grouping)
		}
		if left.output.argumentID != right.output.argumentID {
			return cmp.Compare(left.output.argumentID, right.output.argumentID)
		}
		return len(left.positions) - len(right.positions) // Equal lists become adjacent.
	})
	forEachRun(b.matchedRules, getGrouping, b.addGroupingResults)
}

func countMatchedRows(rules []matchedRule) (rowCount int) {
	for index := range rules {
		rowCount += len(rules[index].positions)
	}
	return rowCount
}

// findUnion returns the distinct rows of rules, which are valid until the next call.
func (b *BatchEvaluator) findUnion(rules []matchedRule) []Position {
	rowCount, count := len(b.rows.rowIndexes), 0
	union := resizeBuffer(&b.union, rowCount+wordBytes)
	for index := range rules {
		if positions := rules[index].positions; len(rules) == 1 || len(positions) == rowCount {
			return union[:copy(union, positions)]
		}
	}
	marks, isSparse := &b.marks, maxMarkSparsity*countMatchedRows(rules) < rowCount
	for index := range rules {
		positions := rules[index].positions
		switch {
		case index > 0 && areListsEqual(positions, rules[index-1].positions):
			continue
		case isSparse:
			for _, position := range positions {
				union[count] = position
				count += int(1 - marks[position])
				marks[position] = 1
			}
		default:
			for _, position := range positions {
				marks[position] = 1
			}
		}
		b.rows.yielder.AddWork(len(positions))
	}
	if isSparse {
		for _, position := range union[:count] {
			marks[position] = 0
		}
		return union[:count]
	}
	for start := 0; start < rowCount; start += wordBytes {
		// The multiplication moves the low bit of each byte to the top byte.
		mask := byte(binary.LittleEndian.Uint64(marks[start:]) * 0x0102040810204080 >> 56)
		target, offsets, first := (*[wordBytes]Position)(union[count:]), &setBitOffsets[mask], Position(start)
		target[0], target[1], target[2], target[3] = first+offsets[0], first+offsets[1], first+offsets[2], first+offsets[3]
		target[4], target[5], target[6], target[7] = first+offsets[4], first+offsets[5], first+offsets[6], first+offsets[7]
		count += bits.OnesCount8(mask)
	}
	clear(marks[:rowCount])
	return union[:count]
}

// setBitOffsets lists the indexes of the set bits of each byte.
var setBitOffsets = func() (table [256][wordBytes]Position) {
	for mask := range table {
		for index, remaining := 0, uint8(mask); remaining != 0; index, remaining = index+1, remaining&(remaining-1) {
			table[mask][index] = Position(bits.TrailingZeros8(remaining))
		}
	}
	return table
}()

// areListsEqual is slices.Equal at the speed of a comparison of strings.
func areListsEqual(left, right []Position) bool {
	getBytes := func(list []Position) string {
		return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(list))), len(list)*int(unsafe.Sizeof(list[0])))
	}
	return getBytes(left) == getBytes(right)
}

// evaluateArgument gives rules with one argument a column of it, and removes their rows that have no valid one. If
// they have few rows, it adds their results instead, and removes all rows.
func (b *BatchEvaluator) evaluateArgument(rules []matchedRule) {
	first := rules[0].output
	var column arguments
	switch {
	case first.argument == nil || b.isFull():
		return
	case b.isDurationArgument(first):
		column = arguments{integers: b.rows.durations, isColumn: true}
	case maxColumnSparsity*countMatchedRows(rules) < len(b.rows.rowIndexes):
		for index := 0; index < len(rules) && !b.isFull(); index++ {
			b.appendRuleMatches(rules[index].output, append(b.selected[:0], rules[index].positions...))
			rules[index].positions = nil
		}
		return
	default:
		union, evaluated := b.findUnion(rules), &b.evaluatedArguments
		evaluated.positions, evaluated.numbers, evaluated.texts = evaluated.positions[:0], evaluated.numbers[:0], evaluated.texts[:0]
		b.addRows(evaluated, first, b.removeRowsWithoutArgument(first.argument, union))
		if b.isFull() {
			return
		}
		column = b.buildColumn(evaluated, first.isText)
		if len(evaluated.positions) < len(union) {
			b.retainRows(rules, evaluated.positions)
		}
	}
	for index := range rules {
		rules[index].arguments = column
	}
}

// buildColumn returns the most compact column that holds the arguments of evaluated.
func (b *BatchEvaluator) buildColumn(evaluated *RuleMatches, isText bool) arguments {
	rowCount, floatCount, wideCount := len(b.rows.rowIndexes), 0, 0
	for index := range evaluated.numbers {
		floatCount += toInteger(evaluated.numbers[index].IsFloat)
		wideCount += toInteger(evaluated.numbers[index].Wide != nil)
	}
	column := arguments{isColumn: true}
	switch {
	case isText:
		column.texts = scatterValues(b.texts.allocate(rowCount), evaluated.positions, evaluated.texts, func(text *[]byte) []byte { return *text })
	case floatCount == 0:
		column.integers = scatterValues(b.integers.allocate(rowCount), evaluated.positions, evaluated.numbers,
			func(number *traceql.Number) int64 { return number.Int })
	case floatCount == len(evaluated.numbers) && wideCount == 0:
		column.floats = scatterValues(b.floats.allocate(rowCount), evaluated.positions, evaluated.numbers,
			func(number *traceql.Number) float64 { return number.Float })
	default:
		column.numbers = scatterValues(b.numbers.allocate(rowCount), evaluated.positions, evaluated.numbers,
			func(number *traceql.Number) traceql.Number { return *number })
	}
	return column
}

func scatterValues[From, To any](column []To, positions []Position, values []From, convert func(*From) To) []To {
	for index, position := range positions {
		column[position] = convert(&values[index])
	}
	return column
}

// retainRows removes the rows of rules that are not in retained.
func (b *BatchEvaluator) retainRows(rules []matchedRule, retained []Position) {
	entries, base := b.keyTable.beginLoop(len(b.rows.rowIndexes), 1)
	for _, position := range retained {
		entries[position] = base
	}
	for index := 0; index < len(rules) && !b.isFull(); index++ {
		rule, count := &rules[index], 0
		selected := resizeBuffer(&b.selected, len(rule.positions))
		for _, position := range rule.positions {
			selected[count] = position
			count += toInteger(entries[position] == base)
		}
		if count < len(rule.positions) {
			rule.positions = b.positions.clone(selected[:count])
		}
		b.rows.yielder.AddWork(len(selected))
	}
}

// addGroupingResults adds the results of rules with one grouping.
func (b *BatchEvaluator) addGroupingResults(rules []matchedRule) {
	if b.isFull() {
		return
	}
	first, union := rules[0].output, b.findUnion(rules)
	ranges := b.sortByInputs(b.program.groupings[first.grouping].inputs, union)
	numbering := &b.groupNumbering
	numbers, keys := resizeBuffer(&numbering.numbers, len(b.rows.rowIndexes)), resizeBuffer(&numbering.keys, len(ranges))
	for index := 0; index < len(ranges) && !b.isFull(); index++ {
		keys[index] = b.buildKey(first, union[ranges[index].start])
	}
	if b.isFull() {
		return
	}
	if len(rules) == 1 { // The union is sorted already.
		groups := b.groups.allocate(len(ranges))
		for index, rows := range ranges {
			groups[index] = Group{Key: keys[index], start: rows.start, end: rows.end}
		}
		b.addResult(&rules[0], RuleMatches{Groups: groups, positions: b.positions.clone(union)})
		return
	}
	for index, rows := range ranges {
		for _, position := range union[rows.start:rows.end] {
			numbers[position] = valueKey(index)
		}
	}
	forEachRun(rules, getArgumentID, b.addFamilyResults)
}

// addFamilyResults adds the results of rules with one argument, whose grouping is that of groupNumbering.
func (b *BatchEvaluator) addFamilyResults(rules []matchedRule) {
	var family RuleMatches
	if len(rules) > 1 && !b.isFull() {
		if union := b.findUnion(rules); countMatchedRows(rules) >= minFamilyOverlap*len(union) {
			buckets := b.countGroups(union)
			family = RuleMatches{Family: len(b.results) + 1, sharedPositions: b.positions.clone(b.sortByBucket(b.keys, union, buckets))}
			shared := resizeBuffer(&b.groupNumbering.shared, len(b.groupNumbering.keys))
			for index, rows := range buckets {
				shared[rows.key] = Group{Key: b.groupNumbering.keys[rows.key], SharedNumber: uint32(index + 1), start: rows.start, end: rows.end}
			}
		}
	}
	for index := 0; index < len(rules) && !b.isFull(); index++ {
		if index == 0 || !areListsEqual(rules[index].positions, rules[index-1].positions) {
			b.divideIntoGroups(&family, rules[index].positions)
		} else {
			b.sharedBytes += len(family.Groups) * int(unsafe.Sizeof(Group{}))
		}
		for groupIndex := range family.Groups {
			b.sharedBytes += len(family.Groups[groupIndex].Key)
		}
		b.addResult(&rules[index], family)
	}
}

// countGroups returns a bucket for each group of positions, whose key is its number. It sets keys as findBuckets does.
func (b *BatchEvaluator) countGroups(positions []Position) []bucket {
	keys, numbers := resizeBuffer(&b.keys, len(positions)), b.groupNumbering.numbers
	b.rows.yielder.AddWork(rowStepNanos * len(positions))
	if len(b.groupNumbering.keys) == 1 {
		return append(b.buckets[:0], bucket{end: uint32(len(positions))})
	}
	for index, position := range positions {
		keys[index] = numbers[position]
	}
	return b.findBuckets(keyList{keys, len(b.groupNumbering.keys)})
}

// divideIntoGroups sets the groups of matches to those of positions.
func (b *BatchEvaluator) divideIntoGroups(matches *RuleMatches, positions []Position) {
	buckets, numbering, ownRowCount := b.countGroups(positions), &b.groupNumbering, uint32(0)
	matches.Groups = b.groups.allocate(len(buckets))
	for index, rows := range buckets {
		if rowCount := rows.end - rows.start; matches.Family != 0 && numbering.shared[rows.key].CountRows() == int(rowCount) {
			matches.Groups[index] = numbering.shared[rows.key]
		} else {
			matches.Groups[index] = Group{Key: numbering.keys[rows.key], start: ownRowCount, end: ownRowCount + rowCount}
			ownRowCount += rowCount
		}
	}
	if ownRowCount == 0 {
		return
	}
	if len(buckets) == 1 {
		matches.positions = positions
		return
	}
	sorted := b.sortByBucket(b.keys, positions, buckets)
	matches.positions = b.positions.allocate(int(ownRowCount))
	if int(ownRowCount) == len(sorted) {
		copy(matches.positions, sorted)
		return
	}
	for index, rows := range buckets {
		if group := &matches.Groups[index]; group.SharedNumber == 0 {
			copy(matches.positions[group.start:], sorted[rows.start:rows.end])
		}
	}
}

func (b *BatchEvaluator) addResult(rule *matchedRule, matches RuleMatches) {
	matches.RuleIndex, matches.RowCount, matches.arguments = int(rule.output.ruleIndex), len(rule.positions), rule.arguments
	b.results = append(b.results, matches)
	switch {
	case rule.output.isText:
		b.sharedBytes += matches.RowCount*int(unsafe.Sizeof(matches.texts[0])) + matches.MeasureTexts()
	case rule.output.retainsValues:
		b.sharedBytes += matches.RowCount * retainedValueBytes
	}
}
