package decide

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

const (
	// A missing stream is fetched again after retryFactor times the duration of its failed fetch, so its
	// timeouts delay the other streams for a small share of the time.
	retryFactor = 4
	// A cut takes one round trip, and the fetches from a failed zone time out together.
	fetchConcurrency = 1024
	// A relay that omits more than maxDirectRanges is asked again. Its sources are then short of CPU time, and direct
	// fetches would give each of them a new connection from every partition.
	maxDirectRanges = 2
)

// digestFetch fetches digests, and applies them to the memory of a partition.
type digestFetch struct {
	partition *Partition
	memory    *memory
	snapshot  *state.Snapshot
	// incompleteWindow is the newest window that may lack identities, if hasIncompleteWindow.
	incompleteWindow    int64
	hasIncompleteWindow bool
}

// decideRanges fetches and applies the digests of cut from all streams at once. It returns the oldest window for whose
// skipped identities a stream waits, or noRequiredWindow.
func (partition *Partition) decideRanges(loaded *memory, snapshot *state.Snapshot, cut *state.Cut) (int64, error) {
	scheduler := partition.environment.Scheduler
	ranges := slices.DeleteFunc(loaded.listUndecidedRanges(snapshot, cut), func(positions stream.Range) bool {
		isRetryDue := scheduler.Uptime() >= loaded.streams[positions.ID].retryUptime
		return snapshot.Coordinator.IsMissing(positions.ID) && !isRetryDue
	})
	defer partition.environment.StartWait(steptime.Decide, steptime.Fetching)()
	fetch := &digestFetch{partition: partition, memory: loaded, snapshot: snapshot}
	fetch.incompleteWindow, fetch.hasIncompleteWindow = loaded.findLastIncompleteWindow()
	// A stream that has failed would delay the others of its group.
	groups := partition.digests.GroupByRelay(snapshot, ranges, func(id state.StreamID) bool { return loaded.streams[id].retryUptime != 0 })
	return runParallelFetches(scheduler, groups, fetch.decideGroup)
}

// runParallelFetches calls decide for all inputs at once, and returns the oldest required window and the first error.
func runParallelFetches[Input any](scheduler platform.Scheduler, inputs []Input, decide func(Input) (int64, error)) (int64, error) {
	requiredWindows := make([]int64, len(inputs))
	err := platform.RunParallel(scheduler, len(inputs), fetchConcurrency, func(index int) (err error) {
		requiredWindows[index], err = decide(inputs[index])
		return err
	})
	return slices.Min(append(requiredWindows, noRequiredWindow)), err
}

func (fetch *digestFetch) isFull() bool { return fetch.partition.fetchedBytes.Load() >= maxFetchBytes }

// decideGroup applies what the group's relay returns, and fetches the rest directly. So only a failure of a stream's own
// replicas makes it unreadable.
func (fetch *digestFetch) decideGroup(group *digest.Group) (int64, error) {
	oldestWindow := int64(noRequiredWindow)
	for callCount := 1; !fetch.isFull(); callCount++ {
		relayed, hasProgress := fetch.partition.digests.FetchGroup(group, fetch.memory.hashes), false
		var remaining []stream.Range
		for _, positions := range group.Ranges {
			hasProgress = hasProgress || len(relayed[positions.ID]) > 0
			requiredWindow, err := fetch.applyBatches(&positions, relayed[positions.ID])
			if err != nil {
				return noRequiredWindow, err
			}
			if oldestWindow = min(oldestWindow, requiredWindow); positions.Start < positions.End && requiredWindow == noRequiredWindow {
				remaining = append(remaining, positions)
			}
		}
		group = group.SelectRanges(remaining)
		if mayAdvance := hasProgress || callCount == 1 && len(relayed) > 0; !mayAdvance || len(remaining) <= maxDirectRanges {
			break
		}
	}
	requiredWindow, err := runParallelFetches(fetch.partition.environment.Scheduler, group.Ranges, fetch.decideRange)
	return min(oldestWindow, requiredWindow), err
}

// decideRange fetches positions from the stream's sources, and records whether that has failed.
func (fetch *digestFetch) decideRange(positions stream.Range) (requiredWindow int64, err error) {
	partition, record := fetch.partition, fetch.snapshot.FindStream(positions.ID)
	scheduler, targets := partition.environment.Scheduler, partition.digests.ListSources(fetch.snapshot, record)
	progress, startTime := fetch.memory.streams[positions.ID], scheduler.Uptime()
	for requiredWindow = noRequiredWindow; positions.Start < positions.End && requiredWindow == noRequiredWindow && err == nil && !fetch.isFull(); {
		var batches []digest.Batch
		if batches, err = partition.digests.Fetch(targets, !record.IsClosed(), positions, fetch.memory.hashes); err != nil {
			err = fmt.Errorf("read stream %d of %s and %s: %w", record.ID, record.Owner.ID, record.Peer.ID, err)
		} else {
			requiredWindow, err = fetch.applyBatches(&positions, batches)
		}
	}
	if progress.retryUptime = 0; err != nil {
		progress.retryUptime = scheduler.Uptime() + retryFactor*(scheduler.Uptime()-startTime)
	}
	return requiredWindow, err
}

// applyBatches advances the start of positions over batches, up to the first one that needs skipped identities.
func (fetch *digestFetch) applyBatches(positions *stream.Range, batches []digest.Batch) (requiredWindow int64, _ error) {
	for _, batch := range batches {
		if fetch.hasIncompleteWindow {
			if window := findRequiredWindow(batch); window <= fetch.incompleteWindow {
				return window, nil
			}
		}
		if err := fetch.memory.applyBatch(batch, fetch.snapshot.Settings.WindowSeconds()); err != nil {
			fetch.partition.memory.Store(nil) // It holds a part of the batch, so Advance releases it.
			return noRequiredWindow, err
		}
		positions.Start = batch.End
		fetch.partition.fetchedBytes.Add(int64(len(batch.Encoded)))
	}
	return noRequiredWindow, nil
}
