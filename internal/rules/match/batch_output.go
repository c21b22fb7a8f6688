package match

import "github.com/spanfold/spanfold/internal/rules/traceql"

// appendRuleMatches adds the result of a rule whose filter is true at positions, which it overwrites. The rule
// shares nothing.
func (b *BatchEvaluator) appendRuleMatches(output *output, positions []Position) {
	if output.argument != nil {
		positions = b.removeRowsWithoutArgument(output.argument, positions)
	}
	if len(positions) == 0 {
		return
	}
	matches := RuleMatches{RuleIndex: int(output.ruleIndex), positions: b.positions.allocate(len(positions))[:0]}
	if output.isText {
		matches.texts = b.texts.allocate(len(positions))[:0]
	} else if output.argument != nil {
		matches.numbers = b.numbers.allocate(len(positions))[:0]
	}
	if output.selection != nil {
		b.addSelectedRows(&matches, output, positions)
	} else {
		b.addGroups(&matches, output, positions)
	}
	if len(matches.Groups) > 0 {
		matches.RowCount = len(matches.positions)
		b.results = append(b.results, matches)
	}
}

// removeRowsWithoutArgument saves grouping the rows that lack a span attribute which argument needs.
func (b *BatchEvaluator) removeRowsWithoutArgument(argument *expression, positions []Position) []Position {
	required := findRequiredField(argument)
	if required == nil || !b.program.fields[required.field].isSpanAttribute() {
		return positions
	}
	count := 0
	for index, key := range b.gatherKeys(required.field, positions).keys {
		positions[count] = positions[index]
		count += toInteger(key != absentKey)
	}
	return positions[:count]
}

func (b *BatchEvaluator) addGroups(matches *RuleMatches, output *output, positions []Position) {
	ranges := b.sortByInputs(b.program.groupings[output.grouping].inputs, positions)
	matches.Groups = b.groups.allocate(len(ranges))[:0]
	for index := 0; index < len(ranges) && !b.isFull(); index++ {
		start := len(matches.positions)
		b.addRows(matches, output, positions[ranges[index].start:ranges[index].end])
		if end := len(matches.positions); end > start {
			key := b.buildKey(output, matches.positions[start])
			matches.Groups = append(matches.Groups, Group{Key: key, start: uint32(start), end: uint32(end)})
		}
	}
}

// buildKey returns the Match.GroupKey of one row.
func (b *BatchEvaluator) buildKey(output *output, position Position) []byte {
	e := b.rowEvaluator
	e.fields.setRow(position)
	e.beginTraversal(allClasses)
	e.buildGroupKey(output.grouping, output.isLegacy, b.findLabel)
	return b.bytes.clone(e.groupKeys[output.grouping].encoded)
}

// sortByInputs reorders positions, and returns ranges in which all rows have equal keys for all of grouping.inputs.
// The result is valid until the next call.
func (b *BatchEvaluator) sortByInputs(inputs []*expression, positions []Position) []bucket {
	b.ranges = append(b.ranges[:0], bucket{end: uint32(len(positions))})
	for index := 0; index < len(inputs) && len(b.ranges) < len(positions); index++ {
		list, divided := b.gatherConditionKeys(inputs[index], positions), b.nextRanges[:0]
		for _, whole := range b.ranges {
			keys, members := list.keys[whole.start:whole.end], positions[whole.start:whole.end]
			if areAllEqual(keys) {
				divided = append(divided, whole)
				continue
			}
			buckets := b.findBuckets(keyList{keys, list.keyCount})
			copy(members, b.sortByBucket(keys, members, buckets))
			for _, part := range buckets {
				divided = append(divided, bucket{start: whole.start + part.start, end: whole.start + part.end})
			}
		}
		b.ranges, b.nextRanges = divided, b.ranges
	}
	return b.ranges
}

func areAllEqual(keys []valueKey) bool {
	for _, key := range keys {
		if key != keys[0] {
			return false
		}
	}
	return true
}

// addRows appends the rows at positions that have a valid argument, with that argument.
func (b *BatchEvaluator) addRows(matches *RuleMatches, output *output, positions []Position) {
	b.rows.yielder.AddWork(rowStepNanos * len(positions))
	switch argument := output.argument; {
	case !output.isText && argument.opcode == opcodeField && b.program.fields[argument.field].isSpanAttribute():
		var attribute value
		for _, position := range positions { // removeRowsWithoutArgument has left no absentKey.
			attribute.setParts(b.rows.batch.DecodeAttribute(b.rows.getKey(argument.field, position).getCode()))
			if attribute.isNumeric {
				matches.positions = append(matches.positions, position)
				matches.numbers = append(matches.numbers, output.getNumber(&attribute))
			}
		}
	case !output.isText && b.isScaledDuration(argument):
		var duration, scaled value
		for _, position := range positions {
			duration.setNumber(traceql.Number{Int: b.rows.durations[position]})
			if scaled.setArithmetic(argument, &duration, argument.right.constant); scaled.isNumeric {
				b.addRow(matches, output, position, output.getNumber(&scaled), nil)
			}
		}
	default:
		for _, position := range positions {
			b.rowEvaluator.fields.setRow(position)
			if number, text, isValid := b.rowEvaluator.computeArgument(output); isValid {
				b.addRow(matches, output, position, number, text)
			}
		}
	}
}

func (b *BatchEvaluator) isDurationArgument(output *output) bool {
	return !output.isText && output.argument.opcode == opcodeField && b.program.fields[output.argument.field].isDuration()
}

// isScaledDuration reports whether x applies one operator to the duration and a constant, as in `duration / 1e6`.
func (b *BatchEvaluator) isScaledDuration(x *expression) bool {
	return x.opcode == opcodeArithmetic && x.right.opcode == opcodeConstant &&
		x.left.opcode == opcodeField && b.program.fields[x.left.field].isDuration()
}

func (b *BatchEvaluator) addRow(
	matches *RuleMatches, output *output, position Position, number traceql.Number, text []byte,
) {
	matches.positions = append(matches.positions, position)
	switch {
	case output.argument == nil:
	case !output.isText:
		matches.numbers = append(matches.numbers, number)
	case !b.isFull():
		matches.texts = append(matches.texts, b.bytes.clone(text))
	}
}

// addSelectedRows makes each row a group, because its labels depend on every field of the rule's filter.
func (b *BatchEvaluator) addSelectedRows(matches *RuleMatches, output *output, positions []Position) {
	e := b.rowEvaluator
	matches.Groups = b.groups.allocate(len(positions))[:0]
	for index := 0; index < len(positions) && !b.isFull(); index++ {
		e.fields.setRow(positions[index])
		e.beginTraversal(allClasses)
		e.appendSelectedMatch(output)
		for _, found := range e.matches { // There is at most one.
			start := uint32(len(matches.positions))
			b.addRow(matches, output, positions[index], found.Number, found.Text)
			matches.Groups = append(matches.Groups, Group{Key: b.bytes.clone(found.GroupKey), start: start, end: start + 1})
		}
	}
}
