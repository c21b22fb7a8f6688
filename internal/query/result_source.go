package query

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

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

// OpenSnapshot returns the current results, or on a busy node recent ones.
func (source *ResultSource) OpenSnapshot() (*ResultSnapshot, error) {
	service := source.service
	if err := service.CheckStarted(); err != nil {
		return nil, err
	}
	opened, err := service.recent.selectResults(service.environment.Scheduler.Uptime())
	if err != nil {
		return nil, err
	}
	snapshot := opened.snapshot
	return &ResultSnapshot{
		Snapshot: snapshot, Timeline: opened.timeline, Coverage: service.buildCoverage(snapshot), Release: service.objects.PinSnapshot(snapshot.Revision),
		service: service, catalog: &resultCatalog{service: service, snapshot: snapshot}, rows: opened.rows,
	}, nil
}

func (service *Service) openCurrentResults() (*openedResults, error) {
	snapshot, err := service.readResultsSnapshot()
	if err != nil {
		return nil, err
	}
	return service.openResults(snapshot, 0)
}

// openLatestResults returns nil after a failure, which openCurrentResults then reports.
func (service *Service) openLatestResults() *openedResults {
	if service.environment.Follower == nil {
		return nil
	}
	snapshot, confirmedAt := service.environment.Follower.GetLatest()
	if snapshot == nil || snapshot.Coordinator.Revision == 0 {
		return nil
	}
	opened, _ := service.openResults(snapshot.WithResults(), confirmedAt)
	return opened
}

func (service *Service) openResults(snapshot *state.Snapshot, confirmedAt time.Duration) (*openedResults, error) {
	timeline, err := service.refreshTimeline(snapshot)
	if err != nil {
		return nil, err
	}
	sealedKey, _ := service.buildCoverage(snapshot).IdentifySealedResults() // During a restore, every window has a loss.
	rows := service.rows.OpenView(snapshot, sealedKey, rowLoader{&resultCatalog{service: service, snapshot: snapshot}})
	return &openedResults{snapshot: snapshot, timeline: timeline, rows: rows, confirmedAt: confirmedAt}, nil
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
	// WrapLargeLoad, unless nil, must call load, which waits until workers have finalized large windows. It precedes all rows.
	WrapLargeLoad func(load func() error) error
	// VisitNumbered, unless nil, replaces the visitor of ScanRows for cached rows. It also gets a small number for the group.
	VisitNumbered func(groupNumber int, key merge.ResultKey, value []byte) error
}

// ScanRows calls visit for each selected row, sealed or not, in no particular order but one call at a time.
// The arguments of visit are valid until it returns, and it must not block.
func (snapshot *ResultSnapshot) ScanRows(ctx context.Context, selection RowSelection, visit func(key merge.ResultKey, value []byte) error) error {
	scan := snapshot.newScan(ctx, selection, visit)
	if err := scan.loadLargeRows(ctx, selection.WrapLargeLoad); err != nil {
		return err
	}
	ends := rowcache.EndRange{First: selection.FirstWindowEnd, Last: selection.LastWindowEnd}
	selection.Cache.IsNarrow = len(selection.Groups.listKeyPrefixes()[0]) > 0
	cached, err := snapshot.rows.ReadRule(ctx, selection.Rule, ends, selection.Cache)
	if err == nil {
		err = visitCachedRows(ctx, cached, selection, visit)
	}
	for _, window := range cached.Windows {
		if err == nil && window.LargePartitions != nil {
			scan.windowEnds = timeRange{start: window.End, end: window.End + 1}
			err = snapshot.scanPartitions(ctx, scan, window.LargePartitions)
		}
	}
	for index := 0; err == nil && index < len(cached.Uncached); index++ {
		scan.windowEnds = timeRange{start: cached.Uncached[index].First, end: cached.Uncached[index].Last + 1}
		err = snapshot.scanPartitions(ctx, scan, snapshot.listPartitions())
	}
	return err
}

// ScanObjects is ScanRows without the row cache, and without calls of workers.
func (snapshot *ResultSnapshot) ScanObjects(ctx context.Context, selection RowSelection, visit func(key merge.ResultKey, value []byte) error) error {
	return snapshot.scanPartitions(ctx, snapshot.newScan(ctx, selection, visit), snapshot.listPartitions())
}

func (snapshot *ResultSnapshot) listPartitions() []int {
	partitions := make([]int, snapshot.Settings.CountMergePartitions())
	for partition := range partitions {
		partitions[partition] = partition
	}
	return partitions
}

func (snapshot *ResultSnapshot) newScan(ctx context.Context, selection RowSelection, visit rowVisitor) resultScan {
	return resultScan{
		service: snapshot.service, snapshot: snapshot.Snapshot, versions: map[rules.Version]*rules.Rule{selection.Rule.Version: selection.Rule},
		only: selection.Rule, groups: selection.Groups, windowEnds: timeRange{start: selection.FirstWindowEnd, end: selection.LastWindowEnd + 1},
		visit: visit, cache: &snapshot.service.windows, groupsKey: selection.GroupsKey,
		checkCanceled: ctx.Err, // A derived context ends slightly later.
	}
}

// scanPartitions reads partitions concurrently, and serializes the calls of scan.visit.
func (snapshot *ResultSnapshot) scanPartitions(ctx context.Context, scan resultScan, partitions []int) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if scan.snapshot, err = snapshot.catalog.readObjects(ctx, scan.windowEnds); err != nil {
		return err
	}
	var mutex sync.Mutex
	var visitErr error
	visit := scan.visit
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
	err = cpulimit.RunParallel(ctx, snapshot.service.environment.Scheduler, len(partitions), partitionConcurrency, func(ctx context.Context, index int) error {
		err := extended.readPartition(ctx, partitions[index])
		if err != nil {
			cancel(err)
		}
		return err
	})
	return cmp.Or(context.Cause(ctx), err)
}
