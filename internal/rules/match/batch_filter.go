package match

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// selectClasses returns a copy of the positions of the rows in classes, which is valid until the next call.
func (b *BatchEvaluator) selectClasses(input nodeInput, classes classSet) []Position {
	selected := resizeBuffer(&b.selected, len(input.positions))
	b.rows.yielder.AddWork(len(selected))
	if input.classes&^classes == 0 {
		return selected[:copy(selected, input.positions)]
	}
	rowClasses, count := b.rows.classes, 0
	for _, position := range input.positions {
		selected[count] = position
		count += toInteger(rowClasses[position]&classes != 0)
	}
	return selected[:count]
}

// partitionRows moves the rows for which x is expected, true or false, to the start of positions, and counts them.
func (b *BatchEvaluator) partitionRows(x *expression, expected truth, positions []Position) int {
	if len(positions) == 0 {
		return 0
	}
	isDivisible := x.readsManyFields || (x.inputs != 0 && b.program.fields[x.field].isDuration())
	switch {
	case x.opcode == opcodeNot:
		return b.partitionRows(x.left, expected.negate(), positions)
	case isDivisible && (x.opcode == opcodeAnd || x.opcode == opcodeOr):
		count := b.partitionRows(x.left, expected, positions)
		if needsBothOperands := (x.opcode == opcodeAnd) == (expected == truthTrue); needsBothOperands {
			return b.partitionRows(x.right, expected, positions[:count])
		}
		return count + b.partitionRows(x.right, expected, positions[count:])
	}
	list, count := b.gatherConditionKeys(x, positions), 0
	entries, base := b.keyTable.beginLoop(list.keyCount, 2)
	for index, key := range list.keys {
		entry, position := entries[key], positions[index]
		if entry < base {
			b.rowEvaluator.fields.setRow(position)
			entry = base + uint32(toInteger(b.rowEvaluator.computeTruth(x) == expected))
			entries[key] = entry
		}
		positions[index] = positions[count]
		positions[count] = position
		count += int(entry - base)
	}
	return count
}

// gatherConditionKeys returns keys that are equal only for rows that give x the same result.
func (b *BatchEvaluator) gatherConditionKeys(x *expression, positions []Position) keyList {
	switch {
	case x.durationBounds != nil:
		return b.gatherDurationKeys(x.durationBounds, positions)
	case x.opcode == opcodeIsMissing && x.left.opcode == opcodeField && b.program.fields[x.left.field].intrinsic == traceql.IntrinsicParentID:
		return b.gatherRootKeys(positions)
	case x.inputs != 0 && !x.readsManyFields:
		return b.gatherKeys(x.field, positions)
	}
	keys := resizeBuffer(&b.keys, len(positions))
	for index := range keys {
		keys[index] = valueKey(index)
	}
	return keyList{keys: keys, keyCount: len(keys)}
}

// gatherKeys returns the keys of field, which are valid until other keys are gathered.
func (b *BatchEvaluator) gatherKeys(field int32, positions []Position) keyList {
	b.rows.yielder.AddWork(rowStepNanos * len(positions))
	b.rows.gatherKeys(resizeBuffer(&b.keys, len(positions)), field, positions)
	return keyList{keys: b.keys, keyCount: b.rows.countKeys()}
}

// gatherRootKeys is gatherKeys for `span:parentID = nil`. The IDs are unique, but only their presence matters.
func (b *BatchEvaluator) gatherRootKeys(positions []Position) keyList {
	b.rows.yielder.AddWork(rowStepNanos * len(positions))
	keys := resizeBuffer(&b.keys, len(positions))
	for index, position := range positions {
		keys[index] = valueKey(toInteger(b.rows.getRow(position).ParentSpanID == otlp.SpanID{}))
	}
	return keyList{keys: keys, keyCount: 2}
}

// gatherDurationKeys is gatherKeys for comparisons of the duration with constants. Durations rarely repeat, but all
// between two consecutive bounds compare alike. A key is the number of bounds up to the duration.
func (b *BatchEvaluator) gatherDurationKeys(bounds []int64, positions []Position) keyList {
	b.rows.yielder.AddWork(rowStepNanos * len(positions))
	keys, durations := resizeBuffer(&b.keys, len(positions)), b.rows.durations
	for index, position := range positions {
		duration, start := durations[position], 0
		for length := len(bounds); length > 1; length -= length / 2 { // A binary search without unpredictable branches.
			start += length / 2 * toInteger(bounds[start+length/2] <= duration)
		}
		keys[index] = valueKey(start + toInteger(bounds[start] <= duration))
	}
	return keyList{keys: keys, keyCount: len(bounds) + 1}
}

// findDurationBounds returns the ascending durations at which the result of one of comparisons can change. It returns
// nil unless each compares the duration with an integer constant.
func (c *compiler) findDurationBounds(comparisons ...*expression) (bounds []int64) {
	for _, x := range comparisons {
		if x.left.opcode != opcodeField || !c.program.fields[x.left.field].isDuration() {
			return nil
		}
		constant := x.right.constant
		if constant == nil || constant.valueType != typeNumber || constant.number.IsFloat {
			return nil
		}
		bounds = append(bounds, constant.number.Int, constant.number.Int+1) // An overflow adds a harmless bound.
	}
	slices.Sort(bounds)
	return slices.Compact(bounds)
}
