package query

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	maxUsageCacheBytes = 8 << 20
	// versionSizeBytes is the approximate memory of one element of windowSizes.
	versionSizeBytes = 64
)

// measureRequest is a call of transport.MethodMeasureRows. Its response has the windowSizes of each of WindowEnds.
type measureRequest struct {
	Partition  int     `json:"partition"`
	WindowEnds []int64 `json:"window_ends"`
}

// windowSizes holds the size of each rule version's rows in one window of one partition.
type windowSizes map[rules.Version]versionSize

type versionSize struct {
	api.ResultSize
	SpanCount uint64 `json:"span_count"`
}

// usageCounter counts rows next to their objects, once for each state of a window.
type usageCounter struct {
	service *Service
	// locks lets concurrent requests share one scan.
	locks []platform.Lock // By partition.
	sizes boundedcache.Cache[string, windowSizes]
}

func newUsageCounter(service *Service) *usageCounter {
	counter := &usageCounter{service: service}
	counter.sizes.MaxBytes = maxUsageCacheBytes
	for range service.environment.Settings.CountMergePartitions() {
		counter.locks = append(counter.locks, platform.NewLock(service.environment.Scheduler))
	}
	return counter
}

// handleCall serves transport.MethodMeasureRows.
func (counter *usageCounter) handleCall(ctx context.Context, encoded []byte) ([]byte, error) {
	var request measureRequest
	err := json.Unmarshal(encoded, &request)
	if err != nil {
		return nil, err
	}
	if request.Partition < 0 || request.Partition >= len(counter.locks) {
		return nil, fmt.Errorf("partition is %d, expected 0 to %d", request.Partition, len(counter.locks)-1)
	}
	var snapshot *state.Snapshot
	if cpulimit.Exclude(ctx, func() { snapshot, err = counter.service.readResultsSnapshot() }); err != nil {
		return nil, err
	}
	defer counter.service.objects.PinSnapshot(snapshot.Revision)()
	sizes, err := counter.measureWindows(ctx, snapshot, request)
	return state.Encode(sizes), err
}

func (counter *usageCounter) measureWindows(ctx context.Context, snapshot *state.Snapshot, request measureRequest) (measured []windowSizes, err error) {
	var versions map[rules.Version]*rules.Rule
	cpulimit.Exclude(ctx, func() {
		counter.locks[request.Partition].Acquire()
		versions, err = counter.service.indexVersions(snapshot)
	})
	defer counter.locks[request.Partition].Release()
	for index := 0; err == nil && index < len(request.WindowEnds); index++ {
		windowEnds := timeRange{start: request.WindowEnds[index], end: request.WindowEnds[index] + 1}
		var sizes windowSizes
		sizes, err = counter.measureWindow(ctx, &resultScan{service: counter.service, snapshot: snapshot, versions: versions, windowEnds: windowEnds}, request.Partition)
		measured = append(measured, sizes)
	}
	return measured, err
}

// measureWindow scans the rows of the window that merge has not counted. That reads fewer pages than one lookup per rule.
func (counter *usageCounter) measureWindow(ctx context.Context, scan *resultScan, partition int) (_ windowSizes, err error) {
	windowEnd := scan.windowEnds.start
	cpulimit.Exclude(ctx, func() {
		collection := state.CollectionResults.SelectPartition(partition)
		if scan.snapshot, err = scan.snapshot.ReadObjectsByTime(counter.service.environment.Meta, collection, windowEnd, windowEnd); err == nil {
			scan, err = scan.readShardCatalog()
		}
	})
	if err != nil {
		return nil, err
	}
	key := formatWindowInputs(scan.snapshot, partition, windowEnd)
	if sizes, isCached := counter.sizes.Get(key); isCached {
		return sizes, nil
	}
	sizes := windowSizes{}
	addRows := func(version rules.Version, added state.RowCounts) {
		size := sizes[version]
		size.GroupCount, size.Bytes, size.SpanCount = size.GroupCount+added.GroupCount, size.Bytes+added.Bytes, size.SpanCount+added.SpanCount
		sizes[version] = size
	}
	scan.visitCounted = func(stored *state.Object) { addRows(stored.RuleVersion, stored.Rows) }
	scan.visit = func(key merge.ResultKey, value []byte) error {
		if key.WindowEnd != windowEnd || scan.versions[key.Version] == nil { // A window's audit has no rule.
			return nil
		}
		var counts state.RowCounts
		err := merge.CountRow(&counts, key, value)
		addRows(key.Version, counts)
		return err
	}
	if err := scan.readPartition(ctx, partition); err != nil {
		return nil, err
	}
	counter.sizes.Put(key, sizes, len(key)+versionSizeBytes*len(sizes))
	return sizes, nil
}

// formatWindowInputs returns a text that differs between two snapshots in which the rows of the window do.
func formatWindowInputs(snapshot *state.Snapshot, partition int, windowEnd int64) string {
	var text strings.Builder
	fmt.Fprintln(&text, partition, windowEnd, windowEnd <= snapshot.FindLastExpiredWindowEnd(),
		snapshot.Cursors.Merge[partition].ShortenedAfter, snapshot.Schedule.ListAbandoned(windowEnd))
	for _, stored := range snapshot.ListObjects(state.CollectionResults.SelectPartition(partition)) {
		if stored.MinTime <= windowEnd && windowEnd <= stored.MaxTime {
			fmt.Fprintln(&text, stored.Name)
		}
	}
	for _, stored := range snapshot.ListObjects(state.CollectionProvisional.SelectPartition(partition)) {
		if stored.MaxTime == windowEnd {
			fmt.Fprintln(&text, stored.Name)
		}
	}
	for _, run := range merge.ListUnsealedRuns(snapshot, partition)[windowEnd] {
		fmt.Fprintln(&text, run.Object.Name)
	}
	for _, window := range snapshot.ListLargeWindows(partition, windowEnd) {
		fmt.Fprintln(&text, window.Version, window.Revision, len(snapshot.ListObjects(window.SelectShards())))
	}
	return text.String()
}
