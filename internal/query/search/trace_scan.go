package search

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

type traceParameters struct {
	Filter string    `json:"filter"`
	Costs  []float64 `json:"costs,omitempty"` // For selectTraceCondition.
	// NearRatio is that of selectTraceCondition.
	NearRatio float64 `json:"near_ratio,omitempty"`
	Limit     int     `json:"limit"`
	// MinEndUnixNanos, unless 0, is the time of the oldest of Limit matches that the search already has.
	MinEndUnixNanos uint64 `json:"min_end,omitempty"`
	// ExcludedIDs are traces whose matches the scan ignores.
	ExcludedIDs []otlp.TraceID `json:"excluded_ids,omitempty"`
}

// traceScanner finds the newest matches of one job.
type traceScanner struct {
	// filter selects the spans that are matches, or unless plan is nil, whose traces are evaluated.
	filter     traceql.Expression
	plan       *spanset.Plan
	isIndirect bool // See spanset.TraceCondition.
	condition  traceblock.Condition
	times      TimeRange
	limit      int
	isExcluded map[otlp.TraceID]bool
	// minEnd is traceParameters.MinEndUnixNanos, raised by found.
	minEnd atomic.Uint64
	// maxDistance, unless 0, is that of the farthest of maxCandidateCount candidates.
	maxDistance atomic.Uint64

	mutex sync.Mutex
	found traceMatches
}

func newTraceScanner(parameters traceParameters, times TimeRange) (jobScanner[traceMatches], error) {
	search, err := ParseSearch(parameters.Filter)
	if err != nil {
		return nil, err
	}
	scanner := &traceScanner{times: times, limit: parameters.Limit, isExcluded: map[otlp.TraceID]bool{}}
	var isExact bool
	if scanner.filter, isExact = spanset.FindSpanCondition(search.Pipeline); !isExact {
		selected := selectTraceCondition(search, parameters.Costs, parameters.NearRatio)
		scanner.filter, scanner.isIndirect, scanner.plan = selected.Expression, selected.IsIndirect, spanset.Compile(search.Pipeline)
	}
	scanner.condition = planCondition(scanner.filter)
	scanner.minEnd.Store(parameters.MinEndUnixNanos)
	for _, id := range parameters.ExcludedIDs {
		scanner.isExcluded[id] = true
	}
	return scanner, nil
}

func (scanner *traceScanner) getCondition() *traceblock.Condition { return &scanner.condition }

func (scanner *traceScanner) getMinEnd() uint64 { return scanner.minEnd.Load() }

func (*traceScanner) isFull() bool { return false }

func (scanner *traceScanner) getResult() traceMatches { return scanner.found }

// addMatches empties added.
func (scanner *traceScanner) addMatches(added *traceMatches) {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	scanner.found.addMatches(*added, scanner.limit)
	scanner.minEnd.Store(max(scanner.minEnd.Load(), scanner.found.getMinEnd(scanner.limit)))
	if candidates := scanner.found.Candidates; len(candidates) == maxCandidateCount {
		scanner.maxDistance.Store(uint64(candidates[maxCandidateCount-1].measureDistance()))
	}
	added.Overlapping, added.Candidates = added.Overlapping[:0], added.Candidates[:0]
}

// getTimeBounds selects the spans that can still change the result.
func (scanner *traceScanner) getTimeBounds() traceblock.TimeBounds {
	first, last := uint64(min(scanner.times.Start, maxUnixSeconds))*1e9, uint64(scanner.times.getLastUnixNanos())
	if minEnd := scanner.getMinEnd(); minEnd != 0 { // The search has enough matches, so it needs no candidates.
		return traceblock.TimeBounds{MinEndUnixNanos: minEnd, MaxStartUnixNanos: last}
	}
	if distance := scanner.maxDistance.Load(); distance != 0 {
		if scanner.isIndirect { // Each span of scanNearBlocks can become a confirmed candidate.
			distance = max(distance, relatedSeconds*1e9)
		}
		return traceblock.TimeBounds{MinEndUnixNanos: first - min(distance, first), MaxStartUnixNanos: last + distance}
	}
	return traceblock.AllTimes
}

// traceTest decides whether the traces of one block's scan are matches.
type traceTest struct {
	*traceScanner
	scan   *blockScan
	loader *traceLoader // Nil until it is needed.
	// lastResult is that of lastID, unless that is zero.
	lastID     otlp.TraceID
	lastResult bool
}

// mayMatch leaves to the query node the traces that are too large, or so long that they may have spans in other blocks.
func (test *traceTest) mayMatch(id otlp.TraceID) (bool, error) {
	if id == test.lastID {
		return test.lastResult, nil
	}
	if test.lastID, test.lastResult = id, !test.isExcluded[id]; !test.lastResult || test.plan == nil {
		return test.lastResult, nil
	}
	if test.loader == nil {
		test.loader = newTraceLoader(test.scan, test.plan)
	}
	sets, err := test.loader.evaluateTrace(id)
	if errors.Is(err, spanset.ErrTraceTooLarge) {
		return true, nil
	}
	test.lastResult = len(sets) > 0 || test.loader.MeasureTrace() > relatedSeconds*1e9
	return test.lastResult, err
}

func (scanner *traceScanner) scanBlock(scan *blockScan) error {
	var added traceMatches
	defer scanner.addMatches(&added)
	test := traceTest{traceScanner: scanner, scan: scan}
	defer func() { test.loader.release() }()
	scan.times = allTimes // A span outside the range is a candidate.
	scan.getTimeBounds = func() traceblock.TimeBounds {
		if len(added.Overlapping) > scanner.limit/8 || len(added.Candidates) >= maxCandidateCount {
			scanner.addMatches(&added)
		}
		return scanner.getTimeBounds()
	}
	return scan.visitMatches(scanner.filter, func(cursor *traceblock.Cursor) error {
		id, startUnixNanos := cursor.GetIdentity()
		if mayMatch, err := test.mayMatch(id); err != nil || !mayMatch {
			return err
		}
		match := traceMatch{ID: id, EndUnixNanos: cursor.EndUnixNanos, GapNanos: scanner.times.measureGap(startUnixNanos, cursor.EndUnixNanos)}
		if match.GapNanos != 0 && scanner.plan != nil {
			match.IsConfirmed = scanner.times.measureGap(test.loader.GetTraceTimes()) == 0
		}
		last, lastCandidate := len(added.Overlapping)-1, len(added.Candidates)-1
		switch {
		case match.GapNanos != 0 && lastCandidate >= 0 && added.Candidates[lastCandidate].ID == id:
			if match.measureDistance() < added.Candidates[lastCandidate].measureDistance() {
				added.Candidates[lastCandidate] = match
			}
		case match.GapNanos != 0:
			added.Candidates = append(added.Candidates, match)
		case last >= 0 && added.Overlapping[last].ID == id:
			added.Overlapping[last].EndUnixNanos = max(added.Overlapping[last].EndUnixNanos, match.EndUnixNanos)
		default:
			added.Overlapping = append(added.Overlapping, match)
		}
		if len(added.Overlapping)+len(added.Candidates) >= 8*maxCandidateCount { // A version 1 block has no row groups.
			scanner.addMatches(&added)
		}
		return nil
	})
}
