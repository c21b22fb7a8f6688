package replace

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

const (
	// maxRetainedLength is the largest capacity of a buffer that outlives a call.
	maxRetainedLength = 64 << 10
	// MaxTextBytes is the length of the longest text that a Matcher takes.
	MaxTextBytes = 1<<offsetBits - 2
	offsetBits   = 18
)

// Matcher holds the working memory of a backtracking search. The zero value is ready. It is not safe for concurrent use.
//
// A state is an instruction at an offset of the text. Whether a state leads to a match does not depend on where the
// search began, so the states that failed in one search stay marked for all later ones in the same text.
type Matcher struct {
	program  *program
	text     []byte
	visited  []uint8 // For each offset, one bit per join of the program.
	stack    []stackEntry
	captures []int // The start and end offset of each group, or -1.
	// StepCount grows with the work of each call.
	StepCount int
}

// stackEntry holds an instruction index above offsetBits, and 1 + an offset below. For an alternation that is where its
// second branch starts, and for a capture the value to restore.
type stackEntry uint32

// AppendReplaced appends text, which must be valid UTF-8, with each leftmost, non-overlapping match replaced.
// It reports false, with an arbitrary result, if that would append more than maxBytes.
func (m *Matcher) AppendReplaced(dst []byte, replacer *Replacer, text []byte, maxBytes int) (result []byte, fits bool) {
	m.beginText(replacer.getProgram(), text)
	defer m.endText()
	maxLength, copiedEnd := len(dst)+maxBytes, 0
	for offset := 0; m.findMatch(offset); {
		start, end := m.captures[0], m.captures[1]
		dst = append(dst, text[copiedEnd:start]...)
		if end > copiedEnd || start == 0 { // An empty match directly after another match does not count.
			if dst = m.appendTemplate(dst, replacer.template, maxLength); len(dst) > maxLength {
				return dst, false
			}
		}
		if copiedEnd, offset = end, end; start == end {
			_, width := utf8.DecodeRune(text[end:])
			offset += max(width, 1)
		}
	}
	dst = append(dst, text[copiedEnd:]...)
	return dst, len(dst) <= maxLength
}

func (m *Matcher) getColumnBytes() int { return (m.program.joinCount + 7) / 8 }

func (m *Matcher) beginText(compiled *program, text []byte) {
	m.program, m.text = compiled, text
	length := (len(text) + 1) * m.getColumnBytes()
	m.visited = slices.Grow(m.visited[:0], length)[:length]
	clear(m.visited)
	m.StepCount += len(text)
}

func (m *Matcher) endText() {
	m.program, m.text = nil, nil
	if cap(m.visited) > maxRetainedLength || cap(m.stack) > maxRetainedLength {
		m.visited, m.stack = nil, nil
	}
}

func (m *Matcher) appendTemplate(dst []byte, template []templatePart, maxLength int) []byte {
	m.StepCount += len(template)
	for index := 0; index < len(template) && len(dst) <= maxLength; index++ {
		dst = append(dst, template[index].literal...)
		for _, group := range template[index].groups {
			if 2*group < len(m.captures) && m.captures[2*group] >= 0 { // The program omits a group such as (a){0}.
				dst = append(dst, m.text[m.captures[2*group]:m.captures[2*group+1]]...)
				break
			}
		}
	}
	return dst
}

// findMatch sets captures to the first match that starts at or after offset.
func (m *Matcher) findMatch(offset int) bool {
	m.captures = slices.Grow(m.captures[:0], m.program.NumCap)[:m.program.NumCap]
	for index := range m.captures {
		m.captures[index] = -1
	}
	for ; offset <= len(m.text); offset++ {
		if offset < len(m.text) && !m.program.canStartWith[m.text[offset]] {
			continue
		}
		if end := m.matchAt(offset); end >= 0 {
			m.captures[0], m.captures[1] = offset, end
			// The states that led to this match are marked too. Later searches can reach only those at its end.
			clear(m.visited[end*m.getColumnBytes():][:m.getColumnBytes()])
			return true
		}
	}
	return false
}

// matchAt returns the end of the preferred match that starts at offset. Or it returns -1, with captures unchanged.
func (m *Matcher) matchAt(offset int) int {
	m.stack = m.stack[:0]
	end := m.runThread(uint32(m.program.Start), offset)
	for end < 0 && len(m.stack) > 0 {
		entry := m.stack[len(m.stack)-1]
		m.stack = m.stack[:len(m.stack)-1]
		instruction, offset := &m.program.Inst[entry>>offsetBits], int(entry&(1<<offsetBits-1))-1
		if instruction.Op == syntax.InstCapture {
			m.captures[instruction.Arg] = offset
		} else {
			end = m.runThread(instruction.Arg, offset)
		}
	}
	return end
}

func (m *Matcher) pushEntry(index uint32, offset int) {
	m.stack = append(m.stack, stackEntry(index<<offsetBits|uint32(offset+1)))
}

// runThread follows the first branch of each alternation, and returns the end of a match or -1.
func (m *Matcher) runThread(index uint32, offset int) int {
	text, columnBytes := m.text, m.getColumnBytes()
	for {
		m.StepCount++
		instruction, details := &m.program.Inst[index], &m.program.details[index]
		if details.joinIndex >= 0 {
			bits, mask := &m.visited[offset*columnBytes+details.joinIndex>>3], uint8(1)<<(details.joinIndex&7)
			if *bits&mask != 0 {
				return -1
			}
			*bits |= mask
		}
		switch operation := instruction.Op; {
		case consumesRune(instruction):
			width := measureMatchingRune(instruction, details, text[offset:])
			if width == 0 {
				return -1
			}
			offset += width
		case operation == syntax.InstAlt:
			m.pushEntry(index, offset)
		case operation == syntax.InstCapture:
			m.pushEntry(index, m.captures[instruction.Arg])
			m.captures[instruction.Arg] = offset
		case operation == syntax.InstMatch:
			return offset
		case operation == syntax.InstFail,
			operation == syntax.InstEmptyWidth && syntax.EmptyOp(instruction.Arg)&^findContext(text, offset) != 0:
			return -1
		}
		index = instruction.Out
	}
}

// measureMatchingRune returns the length of the first character of text, or 0 if instruction does not consume it.
func measureMatchingRune(instruction *syntax.Inst, details *instructionDetails, text []byte) int {
	switch {
	case len(text) == 0:
	case text[0] >= utf8.RuneSelf:
		if character, width := utf8.DecodeRune(text); instruction.MatchRune(character) {
			return width
		}
	case details.hasCharacter(text[0]):
		return 1
	}
	return 0
}

// findContext returns the assertions that hold at offset. They distinguish only ASCII characters, so bytes suffice.
func findContext(text []byte, offset int) syntax.EmptyOp {
	before, after := rune(-1), rune(-1)
	if offset > 0 {
		before = rune(text[offset-1])
	}
	if offset < len(text) {
		after = rune(text[offset])
	}
	return syntax.EmptyOpContext(before, after)
}
