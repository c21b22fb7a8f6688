package query

import (
	"context"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/pipeline/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

// readResultsSnapshot returns a snapshot with the runs of all unsealed windows, but without results objects.
func (service *Service) readResultsSnapshot() (*state.Snapshot, error) {
	return service.readSnapshot(service.resultsReader, state.CollectionRuns.Range())
}

// readResultsObjects returns a copy of snapshot that holds the results objects of windowEnds.
func (service *Service) readResultsObjects(snapshot *state.Snapshot, windowEnds timeRange) (*state.Snapshot, error) {
	return snapshot.ReadObjectsByTime(service.environment.Meta, state.CollectionResults, windowEnds.start, windowEnds.end-1)
}

// StreamResults calls visit for each selected row, sealed or partial.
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
	if err := validateSelection(query, versions); err != nil {
		return api.NewBadRequestError(err)
	}
	windowStarts := newTimeRange(query.Start, query.End)
	sealedBefore, settledBefore := snapshot.FindSealedBoundary(), snapshot.FindSettledBoundary()
	scan := resultScan{service: service, versions: versions, windowEnds: timeRange{start: maxTime}}
	for _, rule := range versions {
		windowEnds := windowStarts.shift(rule.IntervalSeconds)
		scan.windowEnds = timeRange{start: min(scan.windowEnds.start, windowEnds.start), end: max(scan.windowEnds.end, windowEnds.end)}
	}
	if scan.snapshot, err = service.readResultsObjects(snapshot, scan.windowEnds); err != nil {
		return err
	}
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
		if key.WindowEnd > sealedBefore || snapshot.HasLoss(result.WindowStart, key.WindowEnd) {
			result.State, result.Settled = api.StatePartial, key.WindowEnd <= settledBefore
			result.Settled = result.Settled && !snapshot.HasGap(result.WindowStart, key.WindowEnd)
		}
		return visit(result)
	}
	if query.Rule == "" {
		return scan.readPartitions(ctx)
	}
	for _, version := range slices.Sorted(maps.Keys(versions)) {
		scan.only, scan.windowEnds = versions[version], windowStarts.shift(versions[version].IntervalSeconds)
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
	scan.groups = groups
	if query.Top > 0 {
		scan.visit = limitRankedRows(&top)
	}
	if err := scan.readPartitions(ctx); err != nil {
		return err
	}
	return top.visitRows(visit)
}
