package reduce

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// attributeToRules counts a stored span for the raw budgets of:
//
//   - the keep rules that it matches by itself, unless they are limited;
//   - the rule whose trace bound keeps its trace, which every limited keep rule has;
//   - the sample rules that it matches, and that select its trace although the cluster's ratio does not.
//
// Evaluating the rules again here, for those spans only, adds nothing to ingest.
func (flush *flush) attributeToRules(row *spanbatch.Row, flags digest.Flags, result disposition) error {
	isSampled := result.reason == traceblock.ReasonSample
	if !isSampled && result.reason != traceblock.ReasonRule {
		return nil
	}
	if flush.countForLimits(row, result); flush.Rollout == nil {
		return nil
	}
	program := flush.Rollout.Current().KeepProgram
	if program == nil {
		return nil
	}
	counted := make([]*rules.Rule, 0, 8)
	countRule := func(rule *rules.Rule) {
		if rule != nil && !slices.Contains(counted, rule) {
			counted = append(counted, rule)
			flush.rawCounts[rule]++
		}
	}
	var hash digest.TraceHash
	if isSampled {
		if !program.HasSampleRules() {
			return nil
		}
		if hash = digest.HashTrace(&row.TraceID); flush.isSampledByCluster(hash) {
			return nil
		}
	} else if countRule(program.FindRule(uint32(result.detail))); flags&digest.FlagKeepRule == 0 {
		return nil
	}
	span, err := flush.spanReader.ReadSpan(flush.spans.Batch, row)
	if err != nil {
		return err
	}
	if flush.keepEvaluator == nil || flush.keepEvaluator.Program != program {
		flush.keepEvaluator = tracepolicy.NewEvaluator(program)
	}
	for _, clause := range flush.keepEvaluator.MatchClauses(span) {
		if rule := clause.Rule; isSampled && rule.IsSample() && hash.IsSampled(*rule.SampleRatio) || !isSampled && clause.KeepsEveryTrace() && !rule.IsLimited() {
			countRule(rule)
		}
	}
	return nil
}

func (flush *flush) isSampledByCluster(hash digest.TraceHash) bool {
	return hash.IsSampled(flush.environment.Settings.WithChange(flush.environment.View.Get().SettingsChange).SampleRatio)
}

// countForLimits reports every span of a trace that a rule keeps. It needs no rule set, so it covers deleted rules.
func (flush *flush) countForLimits(row *spanbatch.Row, result disposition) {
	switch limiter := &flush.environment.KeepLimiter; {
	case !limiter.IsActive() || result.detail == 0:
	case result.reason == traceblock.ReasonRule:
		limiter.CountStored(uint32(result.detail))
	case !flush.isSampledByCluster(digest.HashTrace(&row.TraceID)):
		limiter.CountSampled(result.detail.GetSampleRatio(result.reason))
	}
}
