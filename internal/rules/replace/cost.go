package replace

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

const (
	// MaxStepsPerByte limits the sum of StepsPerByte over the replacements of one expression.
	MaxStepsPerByte = 128
	// capturesPerStep is the number of capture offsets that findMatch resets in the time of one step.
	capturesPerStep = 16
)

// countStepsPerByte returns an upper bound on the steps of one pass over a text, per byte.
//
// A Matcher runs an instruction once per offset, and only if it follows the start or an instruction that has consumed
// the previous character, without another consuming instruction between them. So `[0-9a-f]{32}` takes a step per
// repetition, but a literal only one per occurrence of its most frequent character.
func (p *program) countStepsPerByte() int {
	// A non-ASCII character has at least 2 bytes.
	stepCount := (p.countStepsAfter(func(index int) bool { return consumesNonASCII(&p.Inst[index]) }) + 1) / 2
	for character := range byte(utf8.RuneSelf) {
		stepCount = max(stepCount, p.countStepsAfter(func(index int) bool { return p.details[index].hasCharacter(character) }))
	}
	return stepCount + p.NumCap/capturesPerStep
}

// countStepsAfter returns the steps at an offset whose previous character the instructions with consumesCharacter accept.
func (p *program) countStepsAfter(consumesCharacter func(index int) bool) (stepCount int) {
	pending, isVisited := []uint32{uint32(p.Start)}, make([]bool, len(p.Inst))
	for index := range p.Inst {
		if consumesRune(&p.Inst[index]) && consumesCharacter(index) {
			pending = append(pending, p.Inst[index].Out)
		}
	}
	for ; stepCount < len(pending); stepCount++ {
		if index := pending[stepCount]; !isVisited[index] && !consumesRune(&p.Inst[index]) {
			isVisited[index], pending = true, append(pending, listSuccessors(&p.Inst[index])...)
		}
	}
	return stepCount
}

func consumesNonASCII(instruction *syntax.Inst) bool {
	isNonASCII := func(character rune) bool { return character >= utf8.RuneSelf }
	if len(instruction.Rune) == 1 && syntax.Flags(instruction.Arg)&syntax.FoldCase != 0 {
		folded := unicode.SimpleFold(instruction.Rune[0]) // The case variants of k and s include a non-ASCII character.
		return isNonASCII(instruction.Rune[0]) || isNonASCII(folded) || isNonASCII(unicode.SimpleFold(folded))
	}
	return slices.ContainsFunc(instruction.Rune, isNonASCII)
}
