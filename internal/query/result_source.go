package query

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query/rowcache"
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
	catalog *resultCatalog
	rows    *rowcache.View
}

// resultCatalog lists the results objects of one snapshot on demand.
type resultCatalog struct {
	service  *Service
	snapshot *state.Snapshot
	// latestRead lets a selector that matches many rules read the catalog once.
	latestRead atomic.Pointer[catalogRead]
}

// catalogRead is a snapshot that holds the results objects of windowEnds.
type catalogRead struct {
	windowEnds timeRange
	snapshot   *state.Snapshot
}

func (catalog *resultCatalog) readObjects(ctx context.Context, windowEnds timeRange) (extended *state.Snapshot, err error) {
	if latest := catalog.latestRead.Load(); latest != nil && latest.windowEnds.start <= windowEnds.start && windowEnds.end <= latest.windowEnds.end {
		return latest.snapshot, nil
	}
	cpulimit.Exclude(ctx, func() { extended, err = catalog.service.readResultsObjects(catalog.snapshot, windowEnds) })
	if err == nil {
		catalog.latestRead.Store(&catalogRead{windowEnds: windowEnds, snapshot: extended})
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
	coverage, catalog := service.buildCoverage(snapshot), &resultCatalog{service: service, snapshot: snapshot}
	sealedKey, _ := coverage.IdentifySealedResults() // During a restore, every window has a loss.
	return &ResultSnapshot{
		Snapshot: snapshot, Timeline: timeline, Coverage: coverage, Release: service.objects.PinSnapshot(snapshot.Revision),
		service: service, catalog: catalog, rows: service.rows.OpenView(snapshot, sealedKey, rowLoader{catalog}),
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
	Cache     rowcache.ReadOptions
	// VisitNumbered, unless nil, replaces the visitor of ScanRows for cached rows. It also gets a small number for the group.
	VisitNumbered func(groupNumber int, key merge.ResultKey, value []byte) error
}

// ScanRows calls visit for each selected row, sealed or not, in no particular order but one call at a time.
// The arguments of visit are valid until it returns, and it must not block.
func (snapshot *ResultSnapshot) ScanRows(ctx context.Context, selection RowSelection, visit func(key merge.ResultKey, value []byte) error) error {
	ends := rowcache.EndRange{First: selection.FirstWindowEnd, Last: selection.LastWindowEnd}
	selection.Cache.IsNarrow = len(selection.Groups.listKeyPrefixes()[0]) > 0
	cached, err := snapshot.rows.ReadRule(ctx, selection.Rule, ends, selection.Cache)
	if err == nil {
		err = visitCachedRows(ctx, cached, selection, visit)
	}
	for index := 0; err == nil && index < len(cached.Uncached); index++ {
		selection.FirstWindowEnd, selection.LastWindowEnd = cached.Uncached[index].First, cached.Uncached[index].Last
		err = snapshot.ScanObjects(ctx, selection, visit)
	}
	return err
}

// ScanObjects is ScanRows without the row cache.
func (snapshot *ResultSnapshot) ScanObjects(ctx context.Context, selection RowSelection, visit func(key merge.ResultKey, value []byte) error) error {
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
	if scan.snapshot, err = snapshot.catalog.readObjects(ctx, scan.windowEnds); err != nil {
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
	scheduler, partitionCount := snapshot.service.environment.Scheduler, snapshot.Settings.PartitionCount
	err = cpulimit.RunParallel(ctx, scheduler, partitionCount, partitionConcurrency, func(ctx context.Context, partition int) error {
		err := extended.readPartition(ctx, partition)
		if err != nil {
			cancel(err)
		}
		return err
	})
	return cmp.Or(context.Cause(ctx), err)
}
