package tracestatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

const partitionConcurrency, objectConcurrency = 8, 8

// probe is the search for one trace in the folded index.
type probe struct {
	hash        digest.TraceHash
	fingerprint uint64
	// The search covers the objects that hold a commit of decide from minTime on and before lastCut, which holds the
	// trace's last span. Both bounds are constant for an idle trace, so its status does not change as the index does.
	minTime, lastCut int64

	isFound, hasFailed atomic.Bool
	// hasLegacyMatch is true if fingerprint is in an object that may lack second fingerprints.
	hasLegacyMatch atomic.Bool
	// counts is read, if needsCounts, after a match of fingerprint.
	needsCounts bool
	counts      []decide.ForgottenCount
}

func (probe *probe) needsObject(stored *state.Object) bool {
	return stored.MaxTime >= probe.minTime && stored.PrecedingCut < probe.lastCut
}

func (checker *Checker) searchPartitions(layout state.Layout, probes []*probe) error {
	probesByPartition := map[int][]*probe{}
	for _, current := range probes {
		partition := current.hash.SelectPartition(layout)
		probesByPartition[partition] = append(probesByPartition[partition], current)
	}
	partitions := slices.Sorted(maps.Keys(probesByPartition))
	scheduler := checker.environment.Scheduler
	return platform.RunParallel(scheduler, len(partitions), partitionConcurrency, func(index int) error {
		partition := partitions[index]
		err := checker.searchPartition(layout, partition, probesByPartition[partition])
		matches := slices.DeleteFunc(slices.Clone(probesByPartition[partition]), func(current *probe) bool {
			return !current.needsCounts || !current.isFound.Load()
		})
		countsErr := checker.readForgottenCounts(layout, partition, matches)
		return cmp.Or(err, countsErr, checker.confirmMatches(layout, partition, probesByPartition[partition]))
	})
}

// confirmMatches clears isFound for each probe whose second fingerprint is certainly absent: a collision, or a trace
// all of whose forgotten spans are in the span counts.
func (checker *Checker) confirmMatches(layout state.Layout, partition int, probes []*probe) error {
	var matches, confirmations []*probe
	for _, current := range probes {
		if current.isFound.Load() && !current.hasLegacyMatch.Load() {
			second := &probe{minTime: current.minTime, lastCut: current.lastCut}
			second.fingerprint = decide.ComputeSecondFingerprint(current.hash)
			matches, confirmations = append(matches, current), append(confirmations, second)
		}
	}
	if len(matches) == 0 {
		return nil
	}
	err := checker.searchPartition(layout, partition, slices.Clone(confirmations)) // It sorts its argument.
	for index, second := range confirmations {
		matches[index].isFound.Store(second.isFound.Load() || second.hasFailed.Load())
	}
	return err
}

// searchPartition reads the current catalog, which is newer than the summaries of the probes' traces. It therefore
// lists each commit in which decide forgot spans that those summaries do not count. The caller's snapshot may not.
func (checker *Checker) searchPartition(layout state.Layout, partition int, probes []*probe) error {
	catalog, err := checker.indexReaders[partition%layout[0]].ReadLineageObjects(state.CollectionFolded, layout, partition, state.Collection.Range)
	if err != nil {
		for _, current := range probes {
			current.hasFailed.Store(true)
		}
		return fmt.Errorf("list the folded index of partition %d: %w", partition, err)
	}
	defer checker.objects.PinSnapshot(catalog.Revision)()
	slices.SortFunc(probes, func(left, right *probe) int { return cmp.Compare(left.fingerprint, right.fingerprint) })
	scheduler := checker.environment.Scheduler
	return platform.RunParallel(scheduler, len(catalog.Objects), objectConcurrency, func(index int) error {
		return checker.searchObject(catalog.Objects[index], probes)
	})
}

// searchObject reads nothing after a failure, because each further read could wait for a timeout.
func (checker *Checker) searchObject(stored *state.Object, probes []*probe) (failure error) {
	searcher := fingerprint.Searcher{Set: decide.OpenFoldedObject(checker.objects, stored)}
	for _, current := range probes {
		if !current.needsObject(stored) || !stored.Fingerprints.ContainsValue(current.fingerprint) {
			continue
		}
		isFound := false
		if failure == nil {
			isFound, failure = searcher.ContainsValue(current.fingerprint)
		}
		if isFound {
			current.isFound.Store(true)
			if !stored.HasSecondFingerprints {
				current.hasLegacyMatch.Store(true)
			}
		} else if failure != nil {
			current.hasFailed.Store(true)
		}
	}
	if failure != nil {
		return fmt.Errorf("search object %s of the folded index: %w", stored.Name, failure)
	}
	return nil
}
