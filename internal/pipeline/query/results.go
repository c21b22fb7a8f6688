package query

import (
	"context"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/pipeline/ruleset"
	"github.com/spanfold/spanfold/internal/pipeline/state"
	"github.com/spanfold/spanfold/internal/platform"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/sortedtable"
)

// resultScan reads the rows of some rule versions from one snapshot.
type resultScan struct {
	service  *Service
	snapshot *state.Snapshot
	versions map[rules.Version]*rules.Rule
	// only is the one version to read, or nil to read every row.
	only *rules.Rule
	// windowEnds holds the end of every selected rule window.
	windowEnds timeRange
	visit      func(key merge.ResultKey, value []byte) error
}

// StreamResults calls visit for each selected row, sealed or partial.
func (service *Service) StreamResults(ctx context.Context, query api.ResultQuery, visit func(api.Result) error) error {
	snapshot, err := service.readSnapshot(service.resultsReader, state.CollectionResults.Range(), state.CollectionRuns.Range())
	if err != nil {
		return err
	}
	versions, err := ruleset.ReadVersions(service.environment.Meta, query.Rule)
	if err != nil {
		return err
	}
	windowStarts := newTimeRange(query.Start, query.End)
	sealedBefore, settledBefore := snapshot.FindSealedBoundary(), snapshot.FindSettledBoundary()
	scan := resultScan{service: service, snapshot: snapshot, versions: versions, windowEnds: timeRange{start: maxTime}}
	scan.visit = func(key merge.ResultKey, value []byte) error {
		rule := versions[key.Version]
		if rule == nil || !windowStarts.shift(rule.IntervalSeconds).overlaps(key.WindowEnd, key.WindowEnd) {
			return ctx.Err()
		}
		result, err := aggregate.FormatResult(rule, key.GroupKey, value)
		if err != nil {
			return err
		}
		result.WindowStart, result.State = key.WindowEnd-rule.IntervalSeconds, api.StateSealed
		if key.WindowEnd > sealedBefore || snapshot.HasLoss(result.WindowStart, key.WindowEnd) {
			result.State, result.Settled = api.StatePartial, key.WindowEnd <= settledBefore
		}
		return visit(result)
	}
	for _, version := range slices.Sorted(maps.Keys(versions)) {
		windowEnds := windowStarts.shift(versions[version].IntervalSeconds)
		if query.Rule == "" {
			scan.windowEnds = timeRange{start: min(scan.windowEnds.start, windowEnds.start), end: max(scan.windowEnds.end, windowEnds.end)}
			continue
		}
		scan.only, scan.windowEnds = versions[version], windowEnds
		if err := scan.readPartitions(); err != nil {
			return err
		}
	}
	if query.Rule == "" {
		return scan.readPartitions()
	}
	return nil
}

func (scan *resultScan) readPartitions() error {
	for partition := range scan.snapshot.Settings.PartitionCount {
		if err := scan.readSealed(partition); err != nil {
			return err
		}
		if err := scan.readUnsealed(partition); err != nil {
			return err
		}
	}
	return nil
}

func (scan *resultScan) visitRows(rows sortedtable.Iterator) error {
	for rows.Next() {
		if err := scan.visit(merge.DecodeResultKey(rows.Key()), rows.Value()); err != nil {
			return err
		}
	}
	return rows.Err()
}

func (scan *resultScan) readSealed(partition int) error {
	var startKey, endKey []byte
	if scan.only != nil {
		startKey = merge.ResultKey{Version: scan.only.Version, WindowEnd: scan.windowEnds.start}.AppendEncoded(nil)
		endKey = merge.ResultKey{Version: scan.only.Version, WindowEnd: scan.windowEnds.end}.AppendEncoded(nil)
	}
	for _, stored := range scan.snapshot.ListObjects(state.CollectionResults.SelectPartition(partition)) {
		if !scan.windowEnds.overlaps(stored.MinTime, stored.MaxTime) {
			continue
		}
		table, err := scan.service.objects.OpenTableForLookup(stored, stored.SelectWhole())
		if err != nil {
			return err
		}
		if err := scan.visitRows(table.Scan(startKey, endKey)); err != nil {
			return err
		}
	}
	return nil
}

type storedRun struct {
	object  *state.Object
	section state.Section
}

// readUnsealed merges the runs of each window that the partition has not sealed, as sealing will.
func (scan *resultScan) readUnsealed(partition int) error {
	runs := map[int64][]storedRun{}
	for _, stored := range scan.snapshot.ListObjects(state.CollectionRuns.SelectPartition(partition)) {
		for _, section := range stored.Sections {
			if section.Time > scan.snapshot.Cursors[state.KindMerge][partition].SealedBefore && scan.windowEnds.overlaps(section.Time, section.Time) {
				runs[section.Time] = append(runs[section.Time], storedRun{object: stored, section: section})
			}
		}
	}
	var startKey, endKey []byte
	if scan.only != nil {
		startKey, endKey = aggregate.AppendKeyPrefix(nil, scan.only.Version), aggregate.AppendKeyPrefix(nil, scan.only.Version+1)
	}
	for _, windowEnd := range slices.Sorted(maps.Keys(runs)) {
		inputs := make([]sortedtable.Iterator, len(runs[windowEnd]))
		err := platform.RunParallel(scan.service.environment.Scheduler, len(inputs), readConcurrency, func(index int) error {
			run := runs[windowEnd][index]
			table, err := scan.service.objects.OpenTableForLookup(run.object, run.section)
			if err == nil {
				inputs[index] = table.Scan(startKey, endKey)
			}
			return err
		})
		if err != nil {
			return err
		}
		if err := scan.visitRows(merge.FinalizeRuns(inputs, windowEnd, scan.versions)); err != nil {
			return err
		}
	}
	return nil
}
