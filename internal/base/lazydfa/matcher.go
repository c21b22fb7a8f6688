package lazydfa

import "slices"

const (
	// maxMatcherBytes bounds the automata of one Matcher.
	maxMatcherBytes = 16 << 20
	// One automaton may take baseAutomatonBytes, plus automatonBytesPerPattern for each of its patterns.
	baseAutomatonBytes       = 256 << 10
	automatonBytesPerPattern = 16 << 10
	// A full Matcher discards its automata once package regexp has matched maxFallbackBytes in their stead. The states
	// thus follow changing texts, and building them again costs a fraction of those matches.
	maxFallbackBytes = 4 * maxMatcherBytes
	// Above maxPrefilterCount patterns, one search for each required text costs more than the automaton.
	maxPrefilterCount = 6
)

// Matcher holds the automata of the sets that it has matched. The zero value is usable. It is not safe for concurrent
// use, and should be long-lived.
type Matcher struct {
	// CheckDeadline, unless nil, is called regularly during costly matches. Once it has failed, results are arbitrary.
	CheckDeadline  func() error
	uncheckedSteps int
	isInterrupted  bool

	// automata holds, for each set, the automata of consecutive ranges of its patterns.
	automata                 map[*Set][]*automaton
	usedBytes, fallbackBytes int
	threads                  threadBuffers
}

// Match reports whether pattern matches text.
func (matcher *Matcher) Match(pattern *Pattern, text []byte) bool {
	var indexes [1]int32
	return len(matcher.AppendMatches(indexes[:0], &pattern.singleton, text)) > 0
}

// AppendMatches appends, in ascending order, the indexes of the patterns of set that match text.
func (matcher *Matcher) AppendMatches(indexes []int32, set *Set, text []byte) []int32 {
	canMatch := func(pattern *Pattern) bool { return pattern.canMatch(text) }
	if matcher.isInterrupted || len(set.patterns) <= maxPrefilterCount && !slices.ContainsFunc(set.patterns, canMatch) {
		return indexes
	}
	if matcher.automata == nil || matcher.fallbackBytes > maxFallbackBytes {
		*matcher = Matcher{CheckDeadline: matcher.CheckDeadline, automata: map[*Set][]*automaton{}}
	}
	automata := matcher.automata[set]
	if automata == nil {
		if matcher.isFull() {
			return matcher.appendFallbackMatches(indexes, set.patterns, 0, text)
		}
		automata = matcher.createAutomata(set.patterns, 0, maxAutomatonPatternCount)
		matcher.automata[set] = automata
	}
	for position := 0; position < len(automata); {
		automaton := automata[position]
		switch state, unread := automaton.readText(text); {
		case len(unread) == 0:
			indexes = append(indexes, state.matchedIndexes...)
		case len(automaton.patterns) > 1 && automaton.isFull():
			// The states of a set can multiply, so two halves may need far fewer.
			matcher.usedBytes -= automaton.usedBytes
			halves := matcher.createAutomata(automaton.patterns, automaton.firstIndex, (len(automaton.patterns)+1)/2)
			automata = slices.Replace(automata, position, position+1, halves...)
			matcher.automata[set] = automata
			continue
		default:
			indexes = matcher.appendFallbackMatches(indexes, automaton.patterns, automaton.firstIndex, text)
		}
		position++
	}
	return indexes
}

func (matcher *Matcher) isFull() bool { return matcher.usedBytes >= maxMatcherBytes }

// createAutomata returns one automaton for every chunkLength patterns. firstIndex is that of patterns[0] in its set.
func (matcher *Matcher) createAutomata(patterns []*Pattern, firstIndex, chunkLength int) (automata []*automaton) {
	for chunk := range slices.Chunk(patterns, chunkLength) {
		automata = append(automata, newAutomaton(matcher, chunk, firstIndex+len(automata)*chunkLength))
	}
	return automata
}

func (matcher *Matcher) appendFallbackMatches(
	indexes []int32, patterns []*Pattern, firstIndex int, text []byte,
) []int32 {
	for index, pattern := range patterns {
		if pattern.canMatch(text) && matcher.matchWithFallback(pattern, text) {
			indexes = append(indexes, int32(firstIndex+index))
		}
	}
	if matcher.isFull() {
		matcher.fallbackBytes += len(patterns) * len(text)
	}
	return indexes
}
