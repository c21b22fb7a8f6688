package lazydfa

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// Estimated bytes of memory, without transitions and threads.
const (
	automatonOverheadBytes = 1 << 10
	stateOverheadBytes     = 128
	runeTransitionBytes    = 32
)

// stateID is the offset of a state's row in automaton.transitions. It is negated if no further text can change the
// result, so one comparison per byte finds both reasons to leave the matching loop.
type stateID int32

const unknownState stateID = 0

// state is a set of threads that all have read the same text.
type state struct {
	// key holds the preceding rune's context (see findContext) and the sorted threads, as little-endian uint32 values.
	key string
	// matchedIndexes lists the patterns of the set that match if the text ends here.
	matchedIndexes []int32
}

type runeTransition struct {
	source stateID
	class  int32
}

// automaton is the lazily built DFA of consecutive patterns of a set.
type automaton struct {
	matcher    *Matcher
	patterns   []*Pattern
	firstIndex int // Of patterns[0] in the set.

	// A class is a range of runes that no instruction distinguishes. classStarts holds the first rune of each.
	classStarts []rune
	// readsContext is set if a pattern has an assertion about words or lines.
	readsContext bool
	// hasSurrogate is set if it is for any of patterns.
	hasSurrogate bool
	// columns maps an ASCII byte to its class, and any other to the last column, in which transitions stay unknown.
	columns     [256]uint8
	columnCount stateID

	start           stateID
	transitions     []stateID
	runeTransitions map[runeTransition]stateID // For the classes above ASCII.
	states          []state                    // By row of transitions. The first is unused.
	statesByKey     map[string]stateID
	usedBytes       int
}

func newAutomaton(matcher *Matcher, patterns []*Pattern, firstIndex int) *automaton {
	created := &automaton{matcher: matcher, patterns: patterns, firstIndex: firstIndex}
	created.buildClasses()
	for character := range created.columns {
		created.columns[character] = uint8(created.findClass(min(rune(character), utf8.RuneSelf)))
	}
	created.columnCount = stateID(created.columns[utf8.RuneSelf]) + 1
	threads := make([]thread, len(patterns))
	for index, pattern := range patterns {
		threads[index] = makeThread(index, uint32(pattern.program.Start))
	}
	created.restartAt(textBoundary, threads)
	return created
}

// restartAt discards all states, and makes that of the sorted threads the start.
func (automaton *automaton) restartAt(context rune, threads []thread) {
	automaton.states, automaton.transitions = make([]state, 1), make([]stateID, automaton.columnCount)
	automaton.runeTransitions, automaton.statesByKey = map[runeTransition]stateID{}, map[string]stateID{}
	automaton.chargeBytes(automatonOverheadBytes + 4*len(automaton.classStarts) - automaton.usedBytes)
	automaton.start = automaton.addState(context, threads)
}

func (automaton *automaton) buildClasses() {
	const textAssertions = syntax.EmptyBeginText | syntax.EmptyEndText
	starts := []rune{0, utf8.RuneSelf}
	addedRanges := map[*rune]bool{} // The instructions of a repetition share their ranges.
	for _, pattern := range automaton.patterns {
		automaton.hasSurrogate = automaton.hasSurrogate || pattern.hasSurrogate
		for _, instruction := range pattern.program.Inst {
			switch runes := instruction.Rune; {
			case instruction.Op == syntax.InstEmptyWidth && syntax.EmptyOp(instruction.Arg)&^textAssertions != 0:
				automaton.readsContext = true
			case len(runes) == 1:
				starts = append(starts, runes[0], runes[0]+1)
				if syntax.Flags(instruction.Arg)&syntax.FoldCase != 0 {
					for folded := unicode.SimpleFold(runes[0]); folded != runes[0]; folded = unicode.SimpleFold(folded) {
						starts = append(starts, folded, folded+1)
					}
				}
			case len(runes) > 1 && !addedRanges[&runes[0]]:
				addedRanges[&runes[0]] = true
				for bounds := range slices.Chunk(runes, 2) {
					starts = append(starts, bounds[0], bounds[1]+1)
				}
			}
		}
	}
	if automaton.readsContext {
		starts = append(starts, '\n', '\n'+1, '0', '9'+1, 'A', 'Z'+1, '_', '_'+1, 'a', 'z'+1)
	}
	slices.Sort(starts)
	automaton.classStarts = slices.Clone(slices.Compact(starts))
}

func (automaton *automaton) findClass(character rune) int32 {
	nextClass, _ := slices.BinarySearch(automaton.classStarts, character+1)
	return int32(nextClass - 1)
}

// findContext returns the same rune for all characters after which the patterns' assertions behave alike.
func (automaton *automaton) findContext(character rune) rune {
	switch {
	case automaton.readsContext && character == '\n':
		return '\n'
	case automaton.readsContext && syntax.IsWordChar(character):
		return 'a'
	default:
		return ' '
	}
}

func (automaton *automaton) chargeBytes(byteCount int) {
	automaton.usedBytes += byteCount
	automaton.matcher.usedBytes += byteCount
}

// isFull reports whether the automaton may build no further transition.
func (automaton *automaton) isFull() bool {
	return automaton.hasSurrogate ||
		automaton.usedBytes >= baseAutomatonBytes+automatonBytesPerPattern*len(automaton.patterns)
}

// readText returns the state that decides text. If a transition is unknown and may not be built, it returns the state
// before it, and the nonempty remainder of text. The state is valid until the next call.
func (automaton *automaton) readText(text []byte) (last *state, unread []byte) {
	id := automaton.start
	for offset := 0; id > 0 && offset < len(text); {
		source, transitions := id, automaton.transitions
		for ; id > 0 && offset < len(text); offset++ {
			source, id = id, transitions[int(id)+int(automaton.columns[text[offset]])]
		}
		if id != unknownState {
			break
		}
		character, size := utf8.DecodeRune(text[offset-1:])
		if id = automaton.findTransition(source, character); id == unknownState {
			return &automaton.states[source/automaton.columnCount], text[offset-1:]
		}
		offset += size - 1
	}
	return &automaton.states[max(id, -id)/automaton.columnCount], nil
}

// advanceThreads is threadBuffers.advanceThreads, and charges its steps.
func (automaton *automaton) advanceThreads(key string, character rune) []thread {
	buffers := &automaton.matcher.threads
	threads := buffers.advanceThreads(automaton.patterns, key, character)
	automaton.matcher.ChargeSteps(buffers.stepCount)
	buffers.stepCount = 0
	return threads
}

// findTransition returns the state after character, if that is not in transitions. It builds an unknown one.
func (automaton *automaton) findTransition(source stateID, character rune) stateID {
	transition := runeTransition{source: source, class: automaton.findClass(character)}
	target := automaton.runeTransitions[transition]
	if target != unknownState || automaton.isFull() || automaton.matcher.isFull() || automaton.matcher.isInterrupted {
		return target
	}
	sourceKey := automaton.states[source/automaton.columnCount].key
	threads := automaton.advanceThreads(sourceKey, character)
	target = automaton.addState(automaton.findContext(character), threads)
	if character < utf8.RuneSelf {
		automaton.transitions[int32(source)+transition.class] = target
	} else {
		automaton.runeTransitions[transition] = target
		automaton.chargeBytes(runeTransitionBytes)
	}
	return target
}

// addState returns the ID of the state of the sorted threads, and creates that state if it is new.
func (automaton *automaton) addState(context rune, threads []thread) stateID {
	buffers := &automaton.matcher.threads
	key := buffers.encodeKey(context, threads)
	isFinal := true
	for _, thread := range threads {
		program := automaton.patterns[thread.getPatternIndex()].program
		isFinal = isFinal && program.Inst[thread.getCounter()].Op == syntax.InstMatch
	}
	if id := automaton.statesByKey[string(key)]; id != unknownState {
		return id
	}
	id, created := stateID(len(automaton.transitions)), state{key: string(key)}
	if isFinal {
		id = -id
	}
	for _, thread := range buffers.advanceThreads(automaton.patterns, created.key, textBoundary) {
		created.matchedIndexes = append(created.matchedIndexes, int32(automaton.firstIndex+thread.getPatternIndex()))
	}
	automaton.states, automaton.statesByKey[created.key] = append(automaton.states, created), id
	automaton.transitions = append(automaton.transitions, make([]stateID, automaton.columnCount)...)
	wordCount := int(automaton.columnCount) + len(created.matchedIndexes)
	automaton.chargeBytes(stateOverheadBytes + len(created.key) + 4*wordCount)
	return id
}
