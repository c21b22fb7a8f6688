package verify

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/reference"
)

type rowKey struct {
	version     string
	windowStart int64
	group       string
}

func makeRowKey(result api.Result) rowKey {
	return rowKey{result.RuleVersion, result.WindowStart, reference.FormatGroup(result.Group)}
}

func compareRowKeys(left, right rowKey) int {
	return cmp.Or(cmp.Compare(left.windowStart, right.windowStart),
		cmp.Compare(left.version, right.version), cmp.Compare(left.group, right.group))
}

// rowRecord is a row that the history implies or that the cluster returned.
type rowRecord struct {
	samples            []reference.Sample // Of acknowledged spans.
	inDoubt            []*inDoubtSpan
	inDoubtSamples     []reference.Sample // Parallel to inDoubt.
	exemplarCandidates []exemplarCandidate

	isReturned  bool
	sealedCount uint64
	sealedValue string // By formatValue; empty if the cluster returned no sealed row.
}

func (run *checker) getRow(key rowKey) *rowRecord {
	row := run.rows[key]
	if row == nil {
		row = &rowRecord{}
		run.rows[key] = row
	}
	return row
}

// formatValue returns a canonical text of the count and the value fields of result.
func formatValue(result api.Result) string {
	text := fmt.Sprintf("count=%d value=%s", result.Count, result.Value)
	if len(result.Quantiles) > 0 {
		text += fmt.Sprint(" quantiles=", result.Quantiles)
	}
	if len(result.Buckets)+len(result.NativeBuckets) > 0 {
		text += fmt.Sprint(" buckets=", result.Buckets, " native_buckets=", result.NativeBuckets, " sum=", result.Sum)
	}
	return text
}

// computeValue returns the expected rowRecord.sealedValue.
func (rule *ruleVersion) computeValue(samples []reference.Sample) string {
	if len(samples) == 0 {
		return ""
	}
	return formatValue(rule.parsed.Aggregate(samples, rule.IntervalSeconds))
}

func (run *checker) describeRow(key rowKey) string {
	rule := run.recordingRules[key.version]
	return fmt.Sprintf("rule %s (version %s: %s), window %d, group {%s}", rule.Name, key.version, rule.Expression, key.windowStart, key.group)
}

// isRowFinal reports whether the row is of a compared rule, and of a window that the status calls sealed.
func (run *checker) isRowFinal(key rowKey) bool {
	rule := run.recordingRules[key.version]
	return rule != nil && key.windowStart+rule.IntervalSeconds <= findSealedBoundary(&run.status, &rule.Rule)
}

func (run *checker) checkResults(ctx context.Context) error {
	for _, name := range run.queriedRuleNames {
		err := run.cluster.StreamResults(ctx, api.ResultQuery{Rule: name}, func(result api.Result) error {
			run.addResult(result)
			return nil
		})
		if err != nil {
			return fmt.Errorf("read results with rule=%q: %w", name, err)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(run.rows), compareRowKeys) {
		run.checkRow(key, run.rows[key])
	}
	run.checkObservedResults()
	return nil
}

func (run *checker) addResult(result api.Result) {
	rule := run.recordingRules[result.RuleVersion]
	if rule == nil || rule.Name != result.Rule || !maps.Equal(rule.Labels, result.Labels) {
		run.addViolation(CheckResult, "no rule set has rule %q with version %s and labels %v", result.Rule, result.RuleVersion, result.Labels)
		return
	}
	key := makeRowKey(result)
	row := run.getRow(key)
	if row.isReturned {
		run.addViolation(CheckResult, "%s: the row is returned twice", run.describeRow(key))
	}
	row.isReturned = true
	if result.State != api.StateSealed {
		return
	}
	run.report.RowCount++
	row.sealedCount, row.sealedValue = result.Count, formatValue(result)
	if run.hasUncertainSpans(key, row) {
		return
	}
	run.checkExemplar(key, row, result.ExemplarTraceID)
	if run.options.VisitRow != nil && len(row.samples) > 0 && len(row.inDoubt) == 0 {
		expected := rule.parsed.Aggregate(row.samples, rule.IntervalSeconds)
		expected.Rule, expected.RuleVersion, expected.Labels = rule.Name, rule.Version, rule.Labels
		expected.WindowStart, expected.Group, expected.State = result.WindowStart, result.Group, api.StateSealed
		run.options.VisitRow(result, expected)
	}
}

func (run *checker) checkRow(key rowKey, row *rowRecord) {
	rule := run.recordingRules[key.version]
	switch {
	case row.sealedValue == "" && !run.isRowFinal(key):
		if len(row.samples) > 0 && !run.options.AllowUnsealed {
			run.addViolation(CheckSealed, "%s: not sealed; sealed_before=%d", run.describeRow(key), run.status.SealedBefore)
		}
	case run.hasUncertainSpans(key, row):
		run.checkUncertainSpans(key, row)
	case len(row.inDoubt) == 0:
		if expected := rule.computeValue(row.samples); row.sealedValue != expected {
			run.addViolation(CheckResult, "%s: the sealed row is {%s}, expected {%s}",
				run.describeRow(key), cmp.Or(row.sealedValue, "absent"), cmp.Or(expected, "absent"))
		}
	default:
		run.addConstraint(CheckResult, &constraint{
			subject: run.describeRow(key) + ": count", spans: row.inDoubt,
			actualCount: int(row.sealedCount), acknowledgedCount: len(row.samples),
			hasExpectedValue: func() bool {
				samples := slices.Clone(row.samples)
				for index, span := range row.inDoubt {
					if span.variable.state == stateCounted {
						samples = append(samples, row.inDoubtSamples[index])
					}
				}
				return row.sealedValue == rule.computeValue(samples)
			},
		})
	}
}
