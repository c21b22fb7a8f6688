package verify

import (
	"math"
	"slices"
	"sort"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// This file checks sample rules, and keep rules with trace bounds. Both depend on several spans of a trace, so they are
// evaluated over the spans that the cluster must have considered, and over those that it may have.

// isInEverySet reports whether every collector has applied a keep or sample rule: each uses whichever set it holds.
func (run *checker) isInEverySet(rule *ruleVersion) bool {
	return len(rule.activeRanges) == len(run.ruleSets)
}

// hasBounds reports whether the rule is a keep rule with trace bounds.
func (rule *ruleVersion) hasBounds() bool {
	return rule.Keep && reference.ReadsOtherSpans(rule.Expression)
}

// addPolicyCopy retains one copy of each span that may be admitted: the first to be acknowledged, if any is.
func (run *checker) addPolicyCopy(span *spanRecord, sent *spanCopy) {
	isEarlier := sent.disposition == dispositionAcknowledged && span.acknowledgedAt.Equal(sent.attempt.RepliedAt)
	if run.hasPolicies && (isEarlier || span.admitted == nil && sent.disposition == dispositionInDoubt) {
		span.admitted = sent
	}
}

// listAdmittedSpans returns the acknowledged spans in the order of their replies, and then those in doubt.
func (trace *traceRecord) listAdmittedSpans() (acknowledged, all []*spanRecord) {
	for _, span := range trace.spans {
		if span.admitted != nil && span.acknowledgedAt.IsZero() {
			all = append(all, span)
		} else if span.admitted != nil {
			acknowledged = append(acknowledged, span)
		}
	}
	slices.SortFunc(acknowledged, func(left, right *spanRecord) int { return left.acknowledgedAt.Compare(right.acknowledgedAt) })
	return acknowledged, append(slices.Clone(acknowledged), all...)
}

func matchesAny(ruleList []*ruleVersion, spans []*spanRecord) bool {
	var trace []reference.Span
	for _, span := range spans {
		trace = append(trace, span.admitted.Span)
	}
	evaluator := reference.NewEvaluator(listParsedRules(ruleList))
	return slices.ContainsFunc(reference.JoinWholeTrace(trace), func(span reference.Span) bool { return len(evaluator.Evaluate(span)) > 0 })
}

// addBoundEvidence adds the keep rules with trace bounds to trace.ruleKeep.
func (run *checker) addBoundEvidence(trace *traceRecord, boundRules []*ruleVersion) {
	acknowledged, all := trace.listAdmittedSpans()
	if len(boundRules) == 0 || !matchesAny(boundRules, all) {
		return
	}
	trace.ruleKeep.isPossible = true
	certainRules := slices.DeleteFunc(slices.Clone(boundRules), func(rule *ruleVersion) bool { return !run.isInEverySet(rule) })
	count := sort.Search(len(acknowledged), func(index int) bool { return matchesAny(certainRules, acknowledged[:index+1]) })
	// Decide forgets the spans of an idle trace.
	if count < len(acknowledged) && acknowledged[count].acknowledgedAt.Sub(trace.firstSentAt) <= max(run.options.Hold, run.options.TraceMemory) {
		trace.ruleKeep.addCopy(acknowledged[count].admitted, true)
	}
}

// listPossibleRatios returns the sample ratios that a trace may have, in ascending order.
func (run *checker) listPossibleRatios(trace *traceRecord, areRulesCertain bool) []float64 {
	ratios, highestCertain := []float64{}, -1.0
	acknowledged, all := trace.listAdmittedSpans()
	for index, span := range all {
		isConsidered := areRulesCertain && index < len(acknowledged) && span.acknowledgedAt.Sub(trace.firstSentAt) <= run.options.Hold
		for _, match := range span.admitted.matches {
			if rule := run.rules[match.RuleIndex]; rule.SampleRatio != nil {
				if ratios = append(ratios, *rule.SampleRatio); isConsidered && run.isInEverySet(rule) {
					highestCertain = max(highestCertain, *rule.SampleRatio)
				}
			}
		}
	}
	if highestCertain < 0 {
		ratios = append(append(ratios, run.options.SampleRate), run.options.ChangedSampleRates...)
	}
	slices.Sort(ratios)
	return slices.Compact(slices.DeleteFunc(ratios, func(ratio float64) bool { return ratio < highestCertain }))
}

// checkSampleRatio checks a trace whose windows are sealed against its possible ratios.
func (run *checker) checkSampleRatio(trace *traceComparison) {
	ratios := trace.possibleRatios
	if !slices.ContainsFunc(run.rules, func(rule *ruleVersion) bool { return rule.SampleRatio != nil }) || run.mayBeForgotten(trace) {
		return
	}
	hasRatio := func(ratio float64) bool { return ratio > 0 && float32(ratio) == trace.reply.SampleRatio }
	if trace.reply.KeepReason == keepSample && !slices.ContainsFunc(ratios, hasRatio) {
		run.addViolation(CheckSampleRate, "%v: its sample ratio is %v, expected one of %v", trace, trace.reply.SampleRatio, ratios)
	}
	if ratios[0] == 1 && trace.missingCount > 0 {
		run.addViolation(CheckKeptTrace, "%v: its sample ratio is 1", trace)
	}
}

// sampleExpectation bounds the expected number of sampled traces among the healthy ones, and its variance.
type sampleExpectation struct{ lowest, highest, variance float64 }

// addTrace takes the result of listPossibleRatios.
func (expectation *sampleExpectation) addTrace(ratios []float64) {
	lowest, highest := ratios[0], ratios[len(ratios)-1]
	worst := min(max(lowest, 0.5), highest)
	expectation.lowest, expectation.highest, expectation.variance = expectation.lowest+lowest, expectation.highest+highest, expectation.variance+worst*(1-worst)
}

// checkSampleRate allows 6 standard deviations plus 6 traces for the skew of small samples.
func (run *checker) checkSampleRate() {
	expected, actual := run.expectedSample, float64(run.report.SampledTraceCount)
	tolerance := 6*math.Sqrt(expected.variance) + 6
	if nearest := min(max(actual, expected.lowest), expected.highest); math.Abs(actual-nearest) > tolerance {
		run.addViolation(CheckSampleRate, "%d of %d healthy traces are sampled, expected %.0f ± %.0f",
			run.report.SampledTraceCount, run.report.HealthyTraceCount, nearest, tolerance)
	}
}
