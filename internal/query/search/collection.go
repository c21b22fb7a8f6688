package search

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/otlp"
)

// MaxLongTraceCount is the most traces that a search evaluates only because they have a span of over relatedSeconds.
const MaxLongTraceCount = 100

// traceCollection is the state of one search on a query node.
type traceCollection struct {
	*operation
	query  TraceQuery
	result TraceResult
	// summarizedIDs are all traces that have been read, and matches those of them that match.
	summarizedIDs []otlp.TraceID
	matches       []traceMatch
	summariesByID map[otlp.TraceID]TraceSummary
}

// collectTraces returns the result without its statuses. Only a trace's summary shows that it has expired, or does not
// match as a whole, so the scan is repeated without the summarized traces until it has query.Limit others, or no more.
func (current *operation) collectTraces(query TraceQuery) (TraceResult, error) {
	collection := &traceCollection{operation: current, query: query, summariesByID: map[otlp.TraceID]TraceSummary{}}
	result := &collection.result
	needsMore := func() bool { return len(collection.matches) < query.Limit && result.Partial == nil }
	for pass, hasMore := query, true; hasMore && needsMore(); pass.Limit = min(2*pass.Limit, MaxTraceLimit) {
		var err error
		current.coverage, result.IsOverlapTruncated = Coverage{}, false
		if hasMore, err = collection.runPass(&pass); err != nil {
			return TraceResult{}, err
		}
	}
	if result.Coverage = current.reportCoverage(); query.relatedSeconds != 0 && needsMore() {
		if err := collection.addLongTraces(); err != nil {
			return TraceResult{}, err
		}
	}
	for _, matched := range selectNewest(collection.matches, query.Limit) {
		result.Traces = append(result.Traces, collection.summariesByID[matched.ID])
	}
	switch { // An empty list would look complete.
	case len(result.Traces) == 0 && result.Partial != nil:
		return TraceResult{}, newLimitError(fmt.Errorf("no match was found, and %w", result.Partial))
	case len(result.Traces) == 0 && len(result.UnevaluatedIDs) > 0:
		return TraceResult{}, newLimitError(errors.New("no match was found, and " + result.DescribeUnevaluated()))
	}
	return *result, nil
}

// addLongTraces evaluates the traces with a long span, such as the root of a job. It is stored long after its
// descendants, so the scan has not related them. The index has each row group's longest duration, which makes this cheap.
func (collection *traceCollection) addLongTraces() (err error) {
	collection.coverage = Coverage{ScannedBytes: collection.coverage.ScannedBytes}
	collection.result.HasMoreLongTraces, err = collection.runPass(&TraceQuery{
		Filter: fmt.Sprintf("{ duration > %ds }", relatedSeconds), Times: collection.query.Times, Limit: MaxLongTraceCount,
		compiledSearch: new(compiledSearch),
	})
	return err
}

// runPass scans for pass, and evaluates the search on the traces that it finds. It reports whether those are pass.Limit.
func (collection *traceCollection) runPass(pass *TraceQuery) (hasMore bool, err error) {
	var found traceMatches
	result := &collection.result
	pass.excludedIDs = collection.summarizedIDs
	blocks, err := collection.scanRange(&found, pass)
	if err == nil && len(found.Overlapping) < pass.Limit && pass.relatedSeconds != 0 {
		blocks, err = collection.scanNearBlocks(&found, blocks, *pass)
	}
	if partial, isPartial := errors.AsType[*PartialScan](err); isPartial {
		result.Partial, err = partial, nil
	} else if err == nil && len(found.Overlapping) < pass.Limit {
		var isTruncated bool
		isTruncated, err = collection.addOverlappingTraces(&found, blocks, *pass)
		result.IsOverlapTruncated = result.IsOverlapTruncated || isTruncated
	}
	if err != nil {
		return false, err
	}
	summaries, err := collection.summarizeMatches(found.Overlapping, &collection.query)
	if isLimitError(err) && len(collection.matches)+len(summaries) > 0 {
		result.Partial = cmp.Or(result.Partial, &PartialScan{Covered: pass.Times, cause: errSummaryTimeout})
		result.Partial.excludeEndTime(found.Overlapping[len(summaries)].EndUnixNanos)
	} else if err != nil {
		return false, err
	}
	for index, matched := range found.Overlapping[:len(summaries)] {
		if collection.summarizedIDs = append(collection.summarizedIDs, matched.ID); summaries[index].isUnevaluated {
			result.UnevaluatedIDs = append(result.UnevaluatedIDs, matched.ID)
		} else if summaries[index].SpansetCount > 0 {
			collection.matches, collection.summariesByID[matched.ID] = append(collection.matches, matched), summaries[index]
		}
	}
	return len(found.Overlapping) == pass.Limit, nil
}
