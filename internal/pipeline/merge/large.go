package merge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// LargeMergerConcurrency is how many concurrent calls of LargeMerger.Advance a worker should make. Each holds one
// output shard, fewer than FanIn runs of each level at scanBytes, and up to FanIn shards of level 0, or those that
// canDeferMerges allows.
const LargeMergerConcurrency = 4

// LargeMerger merges the shards of one worker's large windows, and turns those of a sealed window into results.
//
// Invariant: in every snapshot, each residual that merge has consumed for a large window counts in exactly one of
//
//   - a shared run, while the partition has not sealed the window;
//   - a shard, unless a state.ShardMerge has passed its key;
//   - a results object.
//
// Merge only moves residuals from the first to the second, and the commit that seals the window moves all that remain.
// Every other move is one commit under the window's record. A reader therefore gets the same rows however far this task
// has come, and no watermark waits for it: it only bounds the cost of reading, and lets a backup include the window.
type LargeMerger struct {
	environment *state.Environment
	objects     *object.Client
	options     LargeRuleOptions
	// findSnapshot returns the newest snapshot, or nil if the worker should no longer work on the partition.
	findSnapshot func(partition int) *state.Snapshot

	mutex    sync.Mutex
	attempts map[state.RecordName]lastAttempt
	// stepCount counts the committed steps. lastStepByRule holds its value after the latest one of each rule name.
	stepCount      int64
	lastStepByRule map[string]int64
}

// lastAttempt says from which revisions a window's latest step started. No work falls due until one of them changes.
type lastAttempt struct {
	record, cursor meta.Revision
	isRunning      bool
}

// NewLargeMerger returns the merger of one worker. It is safe for concurrent use.
func NewLargeMerger(
	environment *state.Environment, objects *object.Client, options LargeRuleOptions,
	findSnapshot func(partition int) *state.Snapshot,
) *LargeMerger {
	return &LargeMerger{
		environment: environment, objects: objects, options: options.applyDefaults(), findSnapshot: findSnapshot,
		attempts: map[state.RecordName]lastAttempt{}, lastStepByRule: map[string]int64{},
	}
}

// Advance commits one step of the first window in the order of sortWindows that has work.
func (merger *LargeMerger) Advance(snapshot *state.Snapshot) error {
	return merger.advanceWith(snapshot, merger.runStep)
}

func (merger *LargeMerger) advanceWith(
	snapshot *state.Snapshot, runStep func(*state.Snapshot, *state.LargeWindow) (hasWork bool, err error),
) (failure error) {
	merger.forgetDeletedWindows(snapshot)
	for _, window := range merger.sortWindows(snapshot) {
		isMigrated := snapshot.Cursors.Merge[window.Partition].ShortenedAfter != 0
		if !isMigrated || merger.checkCurrent(snapshot, window) != nil || !merger.claimWindow(snapshot, window) {
			continue
		}
		hasWork, err := runStep(snapshot, window)
		merger.releaseWindow(window, err != nil)
		if err == nil && hasWork {
			merger.recordStep(window.Rule)
			break
		}
		if err != nil && !errors.Is(err, meta.ErrConflict) {
			failure = fmt.Errorf("rule %q of team %q, window end %d: %w", window.Rule, window.Team, window.End, err)
		}
	}
	return failure
}

// sortWindows schedules the rules round-robin, so the backlog of one takes no steps from another. Within a rule, the
// discarded and then the oldest windows come first: only finishing a window frees its shards and lets backups advance.
func (merger *LargeMerger) sortWindows(snapshot *state.Snapshot) []*state.LargeWindow {
	priorities := map[*state.LargeWindow]int64{}
	for _, window := range snapshot.LargeWindows {
		if !snapshot.IsDiscarded(window) {
			priorities[window] = window.End
		}
	}
	merger.mutex.Lock()
	defer merger.mutex.Unlock()
	return slices.SortedStableFunc(slices.Values(snapshot.LargeWindows), func(left, right *state.LargeWindow) int {
		return cmp.Or(cmp.Compare(merger.lastStepByRule[left.Rule], merger.lastStepByRule[right.Rule]),
			cmp.Compare(priorities[left], priorities[right]), cmp.Compare(left.Revision, right.Revision))
	})
}

func (merger *LargeMerger) recordStep(ruleName string) {
	merger.mutex.Lock()
	defer merger.mutex.Unlock()
	merger.stepCount++
	merger.lastStepByRule[ruleName] = merger.stepCount
}

// checkCurrent returns meta.ErrConflict if a step that started from snapshot has become useless.
func (merger *LargeMerger) checkCurrent(snapshot *state.Snapshot, window *state.LargeWindow) error {
	latest := merger.findSnapshot(window.Partition)
	if latest == nil || !latest.CanCommit(state.Guard{Record: window.FormatName(), Revision: window.Revision}) ||
		latest.IsDiscarded(window) != snapshot.IsDiscarded(window) {
		return meta.ErrConflict
	}
	return nil
}

func (merger *LargeMerger) claimWindow(snapshot *state.Snapshot, window *state.LargeWindow) bool {
	merger.mutex.Lock()
	defer merger.mutex.Unlock()
	last, cursor := merger.attempts[window.FormatName()], snapshot.Cursors.Merge[window.Partition].Revision
	if last.isRunning || window.Revision <= last.record && cursor <= last.cursor {
		return false
	}
	merger.attempts[window.FormatName()] = lastAttempt{record: window.Revision, cursor: cursor, isRunning: true}
	return true
}

func (merger *LargeMerger) releaseWindow(window *state.LargeWindow, needsRetry bool) {
	merger.mutex.Lock()
	defer merger.mutex.Unlock()
	last := merger.attempts[window.FormatName()]
	last.isRunning = false
	merger.attempts[window.FormatName()] = last
	if needsRetry {
		delete(merger.attempts, window.FormatName())
	}
}

func (merger *LargeMerger) forgetDeletedWindows(snapshot *state.Snapshot) {
	merger.mutex.Lock()
	defer merger.mutex.Unlock()
	maps.DeleteFunc(merger.attempts, func(name state.RecordName, last lastAttempt) bool {
		return !last.isRunning && !snapshot.CanCommit(state.Guard{Record: name, Revision: last.record})
	})
	maps.DeleteFunc(merger.lastStepByRule, func(ruleName string, _ int64) bool {
		return !slices.ContainsFunc(snapshot.LargeWindows, func(window *state.LargeWindow) bool { return window.Rule == ruleName })
	})
}
