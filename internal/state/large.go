package state

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
)

// LargeWindow is one window of one rule version, in one partition, whose residuals are too many for the runs that all
// rules share. Merge creates the record with the window's first shard, and never writes it again. The record guards all
// other changes of the shards, and is deleted with the last one.
type LargeWindow struct {
	Versioned
	Partition int           `json:"partition"`
	Version   rules.Version `json:"version"`
	End       int64         `json:"end"`
	Rule      string        `json:"rule"`
	Team      string        `json:"team,omitempty"`
	// Merges holds the unfinished merges. They share no run, and only the last one advances.
	Merges []ShardMerge `json:"merges,omitempty"`
	// IsLost is true once an operator has accepted the loss of a shard. The window then has no further rows.
	IsLost bool `json:"lost,omitempty"`
}

// ShardPosition locates a shard in its run, which is a sequence of shards with ascending, disjoint ranges of keys.
type ShardPosition struct {
	Run   string `json:"run"`
	Index int    `json:"index,omitempty"`
	// Level is how often the run's rows have been merged. A run of level 0 has one shard.
	Level int `json:"level,omitempty"`
}

// ShardMerge replaces some runs in several commits. The inputs' rows up to the last key of Output no longer count.
type ShardMerge struct {
	Inputs []string `json:"inputs"`
	Output string   `json:"output"`
	Level  int      `json:"level,omitempty"` // Of Output.
	// IsFinal is true if the rows go to results objects. Output then only records that key.
	IsFinal bool `json:"final,omitempty"`
	// IsDone is true once no row of the inputs counts, and it only remains to delete them.
	IsDone bool `json:"done,omitempty"`
}

// FormatName returns the name of the window's record.
func (window *LargeWindow) FormatName() RecordName {
	return KindLarge.FormatName(fmt.Sprintf("%d-%s-%d", window.Partition, window.Version, window.End))
}

// SelectShards returns the collection of the window's shards.
func (window *LargeWindow) SelectShards() Collection {
	partition := CollectionShards.SelectPartition(window.Partition)
	return Collection(fmt.Sprintf("%s.%s.%d", partition, window.Version, window.End))
}

// ListLargeWindows returns the large windows of a partition that end at windowEnd.
func (snapshot *Snapshot) ListLargeWindows(partition int, windowEnd int64) (windows []*LargeWindow) {
	for _, window := range snapshot.LargeWindows {
		if window.Partition == partition && window.End == windowEnd {
			windows = append(windows, window)
		}
	}
	return windows
}

// FindLargeWindow returns a window's record, or nil.
func (snapshot *Snapshot) FindLargeWindow(partition int, version rules.Version, windowEnd int64) *LargeWindow {
	for _, window := range snapshot.LargeWindows {
		if window.Partition == partition && window.Version == version && window.End == windowEnd {
			return window
		}
	}
	return nil
}

// IsDiscarded reports whether the window's shards are no longer read, and only await their deletion.
func (snapshot *Snapshot) IsDiscarded(window *LargeWindow) bool {
	return window.IsLost || slices.Contains(snapshot.Schedule.ListAbandoned(window.End), window.Version)
}

// FindFinalizedBoundary returns the start of the oldest window that has rows outside the results objects.
func (snapshot *Snapshot) FindFinalizedBoundary() int64 {
	boundary := snapshot.FindJoinSealedBoundary()
	for _, window := range snapshot.LargeWindows {
		boundary = min(boundary, window.End-snapshot.Settings.WindowSeconds())
	}
	return boundary
}

// ReadShards is ReadObjects for the shards of the selected large windows.
func (snapshot *Snapshot) ReadShards(store meta.Store, isSelected func(*LargeWindow) bool) (*Snapshot, error) {
	var ranges []meta.Range
	for _, window := range snapshot.LargeWindows {
		if isSelected(window) {
			ranges = append(ranges, window.SelectShards().Range())
		}
	}
	if len(ranges) == 0 {
		return snapshot, nil
	}
	return snapshot.ReadObjects(store, ranges...)
}
