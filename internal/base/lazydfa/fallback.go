package lazydfa

import (
	"regexp/syntax"
	"slices"
)

const (
	// matchInPieces reads firstUncachedRuneCount runes without states, and after each full automaton twice as many as before.
	// Building states that the text never reaches again thus takes a fraction of the time.
	firstUncachedRuneCount = 4096
	// A repetition of at least minLongRepetitionCount may keep as many threads active, for which package regexp is slow.
	// It then matches only up to maxLongRepetitionSteps.
	minLongRepetitionCount = 64
	maxLongRepetitionSteps = 1 << 16
)

// matchWithFallback matches a text that needs a state beyond the matcher's memory limits.
func (matcher *Matcher) matchWithFallback(pattern *Pattern, text []byte) bool {
	stepCount := len(pattern.program.Inst) * len(text)
	isShort := stepCount <= maxLongRepetitionSteps || stepCount <= maxUncheckedSteps && !pattern.hasLongRepetition
	if (isShort || pattern.hasSurrogate) && pattern.getRegexp() != nil {
		return matcher.matchWithRegexp(pattern, text)
	}
	temporary := &Matcher{CheckDeadline: matcher.CheckDeadline}
	isMatch := matcher.ChargeSteps(maxUncheckedSteps) && temporary.matchInPieces(pattern, text)
	matcher.isInterrupted = matcher.isInterrupted || temporary.isInterrupted
	return isMatch
}

// matchInPieces alternates between a bitsetMatcher and an empty automaton, which it uses until that is full. A text that
// stays among few states thus takes one lookup per byte, however many states precede those.
func (matcher *Matcher) matchInPieces(pattern *Pattern, text []byte) bool {
	automaton := newAutomaton(matcher, pattern.singleton.patterns, 0)
	bitset := newBitsetMatcher(automaton)
	last, _ := automaton.readText(nil)
	for runeCount := firstUncachedRuneCount; len(text) > 0; runeCount *= 2 {
		context, threads, unread := bitset.readRunes(last.key, text, runeCount)
		if matcher.isInterrupted {
			return false
		}
		automaton.restartAt(context, threads)
		last, text = automaton.readText(unread)
	}
	return len(last.matchedIndexes) > 0
}

// hasLongRepetition reports whether counted repetitions copy a part of tree at least minCount times.
func hasLongRepetition(tree *syntax.Regexp, minCount int) bool {
	if tree.Op == syntax.OpRepeat {
		copyCount := max(tree.Min, tree.Max, 1)
		minCount = (minCount + copyCount - 1) / copyCount
	}
	return minCount == 1 || slices.ContainsFunc(tree.Sub, func(subtree *syntax.Regexp) bool {
		return hasLongRepetition(subtree, minCount)
	})
}

// findBarriers marks each instruction that is the loop of a (?s).* which all lower instructions must pass to reach the
// match. A thread there accepts whatever the threads at those instructions do. It returns nil if there is none.
func findBarriers(program *syntax.Prog) (isBarrier []bool) {
	maxTarget := uint32(0) // Of the lower instructions.
	for index, instruction := range program.Inst {
		counter := uint32(index)
		if instruction.Op == syntax.InstRuneAny && instruction.Out == counter+1 && maxTarget <= counter+1 {
			if loop := program.Inst[counter+1]; loop.Op == syntax.InstAlt && (loop.Out == counter || loop.Arg == counter) {
				if isBarrier == nil {
					isBarrier = make([]bool, len(program.Inst))
				}
				isBarrier[counter+1] = true
			}
		}
		if maxTarget = max(maxTarget, instruction.Out); instruction.Op == syntax.InstAlt {
			maxTarget = max(maxTarget, instruction.Arg)
		}
	}
	return isBarrier
}
