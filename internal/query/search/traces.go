package search

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// MaxTraceLimit is the highest TraceQuery.Limit.
	MaxTraceLimit = 1000
	// summaryConcurrency bounds the traces that one search reads at once.
	summaryConcurrency = 8
	// A search first reads the catalog of the last firstPeriodSeconds of its range, and then periodGrowth times as much.
	firstPeriodSeconds, periodGrowth = 3*3600 + 600, 8
)

// TraceQuery selects the traces that overlap Times and match Filter, a TraceQL search.
type TraceQuery struct {
	Filter               string
	Times                TimeRange
	Limit, SpansPerTrace int

	*compiledSearch
	costs       []float64 // See estimateCosts.
	excludedIDs []otlp.TraceID
}

// TraceResult holds the newest Limit traces, by the end time of their latest match, newest first. If the
// search needs whole traces, their matches here are the spans that satisfy the result of selectTraceCondition.
// If it holds fewer and is not partial, there are no others.
type TraceResult struct {
	Traces   []TraceSummary
	Coverage Coverage
	// IsOverlapTruncated is true if Traces may lack a trace none of whose matching spans ends in the time range.
	IsOverlapTruncated bool
	// HasMoreLongTraces is true if more than MaxLongTraceCount traces would have had to be evaluated for their length.
	HasMoreLongTraces bool
	// Partial is nil unless a cost limit has stopped the scan.
	Partial *PartialScan
	// UnevaluatedIDs are traces that may match, but exceed the limits of spanset.ErrTraceTooLarge.
	UnevaluatedIDs []otlp.TraceID
}

// DescribeUnevaluated requires UnevaluatedIDs.
func (result *TraceResult) DescribeUnevaluated() string {
	return fmt.Sprintf("the query was not evaluated on %d traces, such as %s: %s; a single filter without fields of other spans has no such limit",
		len(result.UnevaluatedIDs), result.UnevaluatedIDs[0], spanset.ErrTraceTooLarge)
}

var errSummaryTimeout = fmt.Errorf("the search reached its limit of %s before it had read all matching traces; lower the parameter limit", requestTimeout)

// PartialScan describes a search that has reached a cost limit.
type PartialScan struct {
	// Covered is the end of the time range, in which the search has seen every span. It may be empty.
	Covered TimeRange
	cause   error
}

// Error says what the search has covered.
func (partial *PartialScan) Error() string {
	if partial.Covered.Start >= partial.Covered.End {
		return fmt.Sprintf("%s; it has covered no part of the range completely", partial.cause)
	}
	return fmt.Sprintf("%s, or continue with end=%d: it has covered the spans that end from start=%d",
		partial.cause, partial.Covered.Start-1, partial.Covered.Start)
}

func describePartialScan(cause error, unfinished []*pendingBlock, times TimeRange) *PartialScan {
	partial := &PartialScan{Covered: times, cause: cause}
	for _, block := range unfinished {
		partial.excludeEndTime(block.maxEndUnixNanos)
	}
	return partial
}

// excludeEndTime makes Covered start after endUnixNanos.
func (partial *PartialScan) excludeEndTime(endUnixNanos uint64) {
	partial.Covered.Start = min(max(partial.Covered.Start, int64(endUnixNanos/1e9)+1), partial.Covered.End)
}

type traceMatch struct {
	ID           otlp.TraceID `json:"id"`
	EndUnixNanos uint64       `json:"end"` // Of the latest matching span.
	// GapNanos is TimeRange.measureGap of the matching span that is nearest to the range.
	GapNanos int64 `json:"gap,omitempty"`
	// IsConfirmed is true for a candidate whose trace overlaps the range, as its evaluation has shown.
	IsConfirmed bool `json:"confirmed,omitempty"`
}

// traceMatches is the result of scanning one or more blocks.
type traceMatches struct {
	Overlapping []traceMatch `json:"overlapping"`
	// Candidates have their matching spans outside the range. Other spans can still make them overlap it.
	Candidates []traceMatch `json:"candidates"`
}

// addMatches merges other, and keeps the limit newest results and the nearest candidates.
func (found *traceMatches) addMatches(other traceMatches, limit int) {
	found.Overlapping = selectNewest(append(found.Overlapping, other.Overlapping...), limit)
	if len(found.Overlapping) == limit {
		found.Candidates = nil
	} else if len(other.Candidates) > 0 {
		found.Candidates = selectCandidates(append(found.Candidates, other.Candidates...))
	}
}

// getMinEnd returns the end time below which no match is among the limit newest, or 0.
func (found *traceMatches) getMinEnd(limit int) uint64 {
	if len(found.Overlapping) < limit {
		return 0
	}
	return found.Overlapping[limit-1].EndUnixNanos
}

// selectNewest returns the latest match of each of the limit newest traces. It overwrites matches.
func selectNewest(matches []traceMatch, limit int) []traceMatch {
	slices.SortFunc(matches, func(left, right traceMatch) int {
		return cmp.Or(cmp.Compare(right.EndUnixNanos, left.EndUnixNanos), bytes.Compare(left.ID[:], right.ID[:]))
	})
	return selectDistinctTraces(matches, limit)
}

// selectDistinctTraces returns the first match of each of the first limit traces. It overwrites matches.
func selectDistinctTraces(matches []traceMatch, limit int) []traceMatch {
	selected, isSelected := matches[:0], map[otlp.TraceID]bool{}
	for _, found := range matches {
		if len(selected) < limit && !isSelected[found.ID] {
			selected, isSelected[found.ID] = append(selected, found), true
		}
	}
	return selected
}

// scanTraceBlocks adds the matches of blocks to found. shouldStop may be nil.
func (current *operation) scanTraceBlocks(
	found *traceMatches, blocks []*state.Object, query TraceQuery, shouldStop func() bool,
) (unfinished []*pendingBlock, err error) {
	getMinEnd := func() uint64 { return found.getMinEnd(query.Limit) }
	return scanBlocks(current, scanRequest[traceParameters, traceMatches]{
		method: transport.MethodSearchTraces, times: query.Times, getMinEnd: getMinEnd, isDone: shouldStop,
		relatedSeconds: current.findRelatedSeconds(query.relatedSeconds, query.condition),
		getParameters: func() traceParameters {
			return traceParameters{
				Filter: query.Filter, Costs: query.costs, NearRatio: current.measureNearRatio(query.Times),
				Limit: query.Limit, MinEndUnixNanos: getMinEnd(), ExcludedIDs: query.excludedIDs,
			}
		},
		addResult: func(result traceMatches) { found.addMatches(result, query.Limit) },
	}, blocks)
}

// sortForScan takes blocks that are newest first. Those that were stored long after times have few of its spans, so they
// follow the others, whose matches let a worker skip most of them. The uploaded blocks come last.
func sortForScan(blocks []*state.Object, times TimeRange, settings state.Settings) {
	storedTime := times.End + state.ToSeconds(settings.Hold+settings.FlushInterval)
	computeRank := func(block *state.Object) int64 {
		if rank := max(block.MinTime-storedTime, 0); !block.IsUploaded() {
			return rank - state.MaxCatalogTime
		}
		return 0
	}
	slices.SortStableFunc(blocks, func(left, right *state.Object) int { return cmp.Compare(computeRank(left), computeRank(right)) })
}

// scanRange adds the matches in the blocks of query.Times to found, and returns those blocks. It omits the older ones
// once found has enough newer matches. At a cost limit the error is a *PartialScan.
func (current *operation) scanRange(found *traceMatches, query *TraceQuery) (scanned []*state.Object, err error) {
	isScanned, times := map[string]bool{}, query.Times
	for seconds := int64(firstPeriodSeconds); ; seconds *= periodGrowth {
		times.Start = max(query.Times.Start, min(times.End, current.snapshot.Coordinator.ClusterTime)-seconds)
		blocks, err := current.selectBlocks(state.CollectionBlocks, times)
		if err != nil {
			return nil, err
		}
		blocks = slices.DeleteFunc(blocks, func(block *state.Object) bool { return isScanned[block.Name] })
		sortForScan(blocks, times, current.snapshot.Settings)
		if query.relatedSeconds != 0 && query.costs == nil {
			if query.costs, err = current.estimateCosts(*query, blocks); err != nil {
				return nil, err
			}
		}
		unfinished, err := current.scanTraceBlocks(found, blocks, *query, nil)
		if isLimitError(err) {
			return nil, describePartialScan(err, unfinished, times)
		}
		scanned = append(scanned, blocks...)
		if err != nil || times.Start == query.Times.Start || int64(found.getMinEnd(query.Limit)/1e9) >= times.Start {
			return scanned, err
		}
		for _, block := range blocks {
			isScanned[block.Name] = true
		}
	}
}

// SearchTraces scans blocks, newest first, until it has the newest query.Limit traces. If a cost limit stops it
// earlier, the result is partial, or without a trace an error.
func (searcher *Searcher) SearchTraces(ctx context.Context, query TraceQuery) (TraceResult, error) {
	search, err := ParseSearch(query.Filter)
	if err != nil {
		return TraceResult{}, err
	}
	query.compiledSearch = compileSearch(search)
	return runOperation(ctx, searcher, func(current *operation) (TraceResult, error) {
		result, err := current.collectTraces(query)
		if err != nil {
			return TraceResult{}, err
		}
		current.addStatuses(result.Traces)
		return result, nil
	})
}

// summarizeMatches is exempt from the scan's cost limits. After an error it returns the summaries of a prefix of matches.
func (current *operation) summarizeMatches(matches []traceMatch, query *TraceQuery) ([]TraceSummary, error) {
	var singleSpanBlocks []meta.Range // Each lookup needs those of its partition, which one call reads for all.
	for _, matched := range matches {
		layout := current.snapshot.Settings.GetLayout()
		lineage := layout.ListLineage(digest.HashTrace(&matched.ID).SelectPartition(layout))
		singleSpanBlocks = append(singleSpanBlocks, state.CollectionBlocks.SelectRanges(lineage, state.Collection.SelectSingleSpanBlocks)...)
	}
	if _, err := current.readObjects(current.snapshot, singleSpanBlocks...); err != nil {
		return nil, err
	}
	current.summaryDeadline = max(requestTimeout, current.measureElapsed()+summaryTimeout)
	defer func() { current.summaryDeadline = 0 }()
	summaries, isSummarized := make([]TraceSummary, len(matches)), make([]bool, len(matches))
	err := platform.RunParallel(current.environment.Scheduler, len(matches), summaryConcurrency, func(index int) error {
		err := current.checkLimits()
		if err == nil {
			summaries[index], err = current.summarizeTrace(matches[index].ID, query)
		}
		isSummarized[index] = err == nil
		return err
	})
	if err != nil {
		summaries = summaries[:slices.Index(isSummarized, false)]
	}
	return summaries, err
}

// addStatuses computes all statuses in one batch, so each partition's folded index is searched once.
func (current *operation) addStatuses(traces []TraceSummary) {
	evidence := make([]tracestatus.Evidence, len(traces))
	for index := range traces {
		evidence[index] = traces[index].evidence
	}
	for index, status := range current.statuses.DescribeTraces(current.snapshot, evidence...) {
		traces[index].Status = status
	}
}
