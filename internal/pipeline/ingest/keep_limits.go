package ingest

import (
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/keeplimit"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
)

// newKeepEvaluator returns an evaluator whose limited rules obey the node's limiter.
func (ingester *Ingester) newKeepEvaluator(program *tracepolicy.Program) *tracepolicy.Evaluator {
	environment, evaluator := ingester.environment, tracepolicy.NewEvaluator(program)
	evaluator.AdmitMatch = func(clause *tracepolicy.Clause, span *otlp.Span) bool {
		match := keeplimit.Match{Rule: clause.Rule, TraceID: &span.TraceID, Teams: ingester.rollout.Current().Teams, Uptime: environment.Scheduler.Uptime()}
		if clause.Rule.IsSample() {
			match.ClusterRatio = environment.Settings.WithChange(environment.View.Get().SettingsChange).SampleRatio
		}
		return environment.KeepLimiter.AdmitMatch(match)
	}
	return evaluator
}
