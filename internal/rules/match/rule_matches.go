package match

import "github.com/spanfold/spanfold/internal/rules/traceql"

// Position is an index in the rowIndexes of one call of BatchEvaluator.Evaluate.
type Position uint16

// RuleMatches is one rule's input from many rows. It is read-only, and may share its memory with those of other rules.
type RuleMatches struct {
	RuleIndex int // Index in Program.Rules.
	RowCount  int
	// Groups are nonempty. Several may have the same key.
	Groups []Group
	// Family, unless 0, numbers a set of rules of this call with one grouping and one argument. They are adjacent in
	// the result. Their groups with the same nonzero SharedNumber have the same rows and arguments.
	Family int

	// positions holds the rows of the groups without a SharedNumber, and sharedPositions those of the others.
	positions, sharedPositions []Position
	arguments
}

// Group is a set of rows with one Match.GroupKey.
type Group struct {
	Key          []byte
	SharedNumber uint32 // At most the number of rows.
	start, end   uint32
}

// CountRows returns the number of the group's rows.
func (group *Group) CountRows() int { return int(group.end - group.start) }

// arguments holds Match.Number or Match.Text in one of its lists, unless the function has no argument.
type arguments struct {
	integers []int64
	floats   []float64
	numbers  []traceql.Number
	texts    [][]byte
	// isColumn says that the list is indexed by Position. Otherwise it is parallel to RuleMatches.positions.
	isColumn bool
}

// SingleMatch is the memory in which Describe presents a Match as the only row of a batch.
type SingleMatch struct {
	matches   RuleMatches
	positions [1]Position
	groups    [1]Group
	numbers   [1]traceql.Number
	texts     [1][]byte
}

// Describe returns matches that are valid until the next call.
func (single *SingleMatch) Describe(input *Match) *RuleMatches {
	single.groups[0], single.numbers[0], single.texts[0] = Group{Key: input.GroupKey, end: 1}, input.Number, input.Text
	matches := &single.matches
	matches.RuleIndex, matches.RowCount, matches.Groups, matches.positions = input.RuleIndex, 1, single.groups[:], single.positions[:]
	matches.numbers, matches.texts = single.numbers[:], single.texts[:]
	return matches
}

// GetPositions returns the rows of one of Groups. The other methods list their arguments in this order.
func (matches *RuleMatches) GetPositions(group *Group) []Position {
	if group.SharedNumber != 0 {
		return matches.sharedPositions[group.start:group.end]
	}
	return matches.positions[group.start:group.end]
}

func gatherArguments[T any](matches *RuleMatches, group *Group, list []T, buffer *[]T) []T {
	if !matches.isColumn {
		return list[group.start:group.end]
	}
	positions := matches.GetPositions(group)
	gathered := resizeBuffer(buffer, len(positions))
	for index, position := range positions {
		gathered[index] = list[position]
	}
	return gathered
}

// HasIntegers reports whether the arguments are known to be int64 values, so that GatherIntegers may be called.
func (matches *RuleMatches) HasIntegers() bool { return matches.integers != nil }

// GatherIntegers returns the arguments of a group. The result is read-only, and may be in buffer.
func (matches *RuleMatches) GatherIntegers(group *Group, buffer *[]int64) []int64 {
	return gatherArguments(matches, group, matches.integers, buffer)
}

// GatherNumbers is GatherIntegers for a numeric function without HasIntegers.
func (matches *RuleMatches) GatherNumbers(group *Group, buffer *[]traceql.Number) []traceql.Number {
	if matches.floats == nil {
		return gatherArguments(matches, group, matches.numbers, buffer)
	}
	positions := matches.GetPositions(group)
	gathered := resizeBuffer(buffer, len(positions))
	for index, position := range positions {
		gathered[index] = traceql.Number{IsFloat: true, Float: matches.floats[position]}
	}
	return gathered
}

// GatherTexts is GatherIntegers for count_distinct_over_time.
func (matches *RuleMatches) GatherTexts(group *Group, buffer *[][]byte) [][]byte {
	return gatherArguments(matches, group, matches.texts, buffer)
}

// MeasureTexts returns the bytes of all arguments of count_distinct_over_time, and 0 for another function.
func (matches *RuleMatches) MeasureTexts() (byteCount int) {
	if !matches.isColumn {
		for _, text := range matches.texts {
			byteCount += len(text)
		}
		return byteCount
	}
	for index := 0; matches.texts != nil && index < len(matches.Groups); index++ {
		for _, position := range matches.GetPositions(&matches.Groups[index]) {
			byteCount += len(matches.texts[position])
		}
	}
	return byteCount
}
