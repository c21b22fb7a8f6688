package regexpbudget

import (
	"regexp/syntax"
	"unicode/utf8"
)

// TestEstimateBoundsMemory compares these figures with the heap usage of package regexp.
const (
	patternBytes      = 1 << 10
	unicodeClassBytes = 8 << 10
	// instructionBytes includes the syntax node that an instruction can retain, and its one-pass copy.
	instructionBytes = 224
	// Package regexp adds a one-pass form to a program below maxOnePassInstructionCount. There, each
	// instruction has its own copy of the character ranges that can follow it, at onePassRangeBytes each.
	maxOnePassInstructionCount = 1000
	onePassRangeBytes          = 16
)

// programSize describes the program of a syntax tree, with its repetitions expanded.
type programSize struct {
	instructionCount int64
	// consumerCount instructions consume a character. They have consumedRangeCount ranges in total.
	consumerCount, consumedRangeCount int64
	// These count the ranges as written, without repetitions.
	asciiRangeCount, otherRangeCount int64
}

func (size *programSize) addRanges(firstRune rune, rangeCount int64) {
	if size.consumedRangeCount += rangeCount; firstRune < utf8.RuneSelf {
		size.asciiRangeCount += rangeCount
	} else {
		size.otherRangeCount += rangeCount
	}
}

func measureTree(tree *syntax.Regexp) (size programSize) {
	copyCount := int64(1)
	switch tree.Op {
	case syntax.OpLiteral:
		size.consumerCount = int64(len(tree.Rune))
		caseCount := int64(1)
		if tree.Flags&syntax.FoldCase != 0 {
			caseCount = 2
		}
		for _, character := range tree.Rune {
			size.addRanges(character, caseCount)
		}
	case syntax.OpCharClass:
		size.consumerCount = 1
		for index := 0; index < len(tree.Rune); index += 2 {
			size.addRanges(tree.Rune[index], 1)
		}
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		size.consumerCount = 1
		size.addRanges(0, 2)
	case syntax.OpConcat:
	case syntax.OpAlternate:
		size.instructionCount = int64(len(tree.Sub) - 1)
	case syntax.OpCapture:
		size.instructionCount = 2
	case syntax.OpRepeat:
		if copyCount, size.instructionCount = int64(max(tree.Min, tree.Max, 1)), 1; tree.Max > 0 {
			size.instructionCount = int64(tree.Max - tree.Min)
		}
	default:
		size.instructionCount = 1
	}
	size.instructionCount += size.consumerCount
	for _, subtree := range tree.Sub {
		operand := measureTree(subtree)
		size.instructionCount += copyCount * operand.instructionCount
		size.consumerCount += copyCount * operand.consumerCount
		size.consumedRangeCount += copyCount * operand.consumedRangeCount
		size.asciiRangeCount += operand.asciiRangeCount
		size.otherRangeCount += operand.otherRangeCount
	}
	return size
}

func (size *programSize) estimateBytes() int64 {
	rangeCount := size.asciiRangeCount + size.otherRangeCount
	if size.instructionCount < maxOnePassInstructionCount {
		// The ranges that follow one instruction are disjoint.
		maxFollowingCount := min(size.asciiRangeCount, utf8.RuneSelf) + size.otherRangeCount
		rangeCount += size.consumedRangeCount + (size.instructionCount-size.consumerCount)*maxFollowingCount
	}
	return patternBytes + size.instructionCount*instructionBytes + rangeCount*onePassRangeBytes
}
