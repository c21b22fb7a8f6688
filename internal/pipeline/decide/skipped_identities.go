package decide

import (
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

// Most identities are of windows that get only late spans. A takeover therefore serves before it has read the spans of
// the log objects that precede the last recentWindowCount windows. It reads those between later cuts, newest first, or
// at once if a digest needs them. No digest is applied to a set that may be incomplete.
const (
	recentWindowCount = 2
	// maxBackfillBytes limits how long reading skipped identities delays the next cut: 0.5 s at 70 MB/s.
	maxBackfillBytes = 32 << 20
	noRequiredWindow = math.MaxInt64
)

func findFirstRecentWindow(snapshot *state.Snapshot) int64 {
	settings := snapshot.Settings
	return settings.AlignToWindow(snapshot.Coordinator.ClusterTime) - (recentWindowCount-1)*settings.WindowSeconds()
}

// findLastIncompleteWindow returns the newest open window whose set may lack identities, and whether there is one.
func (memory *memory) findLastIncompleteWindow() (window int64, exists bool) {
	for index := range memory.logs {
		if log := &memory.logs[index]; log.hasSkippedSpans && log.lastWindow >= memory.watermark.ClosedBefore {
			window, exists = max(window, log.lastWindow), true
		}
	}
	return window, exists
}

// findRequiredWindow returns the oldest window against whose identities applyBatch may compare a digest of batch.
func findRequiredWindow(batch digest.Batch) int64 {
	window := int64(noRequiredWindow)
	for decoder := digest.NewDecoder(batch.Encoded); decoder.Next(); {
		if decoder.Flags&digest.FlagOutOfWindow != 0 {
			return 0
		}
		window = min(window, decoder.Window)
	}
	return window
}

// selectSkippedLogs returns, newest first, about maxBytes of the entries whose spans were skipped and may be in an open
// window from firstWindow on.
func (memory *memory) selectSkippedLogs(entries []*state.Object, firstWindow, maxBytes int64) (selected []*state.Object, _ error) {
	for _, log := range slices.Backward(memory.logs) {
		if !log.hasSkippedSpans || log.lastWindow < max(firstWindow, memory.watermark.ClosedBefore) || maxBytes <= 0 {
			continue
		}
		index := slices.IndexFunc(entries, func(entry *state.Object) bool { return entry.Name == log.name })
		if index < 0 {
			return nil, fmt.Errorf("object %s has left the catalog", log.name)
		}
		selected, maxBytes = append(selected, entries[index]), maxBytes-entries[index].Size
	}
	return selected, nil
}

// replaySkippedSpans inserts the identities of entries, which are a result of selectSkippedLogs.
func (replay *logReplay) replaySkippedSpans(entries []*state.Object) error {
	logs := replay.memory.logs
	selectSize := func(entry *state.Object) int64 { return entry.Size }
	return replay.runTasks(entries, selectSize, func(task *logTask) {
		logs[slices.IndexFunc(logs, func(log logObject) bool { return log.name == task.entry.Name })].hasSkippedSpans = false
	})
}

// readSkippedIdentities reads up to about maxBytes of skipped spans that may be in the windows from firstWindow on.
func (partition *Partition) readSkippedIdentities(loaded *memory, snapshot *state.Snapshot, firstWindow, maxBytes int64) error {
	environment := partition.environment
	// A repair may have changed the holders since the load.
	entries, err := partition.readLineageObjects(state.CollectionLog, state.Collection.Range)
	if err == nil {
		entries, err = loaded.selectSkippedLogs(entries, firstWindow, maxBytes)
	}
	if err == nil {
		err = newLogReplay(loaded, environment.Scheduler, partition.objects.Read, snapshot, &partition.cursor).replaySkippedSpans(entries)
	}
	if err != nil {
		return fmt.Errorf("load the identities of earlier windows: %w", err)
	}
	return nil
}
