package verify

import (
	"bytes"
	"maps"
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// This file computes the rows of the rules across spans. With such a rule, Check retains every span.
//
// A span in doubt can move any other span of its trace to another row. So the spans of such a trace are *uncertain*: each
// may count in any row of its window, or in none. All other traces give exact samples.

// joinedTrace holds the distinct spans of one trace that may be admitted.
type joinedTrace struct {
	copies      []*spanCopy
	isUncertain bool
}

// addJoinedCopy takes the first acknowledged copy of a span, or else its first copy in doubt.
func (run *checker) addJoinedCopy(sent *spanCopy) {
	if !run.hasJoins {
		return
	}
	trace := run.joinedTraces[sent.TraceID()]
	if trace == nil {
		trace = &joinedTrace{}
		run.joinedTraces[sent.TraceID()] = trace
	}
	trace.copies, trace.isUncertain = append(trace.copies, sent), trace.isUncertain || sent.disposition == dispositionInDoubt
}

// evaluateJoins adds the samples of the rules across spans, and sets uncertainCounts.
func (run *checker) evaluateJoins() {
	rulesByReach := map[int64][]*ruleVersion{}
	for _, rule := range run.rules {
		if rule.JoinWindows > 0 {
			rulesByReach[rule.JoinWindows] = append(rulesByReach[rule.JoinWindows], rule)
		}
	}
	traceIDs := slices.SortedFunc(maps.Keys(run.joinedTraces), func(left, right pcommon.TraceID) int { return bytes.Compare(left[:], right[:]) })
	for joinWindows, ruleList := range rulesByReach {
		evaluator := reference.NewEvaluator(listParsedRules(ruleList))
		for _, traceID := range traceIDs {
			run.evaluateTrace(run.joinedTraces[traceID], ruleList, evaluator, joinWindows)
		}
	}
}

func (run *checker) evaluateTrace(trace *joinedTrace, ruleList []*ruleVersion, evaluator *reference.Evaluator, joinWindows int64) {
	var spans []reference.Span
	for _, sent := range trace.copies {
		spans = append(spans, sent.Span)
	}
	if trace.isUncertain {
		for _, span := range spans {
			for _, rule := range ruleList {
				run.uncertainCounts[rowKey{version: rule.Version, windowStart: alignDown(getEndSecond(span), rule.IntervalSeconds)}]++
			}
		}
		return
	}
	for index, span := range reference.JoinTrace(spans, run.status.WindowSeconds, joinWindows) {
		for _, match := range evaluator.Evaluate(span) {
			rule := ruleList[match.RuleIndex]
			if windowStart := alignDown(getEndSecond(span), rule.IntervalSeconds); rule.isActive(windowStart) {
				row := run.getRow(rowKey{rule.Version, windowStart, match.Group})
				if row.samples = append(row.samples, match.Sample); trace.copies[index].isInSample {
					row.exemplarCandidates = append(row.exemplarCandidates, run.buildExemplarCandidate(trace.copies[index]))
				}
			}
		}
	}
}

// hasUncertainSpans reports whether a sealed row has more spans than its samples, which uncertain ones must explain.
func (run *checker) hasUncertainSpans(key rowKey, row *rowRecord) bool {
	_, hasUncertain := run.uncertainCounts[rowKey{version: key.version, windowStart: key.windowStart}]
	return hasUncertain && row.sealedCount > uint64(len(row.samples))
}

// checkUncertainSpans charges the additional spans of a row to those of its window.
func (run *checker) checkUncertainSpans(key rowKey, row *rowRecord) {
	window := rowKey{version: key.version, windowStart: key.windowStart}
	if run.uncertainCounts[window] -= int(row.sealedCount) - len(row.samples); run.uncertainCounts[window] < 0 {
		run.addViolation(CheckResult, "%s: the sealed count is %d, expected %d, and the traces with spans in doubt do not explain that",
			run.describeRow(key), row.sealedCount, len(row.samples))
	}
}
