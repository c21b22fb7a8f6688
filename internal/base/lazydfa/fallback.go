package lazydfa

import (
	"regexp/syntax"
	"unicode/utf8"
)

// After each full automaton, matchInPieces reads uncachedRunesPerState runes per state without one. Building states that
// the text never reaches again thus takes a fraction of the time.
const uncachedRunesPerState = 8

// matchWithFallback matches a text that needs a state beyond the matcher's memory limits.
func (matcher *Matcher) matchWithFallback(pattern *Pattern, text []byte) bool {
	isShort := len(pattern.program.Inst)*len(text) <= maxUncheckedSteps
	if (isShort || pattern.hasSurrogate) && pattern.getRegexp() != nil {
		return matcher.matchWithRegexp(pattern, text)
	}
	temporary := &Matcher{CheckDeadline: matcher.CheckDeadline}
	isMatch := matcher.chargeSteps(maxUncheckedSteps) && temporary.matchInPieces(pattern, text)
	matcher.isInterrupted = matcher.isInterrupted || temporary.isInterrupted
	return isMatch
}

// matchInPieces discards the states of its automaton whenever that is full, and continues from the current threads. A
// text that stays among few states thus takes one lookup per byte, however many states precede those.
func (matcher *Matcher) matchInPieces(pattern *Pattern, text []byte) bool {
	automaton := newAutomaton(matcher, pattern.singleton.patterns, 0)
	for {
		last, unread := automaton.readText(text)
		if len(unread) == 0 {
			return len(last.matchedIndexes) > 0
		}
		var context rune
		var threads []thread
		key := last.key
		for runeCount := uncachedRunesPerState * len(automaton.states); runeCount > 0 && len(unread) > 0; runeCount-- {
			character, size := utf8.DecodeRune(unread)
			context, threads, unread = automaton.findContext(character), automaton.advanceThreads(key, character), unread[size:]
			if matcher.isInterrupted {
				return false
			}
			key = string(matcher.threads.encodeKey(context, threads))
		}
		automaton.restartAt(context, threads)
		text = unread
	}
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
