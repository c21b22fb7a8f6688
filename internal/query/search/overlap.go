package search

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// As in Tempo, a search selects a trace if the interval from its first start to its last end overlaps the time range.
// Blocks are selected by their spans' end times, so the range's own blocks lack two kinds of result:
//
//   - A matching span overlaps the range, and ends after it. The scan of adjacent blocks finds it.
//   - A matching span is on one side of the range, and another span of its trace is not on that side. The scans report
//     such matches as candidates, and confirmCandidates looks for the other span.
//
// Both steps run only if the range's own blocks have fewer results than the limit, and both have a bounded cost.
// If the range is newer than all uploaded blocks, those are optional, so such a search works during a bucket outage.
const (
	// adjacentSeconds is the greatest distance of an adjacent block from the range.
	adjacentSeconds = 24 * 3600
	// The adjacent blocks have at most half of the size of the range's own blocks, or minAdjacentBytes.
	minAdjacentBytes = 256 << 20
	// An uploaded block counts with uploadedCostFactor times its size, and with at least minUploadedCostBytes.
	// So minAdjacentBytes allows for 64 MiB in 32 blocks.
	uploadedCostFactor, minUploadedCostBytes = 4, 8 << 20
	// adjacentTimeout leaves enough of requestTimeout to summarize the results.
	adjacentTimeout   = 15 * time.Second
	maxCandidateCount = 1000
	// Above minSummaryBlockCount blocks, the summaries of the candidates select the blocks in which to look for them.
	minSummaryBlockCount = 64
)

const maxUnixSeconds = math.MaxInt64 / int64(time.Second)

func (times TimeRange) getLastUnixNanos() int64 { return min(times.End, maxUnixSeconds)*1e9 - 1 }

// measureGap returns the nanoseconds from times to the interval [startUnixNanos, endUnixNanos]: negative if the
// interval is earlier, positive if it is later, and 0 if they overlap.
func (times TimeRange) measureGap(startUnixNanos, endUnixNanos uint64) int64 {
	first, last := min(times.Start, maxUnixSeconds)*1e9, times.getLastUnixNanos()
	end := min(endUnixNanos, math.MaxInt64)
	return min(int64(end)-first, 0) + max(int64(min(startUnixNanos, end))-last, 0)
}

func (found traceMatch) measureDistance() int64 {
	if found.IsConfirmed {
		return 0
	}
	return max(found.GapNanos, -found.GapNanos)
}

// selectCandidates returns the maxCandidateCount candidates that are nearest to the range. It overwrites candidates.
func selectCandidates(candidates []traceMatch) []traceMatch {
	slices.SortFunc(candidates, func(left, right traceMatch) int {
		return cmp.Compare(left.measureDistance(), right.measureDistance())
	})
	return selectDistinctTraces(candidates, maxCandidateCount)
}

// blockSelection holds the blocks in and around a time range that one search reads.
type blockSelection struct {
	adjacent []*state.Object // Nearest first.
	all      []partitionBlock
	// optional holds the adjacent uploaded blocks, nearest first, if all precede the range. The other lists omit them.
	optional    []partitionBlock
	isTruncated bool // adjacent omits blocks within adjacentSeconds.
}

type partitionBlock struct {
	*state.Object
	partition int
}

// selectAdjacentBlocks extends own, the result of selectBlocks for times. It opens no block.
func (current *operation) selectAdjacentBlocks(own []*state.Object, times TimeRange) (blockSelection, error) {
	snapshot, err := current.readBlocksByTime(state.CollectionBlocks, times.Start-adjacentSeconds, times.End+adjacentSeconds)
	if err != nil {
		return blockSelection{}, err
	}
	return selectNearestBlocks(snapshot, own, times, max(minAdjacentBytes, current.coverage.TotalBytes/2)), nil
}

func selectNearestBlocks(snapshot *state.Snapshot, own []*state.Object, times TimeRange, maxBytes int64) blockSelection {
	var blocks []partitionBlock
	for partition := range snapshot.Settings.PartitionCount {
		for _, block := range snapshot.ListObjects(state.CollectionBlocks.SelectPartition(partition)) {
			blocks = append(blocks, partitionBlock{Object: block, partition: partition})
		}
	}
	measureDistance := func(block partitionBlock) int64 { return max(times.Start-block.MaxTime, block.MinTime-times.End) }
	slices.SortStableFunc(blocks, func(left, right partitionBlock) int {
		return cmp.Compare(measureDistance(left), measureDistance(right))
	})
	isOwn := map[string]bool{}
	for _, block := range own {
		isOwn[block.Name] = true
	}
	requiresBucket := slices.ContainsFunc(blocks, func(block partitionBlock) bool {
		return block.IsUploaded() && !isBlockBefore(block.Object, times, snapshot.Settings)
	})
	isOptional := func(block partitionBlock) bool { return block.IsUploaded() && !requiresBucket }
	optional := slices.DeleteFunc(slices.Clone(blocks), func(block partitionBlock) bool { return !isOptional(block) })
	var selection blockSelection
	for _, block := range append(slices.DeleteFunc(blocks, isOptional), optional...) {
		costBytes := block.Size
		if block.IsUploaded() {
			costBytes = max(uploadedCostFactor*block.Size, minUploadedCostBytes)
		}
		switch {
		case isOwn[block.Name]:
			selection.all = append(selection.all, block)
		case measureDistance(block) > adjacentSeconds:
			continue
		case costBytes > maxBytes:
			selection.isTruncated = true
		case isOptional(block):
			maxBytes -= costBytes
			selection.optional = append(selection.optional, block)
		default:
			maxBytes -= costBytes
			selection.all = append(selection.all, block)
			selection.adjacent = append(selection.adjacent, block.Object)
		}
	}
	return selection
}

// addOverlappingTraces adds the results that own, the blocks of the range, lack. It reports whether a bound on its
// cost may have hidden some.
func (current *operation) addOverlappingTraces(
	found *traceMatches, own []*state.Object, query TraceQuery,
) (bool, error) {
	isOverdue := func() bool { return current.measureElapsed() > adjacentTimeout }
	if isOverdue() {
		return true, nil
	}
	blocks, err := current.selectAdjacentBlocks(own, query.Times)
	if err != nil {
		return false, err
	}
	if _, err := current.scanTraceBlocks(found, blocks.adjacent, query, isOverdue); isLimitError(err) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	if err := current.addConfirmedCandidates(found, found.Candidates, blocks.all, query, isOverdue); err != nil {
		return false, err
	}
	if len(blocks.optional) > 0 && len(found.Overlapping) < query.Limit && !isOverdue() {
		blocks.isTruncated = !current.tryOptionalBlocks(found, blocks, query, isOverdue) || blocks.isTruncated
	}
	return blocks.isTruncated || len(found.Candidates) == maxCandidateCount || isOverdue(), current.ctx.Err()
}

// tryOptionalBlocks reports whether searchOptionalBlocks succeeds in time, and changes found only then.
// That search can outlive the request, so it is a separate operation with its own bucket slot.
func (current *operation) tryOptionalBlocks(
	found *traceMatches, blocks blockSelection, query TraceQuery, isOverdue func() bool,
) bool {
	ctx, cancel := context.WithCancel(current.ctx)
	defer cancel()
	optional := current.newOperation(ctx, current.startTime, current.bucket.slots)
	optional.snapshot, optional.coverage = current.snapshot, current.coverage
	extended := traceMatches{Overlapping: slices.Clone(found.Overlapping), Candidates: slices.Clone(found.Candidates)}
	probeBucket := func() error { return optional.objects.CheckMarker(blocks.optional[0].BucketDirectory) }
	searchBlocks := func() error {
		if !optional.bucket.slots.acquire(optionalSlotTimeout) {
			return errBucketSlotRequired
		}
		defer optional.bucket.slots.release()
		return optional.searchOptionalBlocks(&extended, blocks, query, isOverdue)
	}
	if !current.runOptionalRead(bucketProbeTimeout, probeBucket) || !current.runOptionalRead(optionalScanTimeout, searchBlocks) {
		return false
	}
	*found, current.coverage = extended, optional.coverage
	return true
}

// searchOptionalBlocks repeats both steps with blocks.optional, after they have run without those.
func (current *operation) searchOptionalBlocks(
	found *traceMatches, blocks blockSelection, query TraceQuery, isOverdue func() bool,
) error {
	uploaded, previous := make([]*state.Object, len(blocks.optional)), slices.Clone(found.Candidates)
	for index, block := range blocks.optional {
		uploaded[index] = block.Object
	}
	if _, err := current.scanTraceBlocks(found, uploaded, query, isOverdue); err != nil {
		return err
	}
	added := slices.DeleteFunc(slices.Clone(found.Candidates), func(candidate traceMatch) bool {
		return slices.Contains(previous, candidate)
	})
	if err := current.addConfirmedCandidates(found, added, blocks.all, query, isOverdue); err != nil {
		return err
	}
	// The optional blocks precede the range, so they can confirm only a match that follows it.
	later := slices.DeleteFunc(previous, func(candidate traceMatch) bool { return candidate.GapNanos < 0 })
	return current.addConfirmedCandidates(found, later, blocks.optional, query, isOverdue)
}

// addConfirmedCandidates adds to found the candidates whose spans in blocks show an overlap.
func (current *operation) addConfirmedCandidates(
	found *traceMatches, candidates []traceMatch, blocks []partitionBlock, query TraceQuery, isOverdue func() bool,
) error {
	if len(candidates) == 0 || len(found.Overlapping) == query.Limit {
		return nil
	}
	usesSummaries := len(blocks) > minSummaryBlockCount && len(current.snapshot.Losses) == 0 // See readForgottenBlocks.
	summaries, indexesByPartition := make([]*decide.Summary, len(candidates)), map[int][]int{}
	for index, candidate := range candidates {
		layout := current.snapshot.Settings.GetLayout()
		for _, partition := range layout.ListLineage(digest.HashTrace(&candidate.ID).SelectPartition(layout)) {
			indexesByPartition[partition] = append(indexesByPartition[partition], index)
		}
	}
	_ = platform.RunParallel(current.environment.Scheduler, len(candidates), readConcurrency, func(index int) error {
		if usesSummaries && !isOverdue() {
			summaries[index] = current.fetchSummary(candidates[index].ID)
		}
		return nil
	})
	confirmed := make([][]traceMatch, len(blocks))
	err := platform.RunParallel(current.environment.Scheduler, len(blocks), readConcurrency, func(index int) (err error) {
		var selected []traceMatch
		for _, position := range indexesByPartition[blocks[index].partition] {
			if summaries[position] == nil || mayHoldTrace(blocks[index].Object, summaries[position]) {
				selected = append(selected, candidates[position])
			}
		}
		if len(selected) > 0 && !isOverdue() {
			confirmed[index], err = current.confirmCandidates(blocks[index], selected, query.Times)
		}
		return cmp.Or(err, current.ctx.Err())
	})
	found.addMatches(traceMatches{Overlapping: slices.Concat(confirmed...)}, query.Limit)
	return err
}

// confirmCandidates returns the candidates whose traces overlap times, given their spans in block.
func (current *operation) confirmCandidates(
	block partitionBlock, candidates []traceMatch, times TimeRange,
) (confirmed []traceMatch, err error) {
	settings := current.snapshot.Settings
	table, err := current.openTable(block.Object, block.SelectWhole())
	if err != nil {
		return nil, err
	}
	isBlockEarlier := traceblock.GetWindowBounds(table).Last < settings.AlignToWindow(times.Start)
	for _, candidate := range candidates {
		if isBlockEarlier && candidate.GapNanos < 0 {
			continue
		}
		isConfirmed, err := hasSpanBeyondGap(table, candidate, times)
		if err != nil {
			return nil, err
		}
		if isConfirmed {
			confirmed = append(confirmed, candidate)
		}
	}
	return confirmed, nil
}

// hasSpanBeyondGap reports whether table has a span of the candidate's trace that is in times or on its other side.
func hasSpanBeyondGap(table *sortedtable.Reader, candidate traceMatch, times TimeRange) (bool, error) {
	var span otlp.Span
	err := traceblock.VisitTrace(table, candidate.ID, func(spans []traceblock.StoredSpan) error {
		for _, stored := range spans {
			if err := span.Decode(stored.Encoded); err != nil {
				return err
			}
			side := cmp.Compare(times.measureGap(span.StartUnixNanos, span.EndUnixNanos), 0)
			if stored.Reason != traceblock.ReasonOutOfWindow && side != cmp.Compare(candidate.GapNanos, 0) {
				return errLimitReached
			}
		}
		return nil
	})
	return hasReachedLimit(err)
}
