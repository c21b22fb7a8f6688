package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

// readResultsSnapshot returns a snapshot with the runs of unsealed windows, but without old results objects.
func (service *Service) readResultsSnapshot() (*state.Snapshot, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return nil, err
	}
	return snapshot.WithResults(), nil
}

// readResultsObjects returns a copy of snapshot that holds the results objects of windowEnds.
func (service *Service) readResultsObjects(snapshot *state.Snapshot, windowEnds timeRange) (*state.Snapshot, error) {
	return snapshot.ReadObjectsByTime(service.environment.Meta, state.CollectionResults, windowEnds.start, windowEnds.end-1)
}

// findSelectedTimes returns the smallest range that holds every rule window that starts in windowStarts.
// If there is no such window, the range's end is 0.
func findSelectedTimes(versions map[rules.Version]*rules.Rule, windowStarts timeRange) timeRange {
	selected := timeRange{start: maxTime}
	for _, rule := range versions {
		interval := rule.IntervalSeconds
		start := (windowStarts.start + interval - 1) / interval * interval
		end := (windowStarts.end + interval - 1) / interval * interval
		if start < end {
			selected = timeRange{start: min(selected.start, start), end: max(selected.end, end)}
		}
	}
	return selected
}

// StreamResults calls visit for each selected row, sealed or partial. It fails if a stall leaves no row; see Coverage.
func (service *Service) StreamResults(ctx context.Context, query api.ResultQuery, visit func(api.Result) error) error {
	snapshot, err := service.readResultsSnapshot()
	if err != nil {
		return err
	}
	defer service.objects.PinSnapshot(snapshot.Revision)()
	versions, err := ruleset.ReadVersions(service.environment.Meta, query.Rule)
	if err != nil {
		return err
	}
	restrictVersions(ctx, versions)
	if err := validateSelection(query, versions); err != nil {
		return api.NewBadRequestError(err)
	}
	windowStarts := newTimeRange(query.Start, query.End)
	coverage, selected := service.buildCoverage(snapshot), findSelectedTimes(versions, windowStarts)
	responseCoverage := coverage.ForJoins(FindMaxJoinWindows(slices.Collect(maps.Values(versions))))
	if err := service.visitResponseWarnings(ctx, responseCoverage, query, selected); err != nil {
		return err
	}
	scan := resultScan{service: service, versions: versions, windowEnds: timeRange{start: maxTime}}
	for _, rule := range versions {
		windowEnds := windowStarts.shift(rule.IntervalSeconds)
		scan.windowEnds = timeRange{start: min(scan.windowEnds.start, windowEnds.start), end: max(scan.windowEnds.end, windowEnds.end)}
	}
	if scan.snapshot, err = service.readResultsObjects(snapshot, scan.windowEnds); err != nil {
		return err
	}
	type warningsKey struct {
		window      timeRange
		joinWindows int64
	}
	hasRow, rowWarnings, coverages := false, map[warningsKey][]string{}, map[int64]*Coverage{}
	scan.visit = func(key merge.ResultKey, value []byte) error {
		rule := versions[key.Version]
		if rule == nil || !windowStarts.shift(rule.IntervalSeconds).overlaps(key.WindowEnd, key.WindowEnd) {
			return nil
		}
		result, err := aggregate.FormatResult(rule, key.GroupKey, value)
		if err != nil {
			return err
		}
		result.WindowStart, result.State = key.WindowEnd-rule.IntervalSeconds, api.StateSealed
		if coverages[rule.JoinWindows] == nil {
			coverages[rule.JoinWindows] = coverage.ForJoins(rule.JoinWindows)
		}
		if window, rowCoverage := (timeRange{result.WindowStart, key.WindowEnd}), coverages[rule.JoinWindows]; rowCoverage.IsPartial(window.start, window.end) {
			cacheKey := warningsKey{window, rule.JoinWindows}
			if _, isCached := rowWarnings[cacheKey]; !isCached {
				rowWarnings[cacheKey] = rowCoverage.listRowWarnings(window.start, window.end)
			}
			result.State, result.Warnings = api.StatePartial, rowWarnings[cacheKey]
			result.MissingCollectors = snapshot.ListMissingCollectors(window.start, window.end)
			result.Settled = window.end <= rowCoverage.SettledBoundary && !rowCoverage.HasLoss(window.start, window.end)
		}
		hasRow = true
		return visit(result)
	}
	if err := readSelectedVersions(ctx, scan, query); err != nil {
		return err
	}
	if stall := responseCoverage.findStall(selected); stall != nil && !hasRow {
		return errors.New(stall.Text)
	}
	return nil
}

// readSelectedVersions reads all rows in one pass only if scan has all versions.
func readSelectedVersions(ctx context.Context, scan resultScan, query api.ResultQuery) error {
	if query.Rule == "" && teams.GetReader(ctx) == nil {
		return scan.readPartitions(ctx)
	}
	for _, version := range slices.Sorted(maps.Keys(scan.versions)) {
		scan.only = scan.versions[version]
		scan.windowEnds = newTimeRange(query.Start, query.End).shift(scan.only.IntervalSeconds)
		if err := readSelectedGroups(ctx, scan, query); err != nil {
			return err
		}
	}
	return nil
}

// readSelectedGroups visits the rows of scan.only that the query's Group and Top select.
func readSelectedGroups(ctx context.Context, scan resultScan, query api.ResultQuery) error {
	groups, isApplicable := selectGroupsByField(scan.only, query.Group)
	if !isApplicable {
		return nil
	}
	top, visit := topRows{rule: scan.only, count: query.Top, windows: map[int64][]rankedRow{}}, scan.visit
	scan.groups, scan.groupsKey = groups, fmt.Sprintf("native %q", query.Group)
	scan.cache, scan.checkCanceled = &scan.service.windows, ctx.Err
	if query.Newest > 0 {
		return readNewestRows(ctx, scan, query.Newest)
	}
	if err := scan.loadLargeRows(ctx, nil); err != nil {
		return err
	}
	if query.Top > 0 {
		top.quantileIndex = findRankedQuantile(scan.only.Query.Quantiles, query.Quantile)
		scan.visit = limitRankedRows(&top)
	}
	if err := scan.readPartitions(ctx); err != nil {
		return err
	}
	return top.visitRows(visit)
}
