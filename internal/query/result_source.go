package query

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

// partitionConcurrency times readConcurrency bounds the concurrent reads of ScanRows.
const partitionConcurrency = 6

// ResultSource serves queries that read several rules at one revision.
type ResultSource struct {
	service *Service
}

// NewResultSource returns a source that reads nothing until OpenSnapshot.
func NewResultSource(service *Service) *ResultSource {
	return &ResultSource{service: service}
}

// ResultSnapshot holds the rules and results of one revision.
type ResultSnapshot struct {
	*state.Snapshot
	Timeline *ruleset.Timeline
	Coverage *Coverage
	// Release must be called after the last ScanRows.
	Release func()
	service *Service
	// latestRead lets a selector that matches many rules read the catalog once.
	latestRead atomic.Pointer[catalogRead]
}

// catalogRead is a snapshot that holds the results objects of windowEnds.
type catalogRead struct {
	windowEnds timeRange
	snapshot   *state.Snapshot
}

func (snapshot *ResultSnapshot) readCatalog(windowEnds timeRange) (*state.Snapshot, error) {
	if latest := snapshot.latestRead.Load(); latest != nil && latest.windowEnds.start <= windowEnds.start && windowEnds.end <= latest.windowEnds.end {
		return latest.snapshot, nil
	}
	extended, err := snapshot.service.readResultsObjects(snapshot.Snapshot, windowEnds)
	if err == nil {
		snapshot.latestRead.Store(&catalogRead{windowEnds: windowEnds, snapshot: extended})
	}
	return extended, err
}

// OpenSnapshot returns the current results.
func (source *ResultSource) OpenSnapshot() (*ResultSnapshot, error) {
	service := source.service
	snapshot, err := service.readResultsSnapshot()
	if err != nil {
		return nil, err
	}
	timeline, err := service.refreshTimeline(snapshot)
	if err != nil {
		return nil, err
	}
	return &ResultSnapshot{
		Snapshot: snapshot, Timeline: timeline, Coverage: service.buildCoverage(snapshot),
		Release: service.objects.PinSnapshot(snapshot.Revision), service: service,
	}, nil
}

func (service *Service) refreshTimeline(snapshot *state.Snapshot) (*ruleset.Timeline, error) {
	timeline, err := ruleset.RefreshTimeline(service.timeline.Load(), service.environment.Meta, snapshot.Schedule)
	if err == nil {
		service.timeline.Store(timeline)
	}
	return timeline, err
}

// RowSelection selects rows of one rule version.
type RowSelection struct {
	Rule *rules.Rule
	// FirstWindowEnd and LastWindowEnd are inclusive bounds.
	FirstWindowEnd, LastWindowEnd int64
	Groups                        GroupSelection
	// GroupsKey must differ between selections whose Groups differ.
	GroupsKey string
}

// ScanRows calls visit for each selected row, sealed or not, in no particular order but one call at a time.
// The arguments of visit are valid until it returns, and it must not block.
func (snapshot *ResultSnapshot) ScanRows(ctx context.Context, selection RowSelection, visit func(key merge.ResultKey, value []byte) error) error {
	checkCanceled := ctx.Err // A derived context ends slightly later.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	var visitErr error
	scan := resultScan{
		service: snapshot.service, versions: map[rules.Version]*rules.Rule{selection.Rule.Version: selection.Rule},
		only: selection.Rule, groups: selection.Groups, windowEnds: timeRange{start: selection.FirstWindowEnd, end: selection.LastWindowEnd + 1},
		cache: &snapshot.service.windows, groupsKey: selection.GroupsKey, checkCanceled: checkCanceled,
	}
	var err error
	if scan.snapshot, err = snapshot.readCatalog(scan.windowEnds); err != nil {
		return err
	}
	scan.visit = func(key merge.ResultKey, value []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		if visitErr == nil {
			visitErr = visit(key, value)
		}
		return visitErr
	}
	extended, err := scan.readShardCatalog()
	if err != nil {
		return err
	}
	err = platform.RunParallel(snapshot.service.environment.Scheduler, snapshot.Settings.PartitionCount, partitionConcurrency, func(partition int) error {
		err := extended.readPartition(ctx, partition)
		if err != nil {
			cancel(err)
		}
		return err
	})
	return cmp.Or(context.Cause(ctx), err)
}
