package rowcache

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// A read loads firstBatchWindowCount windows, and then batches of about batchBytes, from loadConcurrency partitions at a time.
	firstBatchWindowCount, maxBatchWindowCount = 8, 256
	batchBytes                                 = 8 << 20
	loadConcurrency                            = 256
	// One read uses up to 1/readShareDivisor of the cache. One of over maxReadWindowCount windows caches no sealed ones.
	readShareDivisor   = 4
	maxReadWindowCount = 4096
	// A read follows its rule if it ends at most followedSeconds before the newest settled window of that rule.
	followedSeconds = 60
)

// View is the cache as of one snapshot. It is safe for concurrent use.
type View struct {
	cache     *Cache
	snapshot  *state.Snapshot
	loader    Loader
	sealedKey string
	sources   []*partitionSources // By partition.
	// largePartitions indexes snapshot.LargeWindows, which can have thousands of elements.
	largePartitions map[ruleWindow][]int
	// Only the windows that end in (firstBoundary, settledBoundary] are cached. Later ones change with every commit.
	firstBoundary, settledBoundary int64
}

type ruleWindow struct {
	version rules.Version
	end     int64
}

// OpenView returns the view of snapshot, which has the runs of all partitions. sealedKey must differ between two snapshots
// if the rows of a sealed window without a loss do.
func (cache *Cache) OpenView(snapshot *state.Snapshot, sealedKey string, loader Loader) *View {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	previous := cmp.Or(cache.latest, &View{snapshot: &state.Snapshot{Revision: -1}})
	if previous.snapshot.Revision == snapshot.Revision {
		return previous
	}
	view := &View{
		cache: cache, snapshot: snapshot, loader: loader, sealedKey: sealedKey,
		firstBoundary: snapshot.FindLastExpiredWindowEnd(), settledBoundary: snapshot.FindSettledBoundary(),
	}
	if view.largePartitions = previous.largePartitions; !slices.Equal(previous.snapshot.LargeWindows, snapshot.LargeWindows) {
		view.largePartitions = map[ruleWindow][]int{}
		for _, window := range snapshot.LargeWindows {
			key := ruleWindow{version: window.Version, end: window.End}
			view.largePartitions[key] = append(view.largePartitions[key], window.Partition)
		}
	}
	for partition, cursor := range snapshot.Cursors.Merge {
		var known *partitionSources
		if partition < len(previous.sources) {
			known = previous.sources[partition]
		}
		view.sources = append(view.sources, buildSources(cache.scheduler, snapshot, partition, known))
		if cursor.ShortenedAfter == 0 { // merge.OmitLongLabels does not yet depend on the runs alone.
			view.firstBoundary = view.settledBoundary
		}
	}
	if previous.snapshot.Revision > snapshot.Revision {
		return view
	}
	if previous.sealedKey != sealedKey {
		for _, rule := range cache.entries {
			cache.removeEntry(rule)
		}
	}
	cache.latest = view
	cache.startPrefetchers(previous)
	return view
}

// isCacheable is false for the rule windows whose rows depend on more than their sources.
func (view *View) isCacheable(rule *rules.Rule, windowEnd int64) bool {
	snapshot := view.snapshot
	if windowEnd <= view.firstBoundary || windowEnd > view.settledBoundary || slices.Contains(snapshot.Schedule.ListAbandoned(windowEnd), rule.Version) {
		return false
	}
	if rule.IsJoin() && windowEnd > snapshot.FindJoinSealedBoundary() { // Its rows do not come from the runs.
		return false
	}
	// A discard, a salvage or a restore changes the results objects of such a window.
	isSealed := func(sources *partitionSources) bool { return windowEnd <= sources.sealedBefore }
	return !snapshot.HasRuleLoss(rule, windowEnd) || !slices.ContainsFunc(view.sources, isSealed)
}

// listLargePartitions returns the partitions in which a rule window is a state.LargeWindow.
func (view *View) listLargePartitions(rule *rules.Rule, windowEnd int64) []int {
	return view.largePartitions[ruleWindow{version: rule.Version, end: windowEnd}]
}

// Window holds the rows of one rule window. No group is in two of its parts.
type Window struct {
	End   int64
	Parts []*Rows
	// LargePartitions have no part. The caller must read their rows from the objects.
	LargePartitions []int
}

// EndRange is the window ends in [First, Last].
type EndRange struct{ First, Last int64 }

// RuleRows is the result of View.ReadRule. It is read-only.
type RuleRows struct {
	// GroupKeys may also have groups without a row.
	GroupKeys []string
	// Windows is in descending order.
	Windows []Window
	// Uncached holds the windows that the caller must read from the objects, in descending order.
	Uncached []EndRange
	entry    *entry
}

func (result *RuleRows) addUncached(ends EndRange, intervalSeconds int64) {
	if last := len(result.Uncached) - 1; last >= 0 && result.Uncached[last].First-intervalSeconds <= ends.Last {
		result.Uncached[last].First = ends.First
	} else if ends.First <= ends.Last {
		result.Uncached = append(result.Uncached, ends)
	}
}

// ReadOptions affect only the cost of a read.
type ReadOptions struct {
	// SkipsSealed leaves the sealed windows to the caller, for a read that is unlikely to be repeated.
	SkipsSealed bool
	// IsNarrow says that the caller can find its few groups in the objects much faster than the cache can load all.
	// Many sealed windows are then left to it, and loaded in the background for the next read.
	IsNarrow bool
	// WrapFirstLoad, unless nil, must call load, which waits for the read's newest windows if they are not cached.
	WrapFirstLoad func(load func() error) error
}

// ReadRule returns the windows of a rule version that end within ends, and loads those that it can cache.
func (view *View) ReadRule(ctx context.Context, rule *rules.Rule, ends EndRange, options ReadOptions) (RuleRows, error) {
	interval, firstEnd := rule.IntervalSeconds, max(ends.First, view.firstBoundary+1)
	windowEnd := min(ends.Last, view.settledBoundary) / interval * interval
	if options.SkipsSealed || (windowEnd-firstEnd)/interval >= maxReadWindowCount {
		firstEnd = max(firstEnd, view.snapshot.FindSealedBoundary()+1, windowEnd-maxReadWindowCount*interval)
	}
	var cached *entry
	if windowEnd >= firstEnd {
		cached = view.cache.getOrAddEntry(view, rule)
	}
	if cached == nil {
		return RuleRows{Uncached: []EndRange{ends}}, nil
	}
	if options.IsNarrow {
		if missingEnd := view.findManyMissing(cached, EndRange{First: firstEnd, Last: windowEnd}); missingEnd > 0 {
			view.fillInBackground(cached, EndRange{First: firstEnd, Last: missingEnd})
			firstEnd = missingEnd + 1
		}
	}
	result := RuleRows{entry: cached}
	result.addUncached(EndRange{First: windowEnd + interval, Last: ends.Last}, interval)
	isFollowing := windowEnd+interval+followedSeconds > view.settledBoundary
	maxBatchCount := int64(maxBatchWindowCount)
	for usedBytes := int64(0); windowEnd >= firstEnd && usedBytes < view.cache.maxBytes/readShareDivisor; {
		batchStart, batchCount := len(result.Windows), firstBatchWindowCount
		if batchStart > 0 {
			batchCount = int(min(1+batchBytes*int64(batchStart)/(usedBytes+1), maxBatchCount))
		}
		batchEnd, previousUncached := windowEnd, slices.Clone(result.Uncached)
		for ; windowEnd >= firstEnd && len(result.Windows) < batchStart+batchCount; windowEnd -= interval {
			if view.isCacheable(rule, windowEnd) {
				result.Windows = append(result.Windows, Window{End: windowEnd, LargePartitions: view.listLargePartitions(rule, windowEnd)})
			} else {
				result.addUncached(EndRange{First: windowEnd, Last: windowEnd}, interval)
			}
		}
		err := view.fillWindows(ctx, cached, result.Windows[batchStart:], options.WrapFirstLoad)
		if options.WrapFirstLoad = nil; errors.Is(err, ErrTooLarge) {
			return RuleRows{Uncached: []EndRange{ends}}, nil
		} else if errors.Is(err, errLoadLimit) { // Retry a smaller batch, or leave the remaining windows to the caller.
			result.Windows, result.Uncached, windowEnd = result.Windows[:batchStart], previousUncached, batchEnd
			if maxBatchCount = int64(batchCount / 4); batchCount <= firstBatchWindowCount {
				break
			}
		} else if err != nil {
			return RuleRows{}, err
		}
		for _, window := range result.Windows[batchStart:] {
			for _, rows := range window.Parts {
				usedBytes += rows.measureBytes()
			}
		}
	}
	if ends.First <= windowEnd {
		result.addUncached(EndRange{First: ends.First, Last: windowEnd}, interval)
	}
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if result.GroupKeys = slices.Clip(cached.groupKeys); isFollowing {
		cached.followedAt = view.cache.scheduler.Uptime()
	}
	return result, nil
}

// fillWindows sets the parts of windows, which are in descending order.
func (view *View) fillWindows(ctx context.Context, rule *entry, windows []Window, wrapLoad func(func() error) error) (err error) {
	loads := view.fillCachedParts(rule, windows)
	if loads == nil {
		return nil
	}
	var partitions []int
	for partition := range loads {
		if len(loads[partition]) > 0 {
			partitions = append(partitions, partition)
		}
	}
	runLoads := func() error {
		return cpulimit.RunParallel(ctx, view.cache.scheduler, len(partitions), loadConcurrency, func(ctx context.Context, index int) error {
			partition := partitions[index]
			return view.runLoads(ctx, partition, view.storeUnchanged(ctx, partition, loads[partition], false), false)
		})
	}
	if wrapLoad != nil {
		err = wrapLoad(runLoads)
	} else {
		err = runLoads()
	}
	allLoads := slices.Concat(loads...)
	releaseLoads(allLoads)
	for _, load := range allLoads {
		index, _ := slices.BinarySearchFunc(windows, load.WindowEnd, func(window Window, end int64) int { return cmp.Compare(end, window.End) })
		if load.result.rows != nil {
			windows[index].Parts = append(windows[index].Parts, load.result.rows)
		}
	}
	return err
}

// fillCachedParts returns, by partition, the loads for the other parts, or nil if there are none.
func (view *View) fillCachedParts(rule *entry, windows []Window) (loads [][]*Load) {
	now := view.cache.scheduler.Uptime()
	rule.mutex.Lock()
	defer rule.mutex.Unlock()
	for index := range slices.Backward(windows) {
		output := &windows[index]
		window := rule.getOrAddWindow(output.End, len(view.sources), now)
		window.usedAt = now
		isUnsealed := func(sources *partitionSources) bool { return output.End > sources.sealedBefore }
		if window.parts == nil && output.LargePartitions == nil && !slices.ContainsFunc(view.sources, isUnsealed) {
			output.Parts = []*Rows{window.sealedRows}
			continue
		}
		output.Parts = make([]*Rows, 0, len(view.sources))
		for partition, sources := range view.sources {
			cached, current := part{}, sources.findSource(output.End)
			if window.parts != nil {
				cached = window.parts[partition].selectBase(current)
			}
			switch {
			case current == emptySource, slices.Contains(output.LargePartitions, partition):
			case !cached.source.isEqualTo(current):
				if loads == nil {
					loads = make([][]*Load, len(view.sources))
				}
				loads[partition] = append(loads[partition], newLoad(rule, output.End, cached, current))
			case cached.rows != nil:
				output.Parts = append(output.Parts, cached.rows)
			}
		}
	}
	return loads
}
