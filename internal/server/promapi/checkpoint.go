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

// checkpointKey identifies the counters of one selector at the end of a sealed window.
type checkpointKey struct {
	selector  string
	windowEnd int64
}

// checkpoint holds the counters that result from the windows after historyStart.
type checkpoint struct {
	historyStart int64
	totals       []labeled[sample]
}

// checkpointCache saves a repeated query of a counter from reading a whole day. It affects no result.
type checkpointCache = boundedcache.Cache[checkpointKey, checkpoint]

// findCheckpoint returns the newest checkpoint up to key.windowEnd that has all windows after historyStart, or an
// empty one at that time.
func (loader *seriesLoader) findCheckpoint(key checkpointKey, historyStart int64) (found checkpoint, windowEnd int64) {
	for ; key.windowEnd > historyStart; key.windowEnd -= checkpointSeconds {
		if found, isCached := loader.checkpoints.Get(key); isCached && found.historyStart <= historyStart {
			return found, key.windowEnd
		}
	}
	return checkpoint{historyStart: historyStart}, historyStart
}

func (loader *seriesLoader) addCheckpoint(key checkpointKey, historyStart int64, table *seriesTable[counterInput]) {
	totals, byteCount := make([]labeled[sample], 0, len(table.byLabels)), checkpointOverheadBytes+len(key.selector)
	for _, series := range table.byLabels {
		totals = append(totals, labeled[sample]{labels: series.labels, data: series.data.base.clone()})
		byteCount += checkpointOverheadBytes + int(series.labels.ByteSize()) + series.data.base.measureBytes()
	}
	loader.checkpoints.Put(key, checkpoint{historyStart: historyStart, totals: totals}, byteCount)
}

// loadCheckpoint fills table with the windows from historyStart to a time before firstWindowEnd, and returns that time.
// It advances by at most an hour at a time, so a request that times out still shortens the next one.
func (loader *seriesLoader) loadCheckpoint(
	ctx context.Context, table *seriesTable[counterInput], historyStart, firstWindowEnd int64,
) (int64, error) {
	resultsKey, isStable := loader.IdentifySealedResults()
	if !isStable {
		return historyStart, nil
	}
	historyStart -= historyStart % checkpointSeconds
	target := min(firstWindowEnd-1, loader.SealedBoundary) / checkpointSeconds * checkpointSeconds
	versions := slices.Sorted(maps.Keys(loader.family.metrics))
	selectorText := fmt.Sprint(loader.family.metricName, loader.family.matchers, versions, loader.isPartial, resultsKey) +
		fmt.Sprintf("%#v%q", loader.plan.summedBy, loader.teamNames)
	key := checkpointKey{selector: selectorText, windowEnd: target}
	found, windowEnd := loader.findCheckpoint(key, historyStart)
	for _, total := range found.totals {
		if total.data.windowEnd <= historyStart {
			found.historyStart = max(found.historyStart, total.data.windowEnd)
			continue
		}
		loader.budget.estimate.addSample(total.data)
		series, err := table.getOrAddSeries(total.labels)
		if err != nil {
			return 0, err
		}
		series.data.base = total.data.clone()
	}
	addToBase := func(input *counterInput, next sample) error { return loader.restarts.addToTotal(&input.base, next) }
	loader.isLoadingCheckpoint = true
	defer func() { loader.isLoadingCheckpoint = false }()
	for ; windowEnd < target; windowEnd = key.windowEnd {
		key.windowEnd = min(windowEnd+3600, target)
		if _, err := readSamples(ctx, loader, table, windowRange{first: windowEnd + 1, last: key.windowEnd}, addToBase); err != nil {
			return 0, err
		}
		if err := ctx.Err(); err != nil { // See labelMatcher.
			return 0, err
		}
		loader.addCheckpoint(key, found.historyStart, table)
	}
	return windowEnd, nil
}
