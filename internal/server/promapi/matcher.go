package promapi

import (
	"context"
	"io"
	"regexp"
	"sync"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/base/regexpbudget"
)

const (
	// maxUncheckedSteps takes package regexp about 200 ms at worst. A step is one instruction for one byte of text.
	maxUncheckedSteps = 1 << 24
	// A value up to maxUncheckedValueBytes keeps Prometheus's lookup in a list of alternatives, however long that is.
	maxUncheckedValueBytes = 256
)

// labelMatcher is a matcher whose regular expression stops when its request ends. Its results are then arbitrary, so
// they may be used only after a later check of the request's context. A scan makes one after each row.
type labelMatcher struct {
	*labels.Matcher
	checkContext        func() error
	getInstructionCount func() int64
	getPattern          func() (*regexp.Regexp, error)
}

func newSelector(ctx context.Context, matchers []*labels.Matcher) (created selector) {
	for _, matcher := range matchers {
		created = append(created, &labelMatcher{
			Matcher: matcher, checkContext: ctx.Err,
			getInstructionCount: sync.OnceValue(func() int64 { return countInstructions(matcher.Value) }),
			getPattern: sync.OnceValues(func() (*regexp.Regexp, error) {
				pattern, err := regexp.Compile("^(?s:" + matcher.Value + ")$")
				if err != nil { // Prometheus accepts an unterminated \Q.
					return regexp.Compile("^(?s:" + matcher.Value + `\E)$`)
				}
				return pattern, nil
			}),
		})
	}
	return created
}

// bindContext returns a copy that only ctx interrupts. A context ends slightly after its parent, so a scan that checks ctx
// could otherwise cache the rows of an interrupted match.
func (matchers selector) bindContext(ctx context.Context) selector {
	bound := make(selector, len(matchers))
	for index, matcher := range matchers {
		bound[index] = new(*matcher)
		bound[index].checkContext = ctx.Err
	}
	return bound
}

// countInstructions returns 0 for an invalid pattern.
func countInstructions(pattern string) int64 {
	budget := regexpbudget.Budget{MaxBytes: regexpbudget.MaxQueryBytes}
	instructionCount, _ := budget.ChargePattern(pattern)
	return instructionCount
}

// Matches reports whether the matcher accepts value.
func (matcher *labelMatcher) Matches(value string) bool {
	switch {
	case matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchNotEqual:
	case len(value) > len("true") && matcher.checkContext() != nil: // A plan relies on stable results for "" and "true".
		return false
	case len(value) > maxUncheckedValueBytes && matcher.getInstructionCount()*int64(len(value)) > maxUncheckedSteps:
		if pattern, err := matcher.getPattern(); err == nil {
			isMatch := pattern.MatchReader(&contextReader{checkContext: matcher.checkContext, text: value})
			return isMatch == (matcher.Type == labels.MatchRegexp)
		}
	}
	return matcher.Matcher.Matches(value)
}

// contextReader ends its text once checkContext fails. Package regexp has no other means of interruption.
type contextReader struct {
	checkContext func() error
	text         string
}

func (reader *contextReader) ReadRune() (character rune, size int, err error) {
	if reader.text == "" || reader.checkContext() != nil {
		return 0, 0, io.EOF
	}
	character, size = utf8.DecodeRuneInString(reader.text)
	reader.text = reader.text[size:]
	return character, size, nil
}
