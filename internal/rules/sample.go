package rules

import (
	"fmt"
	"strconv"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// IsSample reports whether the rule sets the sample ratio of the traces that it matches.
func (r *Rule) IsSample() bool { return r.SampleRatio != nil }

// HasTraceBounds reports whether a keep rule reads trace:duration or trace:spanCount. It needs the Query.
func (r *Rule) HasTraceBounds() bool { return r.Keep && traceql.HasJoinedField(r.Query.Filter) }

// GetKind returns the key that names the rule in a file: "record", "keep" or "sample".
func (r *Rule) GetKind() string {
	switch {
	case r.IsSample():
		return "sample"
	case r.Keep:
		return "keep"
	}
	return "record"
}

// parseSampleRatio returns the SampleRatio of the rule at line.
func (p *setParser) parseSampleRatio(line int, values yamlfile.Mapping) *float64 {
	node := values["ratio"]
	switch {
	case values["sample"] == nil && node != nil:
		p.ReportErrorf(node.Line, "ratio applies to sample rules only")
		fallthrough
	case values["sample"] == nil:
		return nil
	case node == nil:
		p.ReportErrorf(line, "a sample rule needs a ratio from 0 to 1")
		return new(0.0)
	}
	ratio, err := strconv.ParseFloat(node.Value, 64)
	if err != nil || !(ratio >= 0 && ratio <= 1) {
		p.ReportErrorf(node.Line, "ratio is %q, expected a number from 0 to 1", node.Value)
	}
	return new(max(ratio, 0)) // Not -0, which would be another version.
}

// checkKeepFields rejects the fields that neither a collector nor decide can read while spans arrive.
func (r *Rule) checkKeepFields() error {
	field, isJoin := r.Query.FindJoinedField()
	if !r.Keep || !isJoin {
		return nil
	}
	if r.IsSample() {
		return fmt.Errorf("a sample rule tests one span at a time, so it cannot read `%s`", field.Text)
	}
	if _, err := traceql.SplitTraceBounds(r.Query.Filter); err != nil {
		return fmt.Errorf("a keep rule decides while spans arrive, so %w", err)
	}
	return nil
}

// ListAlternatives returns the filter of a keep or sample rule, separated from its trace bounds.
func (r *Rule) ListAlternatives() []traceql.Alternative {
	alternatives, _ := traceql.SplitTraceBounds(r.Query.Filter) // checkKeepFields has accepted it.
	return alternatives
}

// FindLowestSampleRatio returns the lowest ratio of the sample rules in ruleList that are not suspended, or nil.
func FindLowestSampleRatio(ruleList []*Rule) (lowest *float64) {
	for _, rule := range ruleList {
		if rule.IsSample() && !rule.IsSuspended() && (lowest == nil || *rule.SampleRatio < *lowest) {
			lowest = rule.SampleRatio
		}
	}
	return lowest
}
