package rowcache

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
)

// source identifies the input of one window of one partition. Objects are immutable, so equal sources have equal rows.
type source struct {
	runs        []merge.StoredRun // In commit order.
	runVersions []*runVersions    // For each run.
	// revision is that of the first snapshot that had this source.
	revision meta.Revision
}

var (
	// sealedSource stands for the results objects, within one View.SealedKey.
	sealedSource = &source{}
	// emptySource is that of an unsealed window without runs.
	emptySource = &source{}
)

// isPrefixOf reports whether other has the runs of the receiver, and possibly later ones.
func (prefix *source) isPrefixOf(other *source) bool {
	if prefix == other {
		return true
	}
	if prefix == nil || prefix == sealedSource || other == sealedSource || len(prefix.runs) > len(other.runs) {
		return false
	}
	// Two sources share an element of runVersions only if they share all runs up to it.
	if last := len(prefix.runs) - 1; 0 <= last && last < len(other.runVersions) && prefix.runVersions[last] == other.runVersions[last] {
		return true
	}
	return slices.EqualFunc(prefix.runs, other.runs[:len(prefix.runs)], func(left, right merge.StoredRun) bool {
		return left.Section == right.Section && left.Object.Name == right.Object.Name
	})
}

// isEqualTo accepts a nil receiver.
func (prefix *source) isEqualTo(other *source) bool {
	return prefix == other || prefix != nil && len(prefix.runs) == len(other.runs) && prefix.isPrefixOf(other)
}

// partitionSources holds the sources of one partition in one snapshot. It is immutable.
type partitionSources struct {
	sealedBefore int64
	objects      []*state.Object
	byWindowEnd  map[int64]*source
}

func (sources *partitionSources) findSource(windowEnd int64) *source {
	if windowEnd <= sources.sealedBefore {
		return sealedSource
	}
	if found := sources.byWindowEnd[windowEnd]; found != nil {
		return found
	}
	return emptySource
}

// buildSources reuses previous, which may be nil, or its unchanged sources. Most comparisons are then of pointers.
func buildSources(scheduler platform.Scheduler, snapshot *state.Snapshot, partition int, previous *partitionSources) *partitionSources {
	built := &partitionSources{
		sealedBefore: snapshot.Cursors.Merge[partition].SealedBefore,
		objects:      snapshot.ListObjects(state.CollectionRuns.SelectPartition(partition)),
	}
	if previous == nil {
		previous = &partitionSources{sealedBefore: -1}
	}
	if previous.sealedBefore == built.sealedBefore && slices.Equal(previous.objects, built.objects) {
		return previous
	}
	built.objects, built.byWindowEnd = slices.Clone(built.objects), map[int64]*source{}
	for windowEnd, runs := range merge.ListUnsealedRuns(snapshot, partition) {
		known, added := previous.byWindowEnd[windowEnd], &source{runs: runs, revision: snapshot.Revision}
		if known != nil && slices.Equal(known.runs, runs) {
			built.byWindowEnd[windowEnd] = known
			continue
		}
		if known.isPrefixOf(added) {
			added.runVersions = slices.Clone(known.runVersions)
		}
		for len(added.runVersions) < len(runs) {
			added.runVersions = append(added.runVersions, &runVersions{finished: scheduler.NewEvent()})
		}
		built.byWindowEnd[windowEnd] = added
	}
	return built
}
