package tracepolicy

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// Program is a compiled set of keep and sample rules. It is immutable.
type Program struct {
	// filters has one rule for each of clauses.
	filters                                           *match.Program
	clauses                                           []Clause
	needsTimes, hasSampleRules, hasLimitedSampleRules bool
	rulesByTag                                        map[uint32]*rules.Rule
}

// Clause is a sample rule, or one alternative of a keep rule. The Bound of one that reads no trace field is reached by
// every trace.
type Clause struct {
	Rule  *rules.Rule
	Bound Bound
}

// KeepsEveryTrace reports whether a match keeps a trace by itself.
func (clause *Clause) KeepsEveryTrace() bool {
	return !clause.Rule.IsSample() && clause.Bound.IsReachedBy(0, 0)
}

// ComputeRuleTag returns the value that identifies rule in a Bound. It is never 0, and only statistics depend on it.
func ComputeRuleTag(rule *rules.Rule) uint32 { return max(uint32(rule.Version), 1) }

// Compile ignores the recording rules of ruleList.
func Compile(ruleList []*rules.Rule) *Program {
	program := &Program{rulesByTag: map[uint32]*rules.Rule{}}
	var filters []*rules.Rule
	for _, rule := range ruleList {
		if !rule.Keep {
			continue
		}
		program.rulesByTag[ComputeRuleTag(rule)], program.hasSampleRules = rule, program.hasSampleRules || rule.IsSample()
		program.hasLimitedSampleRules = program.hasLimitedSampleRules || rule.IsSample() && rule.IsLimited()
		for _, alternative := range rule.ListAlternatives() {
			query := *rule.Query
			query.Filter = alternative.Filter
			filters = append(filters, &rules.Rule{Keep: true, Query: &query, Ownership: rule.Ownership})
			bound := Bound{MinDuration: time.Duration(alternative.MinDuration), MinSpanCount: alternative.MinSpanCount, RuleTag: ComputeRuleTag(rule)}
			program.clauses, program.needsTimes = append(program.clauses, Clause{rule, bound}), program.needsTimes || bound.MinDuration > 0
		}
	}
	program.filters = match.Compile(filters)
	return program
}

// HasSampleRules reports whether any Effect can have a ratio.
func (program *Program) HasSampleRules() bool { return program.hasSampleRules }

// FindRule returns the rule with a Bound.RuleTag, or nil.
func (program *Program) FindRule(tag uint32) *rules.Rule { return program.rulesByTag[tag] }

// Evaluator runs a Program. It is not safe for concurrent use, and each result is valid until the next call.
type Evaluator struct {
	Program *Program
	// Filters evaluates the conditions on the span.
	Filters *match.Evaluator
	// AdmitMatch, unless nil, decides whether the match of a limited rule takes effect. With any limited sample rule it
	// also gets the matches of the other sample rules.
	AdmitMatch func(*Clause, *otlp.Span) bool
	matched    []*Clause
	effect     Effect
}

// NewEvaluator returns an evaluator of program.
func NewEvaluator(program *Program) *Evaluator {
	return &Evaluator{Program: program, Filters: match.NewEvaluator(program.filters)}
}

// MatchClauses returns the clauses whose conditions on the span are true. A rule may have several.
func (evaluator *Evaluator) MatchClauses(span *otlp.Span) []*Clause {
	evaluator.matched = evaluator.matched[:0]
	for _, matched := range evaluator.Filters.Evaluate(span) {
		if clause := &evaluator.Program.clauses[matched.RuleIndex]; !clause.Rule.IsExpired(span.EndUnixNanos) {
			evaluator.matched = append(evaluator.matched, clause)
		}
	}
	return evaluator.matched
}

// Evaluate returns the effect of span.
func (evaluator *Evaluator) Evaluate(span *otlp.Span) *Effect {
	effect := &evaluator.effect
	effect.KeepsTrace, effect.NeedsTimes, effect.HasRatio, effect.Ratio = false, evaluator.Program.needsTimes, false, 0
	effect.Bounds = effect.Bounds[:0]
	clauses := evaluator.MatchClauses(span)
	// The match of a limited rule becomes a Bound that every trace reaches, so that all spans of the trace get its tag.
	if slices.ContainsFunc(clauses, func(clause *Clause) bool { return clause.KeepsEveryTrace() && !clause.Rule.IsLimited() }) {
		*effect = Effect{KeepsTrace: true, Bounds: effect.Bounds}
		return effect
	}
	for _, clause := range clauses {
		isCounted := clause.Rule.IsLimited() || clause.Rule.IsSample() && evaluator.Program.hasLimitedSampleRules
		switch {
		case effect.HasReachedBound(): // No further rule adds a span.
			return effect
		case isCounted && evaluator.AdmitMatch != nil && !evaluator.AdmitMatch(clause, span):
		case clause.Rule.IsSample():
			effect.HasRatio, effect.Ratio = true, max(effect.Ratio, *clause.Rule.SampleRatio)
		default:
			effect.Bounds = AddBound(effect.Bounds, clause.Bound)
		}
	}
	return effect
}
