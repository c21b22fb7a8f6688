package search

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// MaxTraceLimit is the highest TraceQuery.Limit. The scan of a block stops after that many matching traces.
	MaxTraceLimit = 1000
	// earlyStopBytes is the uncompressed size after which the scan of a block stops at TraceQuery.Limit.
	// A block is in trace ID order, so only a full scan finds its newest matches.
	earlyStopBytes = 8 << 20
	// summaryConcurrency bounds the traces that one search reads at once.
	summaryConcurrency = 4
)

// TraceQuery selects the traces that have a span in Times that satisfies Filter.
type TraceQuery struct {
	Filter               string
	Times                TimeRange
	Limit, SpansPerTrace int
}

// TraceResult holds at most Limit traces, by the end time of their latest match, newest first.
// If it holds fewer, there are no others.
type TraceResult struct {
	Traces   []TraceSummary
	Coverage Coverage
	// IsExpiryUnknown is true if decide did not answer, so Traces may lack expired spans without an IncompleteReason.
	IsExpiryUnknown bool
}

type traceParameters struct {
	Filter string `json:"filter"`
	Limit  int    `json:"limit"`
}

type traceMatch struct {
	ID           otlp.TraceID `json:"id"`
	EndUnixNanos uint64       `json:"end"` // Of the latest matching span.
}

// selectNewest returns the latest match of each of the limit newest traces. It overwrites matches.
func selectNewest(matches []traceMatch, limit int) []traceMatch {
	slices.SortFunc(matches, func(left, right traceMatch) int {
		return cmp.Or(cmp.Compare(right.EndUnixNanos, left.EndUnixNanos), bytes.Compare(left.ID[:], right.ID[:]))
	})
	newest, isSelected := matches[:0], map[otlp.TraceID]bool{}
	for _, found := range matches {
		if len(newest) < limit && !isSelected[found.ID] {
			newest, isSelected[found.ID] = append(newest, found), true
		}
	}
	return newest
}

func scanForTraces(scan *blockScan, parameters traceParameters) ([]traceMatch, error) {
	filter, err := ParseFilter(parameters.Filter)
	if err != nil {
		return nil, err
	}
	var matches []traceMatch
	err = scan.visitMatches(filter, func(span *otlp.Span, _ traceblock.Reason) error {
		if len(matches) == 0 || matches[len(matches)-1].ID != span.TraceID {
			if len(matches) == MaxTraceLimit || (len(matches) >= parameters.Limit && scan.scannedBytes > earlyStopBytes) {
				return errLimitReached
			}
			matches = append(matches, traceMatch{ID: span.TraceID})
		}
		last := &matches[len(matches)-1]
		last.EndUnixNanos = max(last.EndUnixNanos, span.EndUnixNanos)
		return nil
	})
	return selectNewest(matches, parameters.Limit), err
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
		var matches []traceMatch
		template := job[traceParameters]{Times: query.Times, Parameters: traceParameters{Filter: query.Filter, Limit: query.Limit}}
		err = scanBlocks(current, transport.MethodSearchTraces, template, blocks, func(found []traceMatch) bool {
			matches = selectNewest(append(matches, found...), query.Limit)
			return len(matches) == query.Limit
		})
		if err != nil {
			return TraceResult{}, err
		}
		// The root and other matches of a trace may be in blocks that were not scanned.
		result := TraceResult{Traces: make([]TraceSummary, len(matches)), Coverage: current.coverage}
		err = platform.RunParallel(searcher.environment.Scheduler, len(matches), summaryConcurrency, func(index int) error {
			if err := current.checkLimits(); err != nil {
				return err
			}
			var err error
			result.Traces[index], err = current.summarizeTrace(matches[index].ID, filter, query)
			return err
		})
		result.Traces = slices.DeleteFunc(result.Traces, func(expired TraceSummary) bool { return expired.MatchCount == 0 })
		result.IsExpiryUnknown = current.hasSummaryFailed.Load() && current.findExpiry(current.snapshot).appliesTo(current.snapshot)
		return result, err
	})
}
