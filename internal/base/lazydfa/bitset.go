package lazydfa

import (
	"math/bits"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

const (
	// bitsetMatcher derives the edges of further threads while a rune has taken fewer than maxDerivingSteps for that.
	maxDerivingSteps = 256
	// A thread with up to maxSharedTargetCount targets shares the edges of a word that has up to maxSharedEdgeCount.
	maxSharedTargetCount = 8
	maxSharedEdgeCount   = 64
	// Fewer threads with one target keep their distances, which the other copies of a repetition may share.
	minJumpSourceCount = 6
	// Estimated bytes of an edge and of a wordEdges, and the limit of their sum.
	edgeBytes      = 32
	wordEdgesBytes = 40
	maxEdgeBytes   = 8 << 20
)

// threadBitset has one bit for each program counter. Only words[low:high] may be nonzero.
type threadBitset struct {
	words     []uint64
	low, high int
}

// addBits adds the counter firstCounter+i for each bit i of mask. firstCounter may be negative.
func (set *threadBitset) addBits(firstCounter int, mask uint64) {
	index, offset := firstCounter>>6, uint(firstCounter&63)
	set.addWord(index, mask<<offset)
	set.addWord(index+1, mask>>(64-offset))
}

func (set *threadBitset) addWord(index int, mask uint64) {
	if mask != 0 {
		set.words[index] |= mask
		set.low, set.high = min(set.low, index), max(set.high, index+1)
	}
}

func (set *threadBitset) addThreads(threads []thread) {
	for _, added := range threads {
		set.addBits(int(added.getCounter()), 1)
	}
}

func (set *threadBitset) removeAll() {
	clear(set.words[min(set.low, set.high):set.high])
	set.low, set.high = len(set.words), 0
}

func appendCounters[Counter ~uint32](counters []Counter, wordIndex int, mask uint64) []Counter {
	for ; mask != 0; mask &= mask - 1 {
		counters = append(counters, Counter(wordIndex<<6+bits.TrailingZeros64(mask)))
	}
	return counters
}

// edge advances the threads of one word that move by the same distance, as within a repetition, or that jump to the
// same target, as at its end.
type edge struct {
	sources uint64
	target  int32 // Without isJump, that of bit 0.
	isJump  bool
}

// wordEdges advances the 64 threads of one word of a threadBitset.
type wordEdges struct {
	derived uint64 // The threads whose targets are all in edges.
	edges   []edge
}

// edgeTable holds the edges for one class of runes after one context. With as many edges as the program has instructions
// it gets no more, so it is never much slower than following those.
type edgeTable struct {
	words     []wordEdges
	edgeCount int
}

type edgeTableKey struct{ context, class int32 }

// bitsetMatcher advances the threads of an automaton's only pattern without building states, up to 64 in one step.
type bitsetMatcher struct {
	automaton     *automaton
	program       *syntax.Prog
	current, next threadBitset
	barriers      []uint64 // Pattern.isBarrier by word.
	tables        map[edgeTableKey]*edgeTable
	usedBytes     int
	underived     []uint32 // The current threads that have no edges.
}

func newBitsetMatcher(automaton *automaton) *bitsetMatcher {
	pattern := automaton.patterns[0]
	wordCount := (len(pattern.program.Inst) + 63) / 64
	created := &bitsetMatcher{
		automaton: automaton, program: pattern.program, tables: map[edgeTableKey]*edgeTable{},
		current: threadBitset{words: make([]uint64, wordCount)}, next: threadBitset{words: make([]uint64, wordCount)},
		barriers: make([]uint64, wordCount),
	}
	for counter, isBarrier := range pattern.isBarrier {
		if isBarrier {
			created.barriers[counter>>6] |= 1 << (counter & 63)
		}
	}
	return created
}

// readRunes reads up to runeCount runes of text, from the state with key. It returns the new state's parts, and the
// remainder of text.
func (bitset *bitsetMatcher) readRunes(key string, text []byte, runeCount int) (context rune, threads []thread, unread []byte) {
	automaton, current := bitset.automaton, &bitset.current
	context = rune(readThread(key))
	current.removeAll()
	for key = key[4:]; len(key) > 0; key = key[4:] {
		current.addBits(int(readThread(key).getCounter()), 1)
	}
	for ; runeCount > 0 && len(text) > 0 && !automaton.matcher.isInterrupted; runeCount-- {
		character, size := utf8.DecodeRune(text)
		automaton.matcher.ChargeSteps(bitset.advanceThreads(context, character))
		context, text = automaton.findContext(character), text[size:]
	}
	for index := current.low; index < current.high; index++ {
		threads = appendCounters(threads, index, current.words[index])
	}
	return context, threads, text
}

func (bitset *bitsetMatcher) getOrAddTable(key edgeTableKey) (table *edgeTable, stepCount int) {
	if bitset.usedBytes > maxEdgeBytes {
		bitset.tables, bitset.usedBytes = map[edgeTableKey]*edgeTable{}, 0
	}
	if table = bitset.tables[key]; table != nil {
		return table, 1
	}
	table = &edgeTable{words: make([]wordEdges, len(bitset.barriers))}
	bitset.tables[key] = table
	bitset.usedBytes += stateOverheadBytes + wordEdgesBytes*len(table.words)
	return table, len(table.words)
}

// advanceThreads replaces current by the threads after character.
func (bitset *bitsetMatcher) advanceThreads(context, character rune) (stepCount int) {
	table, stepCount := bitset.getOrAddTable(edgeTableKey{context: context, class: bitset.automaton.findClass(character)})
	next, underived := &bitset.next, bitset.underived[:0]
	next.removeAll()
	for index, low := bitset.current.high-1, bitset.current.low; index >= low; index-- {
		active := bitset.current.words[index]
		if stepCount++; active == 0 {
			continue
		}
		if barriers := active & bitset.barriers[index]; barriers != 0 { // The highest one replaces all lower threads.
			active, low = active&^(1<<(bits.Len64(barriers)-1)-1), index
		}
		word := &table.words[index]
		for _, group := range word.edges {
			switch sources := active & group.sources; {
			case sources == 0:
			case group.isJump:
				next.addBits(int(group.target), 1)
			default:
				next.addBits(int(group.target), sources)
			}
		}
		stepCount += len(word.edges)
		underived = appendCounters(underived, index, active&^word.derived)
	}
	bitset.underived = underived
	stepCount += bitset.advanceUnderived(table, syntax.EmptyOpContext(context, character), character)
	bitset.current, bitset.next = bitset.next, bitset.current
	return stepCount
}

// advanceUnderived follows the instructions from each of the first underived threads, to add its edges to table, and
// then from all others at once.
func (bitset *bitsetMatcher) advanceUnderived(table *edgeTable, assertions syntax.EmptyOp, character rune) (stepCount int) {
	buffers := &bitset.automaton.matcher.threads
	for counters := bitset.underived; len(counters) > 0; {
		sourceCount, isDeriving := len(counters), stepCount < maxDerivingSteps && table.edgeCount < len(bitset.program.Inst)
		if isDeriving {
			sourceCount = 1
		}
		buffers.pending, buffers.advanced = append(buffers.pending[:0], counters[:sourceCount]...), buffers.advanced[:0]
		buffers.advancePattern(bitset.program, 0, assertions, character)
		bitset.next.addThreads(buffers.advanced)
		if isDeriving {
			addedCount := table.words[counters[0]>>6].addEdges(int32(counters[0]), buffers.advanced)
			table.edgeCount += addedCount
			bitset.usedBytes += edgeBytes * addedCount
		}
		stepCount, counters = stepCount+len(buffers.pending), counters[sourceCount:]
	}
	return stepCount
}

// addEdges records all targets of the thread at counter. It returns the growth of edges.
func (word *wordEdges) addEdges(counter int32, targets []thread) (addedCount int) {
	previousCount := len(word.edges)
	for _, advanced := range targets {
		target := int32(advanced.getCounter())
		added := edge{sources: 1 << (counter & 63), target: target - counter&63}
		if len(targets) > maxSharedTargetCount || len(word.edges) > maxSharedEdgeCount {
			word.edges = append(word.edges, added)
		} else {
			word.addSharedEdge(added, target)
		}
	}
	word.derived |= 1 << (counter & 63)
	return len(word.edges) - previousCount
}

// addSharedEdge adds the only source of added, which moves to target, to an equivalent edge if there is one.
func (word *wordEdges) addSharedEdge(added edge, target int32) {
	jump := edge{sources: added.sources, target: target, isJump: true}
	jumpsAlike := func(other edge) bool {
		return !other.isJump && bits.OnesCount64(other.sources) == 1 &&
			other.target+int32(bits.TrailingZeros64(other.sources)) == target
	}
	for index, other := range word.edges {
		if other.isJump && other.target == target || !other.isJump && other.target == added.target {
			word.edges[index].sources |= added.sources
			return
		}
		if jumpsAlike(other) {
			jump.sources |= other.sources
		}
	}
	if bits.OnesCount64(jump.sources) >= minJumpSourceCount {
		word.edges, added = slices.DeleteFunc(word.edges, jumpsAlike), jump
	}
	word.edges = append(word.edges, added)
}
