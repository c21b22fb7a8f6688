package lazydfa

import (
	"io"
	"unicode/utf8"
)

// maxUncheckedSteps takes package regexp about 10 ms at worst. A step is one instruction for one byte of text.
const maxUncheckedSteps = 1 << 20

// matchWithRegexp passes a costly text through a reader, because package regexp has no other means of interruption.
func (matcher *Matcher) matchWithRegexp(pattern *Pattern, text []byte) bool {
	if matcher.CheckDeadline == nil {
		return pattern.getRegexp().Match(text)
	}
	instructionCount := len(pattern.program.Inst)
	if stepCount := instructionCount * len(text); stepCount <= maxUncheckedSteps {
		return matcher.ChargeSteps(stepCount) && pattern.getRegexp().Match(text)
	}
	return pattern.getRegexp().MatchReader(&deadlineReader{matcher: matcher, text: text, stepsPerRune: instructionCount})
}

// ChargeSteps reports whether matching may continue.
func (matcher *Matcher) ChargeSteps(stepCount int) bool {
	if matcher.CheckDeadline == nil {
		return true
	}
	if matcher.uncheckedSteps += stepCount; matcher.uncheckedSteps > maxUncheckedSteps && !matcher.isInterrupted {
		matcher.uncheckedSteps, matcher.isInterrupted = 0, matcher.CheckDeadline() != nil
	}
	return !matcher.isInterrupted
}

// deadlineReader ends its text early once the matcher is interrupted.
type deadlineReader struct {
	matcher      *Matcher
	text         []byte
	stepsPerRune int
}

func (reader *deadlineReader) ReadRune() (character rune, size int, err error) {
	if len(reader.text) == 0 || !reader.matcher.ChargeSteps(reader.stepsPerRune) {
		return 0, 0, io.EOF
	}
	character, size = utf8.DecodeRune(reader.text)
	reader.text = reader.text[size:]
	return character, size, nil
}
