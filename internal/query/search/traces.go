package search

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// MaxTraceLimit is the highest TraceQuery.Limit. The scan of a block stops after that many matching traces.
	MaxTraceLimit = 1000
	// earlyStopSpanCount is the number of spans after which the scan of a block stops at TraceQuery.Limit.
	// A block is in trace ID order, so only a full scan finds its newest matches.
	earlyStopSpanCount = 64 << 10
	// summaryConcurrency bounds the traces that one search reads at once.
	summaryConcurrency = 4
)

// TraceQuery selects the traces that overlap Times and have a span that satisfies Filter.
type TraceQuery struct {
	Filter               string
	Times                TimeRange
	Limit, SpansPerTrace int

	excludedIDs []otlp.TraceID
}

// TraceResult holds at most Limit traces, by the end time of their latest match, newest first.
// If it holds fewer, there are no others.
type TraceResult struct {
	Traces   []TraceSummary
	Coverage Coverage
	// IsOverlapTruncated is true if Traces may lack a trace none of whose matching spans ends in the time range.
	IsOverlapTruncated bool
}

type traceParameters struct {
	Filter string `json:"filter"`
	Limit  int    `json:"limit"`
	// ExcludedIDs are traces whose matches the scan ignores.
	ExcludedIDs []otlp.TraceID `json:"excluded_ids,omitempty"`
}

type traceMatch struct {
	ID           otlp.TraceID `json:"id"`
	EndUnixNanos uint64       `json:"end"` // Of the latest matching span.
	// GapNanos is TimeRange.measureGap of the matching span that is nearest to the range.
	GapNanos int64 `json:"gap,omitempty"`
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
	found.Candidates = selectCandidates(append(found.Candidates, other.Candidates...))
	if len(found.Overlapping) == limit {
		found.Candidates = nil
	}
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

func scanForTraces(scan *blockScan, parameters traceParameters) (traceMatches, error) {
	filter, err := ParseFilter(parameters.Filter)
	if err != nil {
		return traceMatches{}, err
	}
	times := scan.times
	scan.times = TimeRange{End: math.MaxInt64} // A span outside the range is a candidate.
	isExcluded := map[otlp.TraceID]bool{}
	for _, id := range parameters.ExcludedIDs {
		isExcluded[id] = true
	}
	var matches, candidates []traceMatch
	err = scan.visitMatches(filter, func(cursor *traceblock.Cursor) error {
		span := cursor.LoadSpan()
		if isExcluded[span.TraceID] {
			return nil
		}
		if gap := times.measureGap(span.StartUnixNanos, span.EndUnixNanos); gap != 0 {
			candidates = append(candidates, traceMatch{ID: span.TraceID, EndUnixNanos: span.EndUnixNanos, GapNanos: gap})
			if len(candidates) == 4*maxCandidateCount {
				candidates = selectCandidates(candidates)
			}
			return nil
		}
		if len(matches) == 0 || matches[len(matches)-1].ID != span.TraceID {
			mayStopEarly := len(matches) >= parameters.Limit && scan.scannedSpanCount > earlyStopSpanCount
			if len(matches) == MaxTraceLimit || mayStopEarly {
				return errLimitReached
			}
			matches = append(matches, traceMatch{ID: span.TraceID})
		}
		last := &matches[len(matches)-1]
		last.EndUnixNanos = max(last.EndUnixNanos, span.EndUnixNanos)
		return nil
	})
	var found traceMatches
	found.addMatches(traceMatches{Overlapping: matches, Candidates: candidates}, parameters.Limit)
	return found, err
}

// scanTraceBlocks adds the matches of blocks to found, until it has query.Limit results or shouldStop returns true.
func (current *operation) scanTraceBlocks(
	found *traceMatches, blocks []*state.Object, query TraceQuery, shouldStop func() bool,
) error {
	parameters := traceParameters{Filter: query.Filter, Limit: query.Limit, ExcludedIDs: query.excludedIDs}
	template := job[traceParameters]{Times: query.Times, Parameters: parameters}
	return scanBlocks(current, transport.MethodSearchTraces, template, blocks, func(result traceMatches) bool {
		found.addMatches(result, query.Limit)
		return len(found.Overlapping) == query.Limit || shouldStop()
	})
}

// SearchTraces scans blocks, newest first, until it has query.Limit traces. It fails if a cost limit stops it earlier.
func (searcher *Searcher) SearchTraces(ctx context.Context, query TraceQuery) (TraceResult, error) {
	filter, err := ParseFilter(query.Filter)
	if err != nil {
		return TraceResult{}, err
	}
	return runOperation(ctx, searcher, func(current *operation) (TraceResult, error) {
		blocks, err := current.selectBlocks(state.CollectionBlocks, query.Times)
		if err != nil {
			return TraceResult{}, err
		}
		result, err := current.collectTraces(blocks, filter, query)
		if err != nil {
			return TraceResult{}, err
		}
		current.addStatuses(result.Traces)
		return result, nil
	})
}

// collectTraces returns the result without its statuses. Only a trace's summary shows that it has expired, so the scan
// is repeated without the traces that are already summarized until it has query.Limit others, or no more matches.
func (current *operation) collectTraces(
	blocks []*state.Object, filter traceql.Expression, query TraceQuery,
) (result TraceResult, err error) {
	var unexpired []traceMatch
	summariesByID := map[otlp.TraceID]TraceSummary{}
	for pass := query; len(unexpired) < query.Limit; pass.Limit = min(2*pass.Limit, MaxTraceLimit) {
		var found traceMatches
		current.coverage, result.IsOverlapTruncated = Coverage{}, false
		err = current.scanTraceBlocks(&found, blocks, pass, func() bool { return false })
		if err == nil && len(found.Overlapping) < pass.Limit {
			result.IsOverlapTruncated, err = current.addOverlappingTraces(&found, blocks, pass)
		}
		if err != nil {
			return result, err
		}
		summaries, err := current.summarizeMatches(found.Overlapping, filter, query)
		if err != nil {
			return result, err
		}
		for index, matched := range found.Overlapping {
			if pass.excludedIDs = append(pass.excludedIDs, matched.ID); summaries[index].MatchCount > 0 {
				unexpired, summariesByID[matched.ID] = append(unexpired, matched), summaries[index]
			}
		}
		if len(found.Overlapping) < pass.Limit {
			break
		}
	}
	for _, matched := range selectNewest(unexpired, query.Limit) {
		result.Traces = append(result.Traces, summariesByID[matched.ID])
	}
	result.Coverage = current.coverage
	return result, nil
}

func (current *operation) summarizeMatches(
	matches []traceMatch, filter traceql.Expression, query TraceQuery,
) ([]TraceSummary, error) {
	summaries := make([]TraceSummary, len(matches))
	err := platform.RunParallel(current.environment.Scheduler, len(matches), summaryConcurrency, func(index int) error {
		err := current.checkLimits()
		if err == nil {
			summaries[index], err = current.summarizeTrace(matches[index].ID, filter, query)
		}
		return err
	})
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
