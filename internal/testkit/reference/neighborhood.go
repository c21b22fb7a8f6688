package reference

import (
	"bytes"
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

var joinedFieldPattern = regexp.MustCompile(`^(?:parent[.:]|root|traceDuration$|trace:(?:root|duration$|spanCount$|errorCount$))`)

// neighborhood is the spans that those of one trace and window can read.
type neighborhood struct {
	// byID and roots are in the order of preference.
	byID                  map[pcommon.SpanID][]*Span
	roots                 []*Span
	start, end            pcommon.Timestamp
	spanCount, errorCount int64
}

// JoinTrace returns the distinct spans of one trace, in their order, with their parent, root and trace fields.
// Those are missing in any other Span.
func JoinTrace(trace []Span, windowSeconds, joinWindows int64) []Span {
	findWindow := func(span *Span) int64 { return int64(span.EndTimestamp()/1e9) / windowSeconds }
	joined, neighborhoods := slices.Clone(trace), map[int64]*neighborhood{}
	preferred := make([]*Span, len(trace))
	for index := range trace {
		preferred[index] = &trace[index]
	}
	slices.SortFunc(preferred, compareCandidates)
	for index := range joined {
		window := findWindow(&joined[index])
		if neighborhoods[window] == nil {
			neighborhoods[window] = &neighborhood{byID: map[pcommon.SpanID][]*Span{}}
			for _, other := range preferred {
				if distance := findWindow(other) - window; -joinWindows <= distance && distance <= joinWindows {
					neighborhoods[window].addSpan(other)
				}
			}
		}
		joined[index].neighborhood = neighborhoods[window]
	}
	return joined
}

// JoinWholeTrace is JoinTrace for a keep rule, whose trace fields cover all windows.
func JoinWholeTrace(trace []Span) []Span { return JoinTrace(trace, math.MaxInt64, 0) }

// ReadsOtherSpans reports whether an expression may have a parent, root or trace field.
func ReadsOtherSpans(expression string) bool {
	tokens, _ := splitTokens(expression)
	return slices.ContainsFunc(tokens, joinedFieldPattern.MatchString)
}

func compareCandidates(left, right *Span) int {
	rank := func(isPreferred bool) int { return map[bool]int{true: 0, false: 1}[isPreferred] }
	leftID, rightID := left.SpanID(), right.SpanID()
	return cmp.Or(
		rank(left.Kind() == ptrace.SpanKindServer)-rank(right.Kind() == ptrace.SpanKindServer),
		cmp.Compare(left.StartTimestamp(), right.StartTimestamp()),
		bytes.Compare(leftID[:], rightID[:]),
		cmp.Compare(left.EndTimestamp(), right.EndTimestamp()),
		cmp.Compare(left.Kind(), right.Kind()),
		rank(left.Status().Code() == ptrace.StatusCodeError)-rank(right.Status().Code() == ptrace.StatusCodeError))
}

func (spans *neighborhood) addSpan(span *Span) {
	spans.byID[span.SpanID()] = append(spans.byID[span.SpanID()], span)
	if span.ParentSpanID().IsEmpty() {
		spans.roots = append(spans.roots, span)
	}
	if spans.spanCount++; spans.spanCount == 1 || span.StartTimestamp() < spans.start {
		spans.start = span.StartTimestamp()
	}
	spans.end = max(spans.end, span.EndTimestamp())
	if span.Status().Code() == ptrace.StatusCodeError {
		spans.errorCount++
	}
}

func findParent(span *Span) *Span {
	for _, candidate := range span.neighborhood.byID[span.ParentSpanID()] {
		if !span.ParentSpanID().IsEmpty() && compareCandidates(candidate, span) != 0 {
			return candidate
		}
	}
	return nil
}

func findRoot(span *Span) *Span {
	if len(span.neighborhood.roots) == 0 {
		return nil
	}
	return span.neighborhood.roots[0]
}

// findJoinedReader is findFieldReader for a text that matches joinedFieldPattern.
func findJoinedReader(text string) fieldReader {
	text = cmp.Or(map[string]string{
		"rootName": "root:name", "trace:rootName": "root:name", "traceDuration": "trace:duration",
		"rootServiceName": "root.resource.service.name", "trace:rootService": "root.resource.service.name",
	}[text], text)
	read := map[string]fieldReader{
		"trace:duration":   func(span *Span) value { return makeDuration(span.neighborhood.start, span.neighborhood.end) },
		"trace:spanCount":  func(span *Span) value { return makeNumber(makeInteger(span.neighborhood.spanCount)) },
		"trace:errorCount": func(span *Span) value { return makeNumber(makeInteger(span.neighborhood.errorCount)) },
	}[text]
	for relation, findRelative := range map[string]func(*Span) *Span{"parent": findParent, "root": findRoot} {
		if suffix, hasPrefix := strings.CutPrefix(text, relation); hasPrefix && suffix != "" {
			read = makeRelativeReader(findRelative, findFieldReader(suffix[1:]))
		}
	}
	if read == nil {
		return nil
	}
	return func(span *Span) value {
		if span.neighborhood == nil {
			return value{}
		}
		return read(span)
	}
}

// makeRelativeReader returns nil if read is.
func makeRelativeReader(findRelative func(*Span) *Span, read fieldReader) fieldReader {
	if read == nil {
		return nil
	}
	return func(span *Span) value {
		if relative := findRelative(span); relative != nil {
			return read(span.reader.maskRelative(relative))
		}
		return value{}
	}
}
