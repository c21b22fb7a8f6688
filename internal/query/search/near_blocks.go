package search

import (
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// A scan for an indirect spanset.TraceCondition finds a trace by a span that is not in its result, such as the parent of
// a match. That span can end outside the range although the match ends in it. So such a search must also scan the blocks
// within relatedSeconds of the range, which the budget for the adjacent blocks does not ensure.

// measureNearRatio returns the duration that scanNearBlocks adds to a scan of times, relative to theirs.
func (current *operation) measureNearRatio(times TimeRange) float64 {
	now := current.snapshot.Coordinator.ClusterTime
	nearSeconds := relatedSeconds + min(max(now-times.End, 0), relatedSeconds)
	return float64(nearSeconds) / float64(max(min(times.End, now)-times.Start, 1))
}

// scanNearBlocks follows scanRange, which has returned scanned, and returns all blocks that both have scanned. It adds the
// confirmed candidates to the results. At a cost limit the error is a *PartialScan.
func (current *operation) scanNearBlocks(found *traceMatches, scanned []*state.Object, query TraceQuery) ([]*state.Object, error) {
	defer func() {
		confirmed := slices.DeleteFunc(slices.Clone(found.Candidates), func(candidate traceMatch) bool { return !candidate.IsConfirmed })
		found.addMatches(traceMatches{Overlapping: confirmed}, query.Limit)
	}()
	if !selectTraceCondition(query.search, query.costs, current.measureNearRatio(query.Times)).IsIndirect {
		return scanned, nil
	}
	times := query.Times
	near, err := current.selectBlocks(state.CollectionBlocks, TimeRange{
		Start: max(times.Start-relatedSeconds, 0), End: min(times.End, maxUnixSeconds) + relatedSeconds,
	})
	if err == nil {
		isScanned := map[string]bool{}
		for _, block := range scanned {
			isScanned[block.Name] = true
		}
		near = slices.DeleteFunc(near, func(block *state.Object) bool { return isScanned[block.Name] })
		_, err = current.scanTraceBlocks(found, near, query, nil)
	}
	if isLimitError(err) {
		return nil, &PartialScan{Covered: TimeRange{Start: times.End, End: times.End}, cause: err}
	}
	return append(scanned, near...), err
}
