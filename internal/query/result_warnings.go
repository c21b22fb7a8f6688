package query

import (
	"context"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/teams"
)

// listRowWarnings returns the warnings of a partial row of the rule window [start, end).
func (coverage *Coverage) listRowWarnings(start, end int64) []string {
	warnings := coverage.DescribeMissingSpans(start, end)
	if end > coverage.SettledBoundary {
		warnings = append(warnings, coverage.DescribeUnsettled())
	}
	return warnings
}

// findStall returns the warning of a stall that affects the windows within selected, or nil.
func (coverage *Coverage) findStall(selected timeRange) *api.Warning {
	if selected.end <= coverage.SettledBoundary || !coverage.IsStalled() {
		return nil
	}
	return &api.Warning{Cause: api.WarningStall, Start: coverage.SettledBoundary, Text: coverage.DescribeStall()}
}

// listResponseWarnings returns the warnings of a native query whose rule windows lie within selected. A query
// without a start or an end asks for whatever exists, so expired or unsettled windows are not missing from it.
func (coverage *Coverage) listResponseWarnings(
	ctx context.Context, timeline *ruleset.Timeline, query api.ResultQuery, selected timeRange,
) ([]api.Warning, error) {
	var warnings []api.Warning
	if stall := coverage.findStall(selected); stall != nil {
		warnings = append(warnings, *stall)
	}
	endsUnsettled := query.End != nil && selected.end > coverage.SettledBoundary
	if endsUnsettled || selected.start >= coverage.SettledBoundary {
		warnings = append(warnings, api.Warning{
			Cause: api.WarningUnsettled, Start: coverage.SettledBoundary, Text: coverage.DescribeUnsettled(),
		})
	}
	if query.Start != nil && selected.start < coverage.ExpiredBoundary || selected.end <= coverage.ExpiredBoundary {
		warnings = append(warnings, api.Warning{
			Cause: api.WarningExpiry, End: coverage.ExpiredBoundary, Text: coverage.DescribeExpiry(),
		})
	}
	start := max(selected.start, coverage.ExpiredBoundary)
	warnings = append(warnings, coverage.listMissingSpanWarnings(start, selected.end)...)
	names := timeline.Names
	if query.Rule != "" {
		names = []string{query.Rule}
	}
	for _, name := range names {
		suspensions, err := timeline.ListSuspensions(ctx, name, start, selected.end)
		if err != nil {
			return nil, err
		}
		warnings = append(warnings, listSuspensionWarnings(suspensions, start, selected.end)...)
	}
	return warnings[:min(len(warnings), MaxWarningCount)], nil
}

// visitResponseWarnings calls query.VisitWarning for each of listResponseWarnings.
func (service *Service) visitResponseWarnings(
	ctx context.Context, coverage *Coverage, query api.ResultQuery, selected timeRange,
) error {
	if query.VisitWarning == nil || selected.start >= selected.end {
		return nil
	}
	timeline, err := service.refreshTimeline(coverage.snapshot)
	if err != nil {
		return err
	}
	warnings, err := coverage.listResponseWarnings(ctx, timeline.Restrict(teams.GetReader(ctx)), query, selected)
	for _, warning := range warnings {
		query.VisitWarning(warning)
	}
	return err
}
