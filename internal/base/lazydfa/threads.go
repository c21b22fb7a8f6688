package lazydfa

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
)

// thread is a position in the nondeterministic program of one pattern of an automaton: the pattern's index, then a
// program counter of counterBits. Package syntax limits a program to 128 MiB, which is below 2^22 instructions.
type thread uint32

const (
	counterBits              = 24
	maxAutomatonPatternCount = 1 << (32 - counterBits)
	// textBoundary is the rune before the start and after the end of a text, as in syntax.EmptyOpContext.
	textBoundary rune = -1
)

func makeThread(patternIndex int, counter uint32) thread {
	return thread(patternIndex)<<counterBits | thread(counter)
}

func readThread(key string) thread { return thread(binary.LittleEndian.Uint32([]byte(key[:4]))) }

func (t thread) getPatternIndex() int { return int(t >> counterBits) }
func (t thread) getCounter() uint32   { return uint32(t) & (1<<counterBits - 1) }

// threadBuffers is the working memory for building states.
type threadBuffers struct {
	key      []byte
	advanced []thread
	pending  []uint32 // Program counters.
	// An instruction has been visited if its element of visitGenerations equals generation.
	visitGenerations []uint64
	generation       uint64
	stepCount        int // The instructions visited since the caller reset it.
}

// encodeKey returns a state.key, which is valid until the next call.
func (buffers *threadBuffers) encodeKey(context rune, threads []thread) []byte {
	buffers.key = binary.LittleEndian.AppendUint32(buffers.key[:0], uint32(context))
	for _, thread := range threads {
		buffers.key = binary.LittleEndian.AppendUint32(buffers.key, uint32(thread))
	}
	return buffers.key
}

// advanceThreads returns the sorted threads that follow from a state.key after character. For textBoundary, those are
// one thread for each matching pattern. The result is valid until the next call.
func (buffers *threadBuffers) advanceThreads(patterns []*Pattern, key string, character rune) []thread {
	assertions := syntax.EmptyOpContext(rune(readThread(key)), character)
	buffers.advanced = buffers.advanced[:0]
	for key = key[4:]; len(key) > 0; {
		patternIndex := readThread(key).getPatternIndex()
		isBarrier := patterns[patternIndex].isBarrier
		buffers.pending = buffers.pending[:0]
		for ; len(key) > 0 && readThread(key).getPatternIndex() == patternIndex; key = key[4:] {
			counter := readThread(key).getCounter()
			if isBarrier != nil && isBarrier[counter] {
				buffers.pending = buffers.pending[:0]
			}
			buffers.pending = append(buffers.pending, counter)
		}
		buffers.advancePattern(patterns[patternIndex].program, patternIndex, assertions, character)
		buffers.stepCount += len(buffers.pending)
	}
	slices.Sort(buffers.advanced)
	return slices.Compact(buffers.advanced)
}

// advancePattern follows the instructions that consume no rune from the pending counters, and appends a thread to
// advanced for each instruction that consumes character. assertions are those that hold before character.
func (buffers *threadBuffers) advancePattern(
	program *syntax.Prog, patternIndex int, assertions syntax.EmptyOp, character rune,
) {
	if len(buffers.visitGenerations) < len(program.Inst) {
		buffers.visitGenerations = make([]uint64, len(program.Inst))
	}
	buffers.generation++
	start := len(buffers.advanced)
	for index := 0; index < len(buffers.pending); index++ {
		counter := buffers.pending[index]
		if buffers.visitGenerations[counter] == buffers.generation {
			continue
		}
		buffers.visitGenerations[counter] = buffers.generation
		switch instruction := &program.Inst[counter]; instruction.Op {
		case syntax.InstMatch: // The pattern matches whatever follows, so its other threads are irrelevant.
			buffers.advanced = append(buffers.advanced[:start], makeThread(patternIndex, counter))
			return
		case syntax.InstAlt, syntax.InstAltMatch:
			buffers.pending = append(buffers.pending, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			buffers.pending = append(buffers.pending, instruction.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^assertions == 0 {
				buffers.pending = append(buffers.pending, instruction.Out)
			}
		default: // InstFail has no runes.
			if instruction.MatchRune(character) {
				buffers.advanced = append(buffers.advanced, makeThread(patternIndex, instruction.Out))
			}
		}
	}
}
