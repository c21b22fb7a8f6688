package replace

import (
	"fmt"
	"regexp/syntax"
	"unicode/utf8"
)

// program is a compiled pattern. It is immutable.
type program struct {
	*syntax.Prog
	details []instructionDetails // By instruction.
	// joinCount is the number of instructions with several predecessors. Only those can be reached twice at one offset.
	joinCount int
	// canStartWith is false for a byte at which no match starts.
	canStartWith [256]bool
}

type instructionDetails struct {
	joinIndex int       // Below joinCount, or -1.
	asciiSet  [2]uint64 // The ASCII characters that the instruction consumes.
}

func (details *instructionDetails) hasCharacter(character byte) bool {
	return details.asciiSet[character>>6&1]>>(character&63)&1 != 0
}

func compileProgram(tree *syntax.Regexp) *program {
	compiled, err := syntax.Compile(tree.Simplify())
	if err != nil { // It accepts every parsed tree.
		panic(fmt.Sprintf("compile the regular expression %q: %v", tree, err))
	}
	result := &program{Prog: compiled, details: make([]instructionDetails, len(compiled.Inst))}
	predecessorCounts := make([]int, len(compiled.Inst))
	predecessorCounts[compiled.Start]++
	for index := range compiled.Inst {
		for _, successor := range listSuccessors(&compiled.Inst[index]) {
			predecessorCounts[successor]++
		}
	}
	for index := range compiled.Inst {
		instruction, details := &compiled.Inst[index], &result.details[index]
		if details.joinIndex = -1; predecessorCounts[index] > 1 {
			details.joinIndex, result.joinCount = result.joinCount, result.joinCount+1
		}
		for character := rune(0); consumesRune(instruction) && character < utf8.RuneSelf; character++ {
			if instruction.MatchRune(character) {
				details.asciiSet[character>>6] |= 1 << (character & 63)
			}
		}
	}
	result.addFirstBytes(uint32(compiled.Start), make([]bool, len(compiled.Inst)))
	return result
}

func consumesRune(instruction *syntax.Inst) bool { return instruction.Op >= syntax.InstRune }

func listSuccessors(instruction *syntax.Inst) []uint32 {
	switch instruction.Op {
	case syntax.InstMatch, syntax.InstFail:
		return nil
	case syntax.InstAlt:
		return []uint32{instruction.Out, instruction.Arg}
	default:
		return []uint32{instruction.Out}
	}
}

// addFirstBytes adds the bytes with which the instructions from index can start to canStartWith.
func (p *program) addFirstBytes(index uint32, isVisited []bool) {
	if isVisited[index] {
		return
	}
	isVisited[index] = true
	instruction := &p.Inst[index]
	if isMatch := instruction.Op == syntax.InstMatch; isMatch || consumesRune(instruction) {
		for code := range p.canStartWith {
			if character := byte(code); character >= utf8.RuneSelf {
				p.canStartWith[code] = utf8.RuneStart(character)
			} else if isMatch || p.details[index].hasCharacter(character) {
				p.canStartWith[code] = true
			}
		}
		return
	}
	for _, successor := range listSuccessors(instruction) {
		p.addFirstBytes(successor, isVisited)
	}
}
