package promapi

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/boundedcache"
)

const (
	checkpointSeconds  = 15 * 60
	maxCheckpointBytes = 64 << 20
	// checkpointOverheadBytes is the approximate fixed size of a checkpoint, and of each of its series.
	checkpointOverheadBytes = 128
)

// checkpointKey identifies the counters of one selector at the end of a sealed window, which never change.
type checkpointKey struct {
	selector  string
	windowEnd int64
}

// checkpointCache saves a repeated query of a counter from reading the whole day. It affects no result.
type checkpointCache = boundedcache.Cache[checkpointKey, []labeled[sample]]

// findCheckpoint returns the newest checkpoint in (dayStart, key.windowEnd], or an empty one at dayStart.
func (loader *seriesLoader) findCheckpoint(key checkpointKey, dayStart int64) (totals []labeled[sample], windowEnd int64) {
	for ; key.windowEnd > dayStart; key.windowEnd -= checkpointSeconds {
		if totals, isCached := loader.checkpoints.Get(key); isCached {
			return totals, key.windowEnd
		}
	}
	return nil, dayStart
}

func (loader *seriesLoader) addCheckpoint(key checkpointKey, table *seriesTable[counterInput]) {
	totals, byteCount := make([]labeled[sample], 0, len(table.byLabels)), checkpointOverheadBytes+len(key.selector)
	for _, series := range table.byLabels {
		totals = append(totals, labeled[sample]{labels: series.labels, data: series.data.base.clone()})
		byteCount += checkpointOverheadBytes + int(series.labels.ByteSize()) + series.data.base.measureBytes()
	}
	loader.checkpoints.Put(key, totals, byteCount)
}

// loadCheckpoint fills table with the counters at a time of the same day before firstWindowEnd, and returns that time.
// It advances by at most an hour at a time, so a request that times out still shortens the next one.
func (loader *seriesLoader) loadCheckpoint(ctx context.Context, table *seriesTable[counterInput], firstWindowEnd int64) (int64, error) {
	dayStart := findDayStart(firstWindowEnd)
	target := min(firstWindowEnd-1, loader.SealedBoundary) / checkpointSeconds * checkpointSeconds
	versions := slices.Sorted(maps.Keys(loader.family.metrics))
	selectorText := fmt.Sprint(loader.family.metricName, loader.family.matchers, versions, loader.isPartial)
	key := checkpointKey{selector: selectorText, windowEnd: target}
	totals, windowEnd := loader.findCheckpoint(key, dayStart)
	for _, total := range totals {
		series, err := table.getOrAddSeries(total.labels)
		if err != nil {
			return 0, err
		}
		series.data.base = total.data.clone()
	}
	addToBase := func(input *counterInput, next sample) error { return input.base.addSample(next) }
	for ; windowEnd < target; windowEnd = key.windowEnd {
		key.windowEnd = min(windowEnd+3600, target)
		if _, err := readSamples(ctx, loader, table, windowRange{first: windowEnd + 1, last: key.windowEnd}, addToBase); err != nil {
			return 0, err
		}
		loader.addCheckpoint(key, table)
	}
	return windowEnd, nil
}
