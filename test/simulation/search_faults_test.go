package simulation_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/state"
)

const searchedCustomerCount = 4

// searchedSpan is a span of a trace whose spans are all errors, so each acknowledged one is stored.
type searchedSpan struct {
	testSpan
	acknowledgedAt time.Time // Zero without an acknowledgment.
}

// searchCase is a query whose matches only grow with the spans of a trace.
type searchCase struct {
	text string
	// isOrdered is true if the matches are also the spans by which the traces are ordered.
	isOrdered bool
	isMatch   func(span testSpan, trace []testSpan) bool
}

func (cluster *cluster) drawSearchCase() searchCase {
	first, second := cluster.Random.IntN(searchedCustomerCount), cluster.Random.IntN(searchedCustomerCount)
	return drawElement(cluster,
		searchCase{"{}", true, func(testSpan, []testSpan) bool { return true }},
		searchCase{fmt.Sprintf("{ span.customer = %d }", first), true, func(span testSpan, _ []testSpan) bool { return span.customer == first }},
		searchCase{"{} | count() > 2", false, func(_ testSpan, trace []testSpan) bool { return len(trace) > 2 }},
		searchCase{fmt.Sprintf("{ span.customer = %d } > { span.customer = %d }", first, second), false, func(span testSpan, trace []testSpan) bool {
			return span.customer == second && slices.ContainsFunc(trace, func(parent testSpan) bool {
				return parent.index == span.index-1 && parent.customer == first
			})
		}})
}

// findMatches returns the number of matches in a trace that overlaps times, and the end of the latest that overlaps them itself.
func (query searchCase) findMatches(trace []testSpan, times search.TimeRange) (matchCount int, latestEnd time.Time) {
	startsBeforeEnd := func(span testSpan) bool { return span.endTime.Add(-span.duration).Unix() < times.End }
	endsAfterStart := func(span testSpan) bool { return span.endTime.Unix() >= times.Start }
	if !slices.ContainsFunc(trace, startsBeforeEnd) || !slices.ContainsFunc(trace, endsAfterStart) {
		return 0, latestEnd
	}
	for _, span := range trace {
		if !query.isMatch(span, trace) {
			continue
		}
		if matchCount++; endsAfterStart(span) && span.endTime.Unix() < times.End && span.endTime.After(latestEnd) {
			latestEnd = span.endTime
		}
	}
	return matchCount, latestEnd
}

// startSearchedTraces starts a trace per two seconds. Its spans arrive over up to two minutes.
func (cluster *cluster) startSearchedTraces(duration time.Duration) (traces [][]searchedSpan) {
	for range duration / (2 * time.Second) {
		var id pcommon.TraceID
		binary.BigEndian.PutUint64(id[8:], cluster.Random.Uint64())
		trace, start := make([]searchedSpan, 1+cluster.Random.IntN(5)), cluster.DrawDuration(duration)
		for index := range trace {
			delay, span := start+cluster.DrawDuration(drawElement(cluster, time.Second, 2*time.Minute)), &trace[index]
			span.testSpan = testSpan{
				traceID: id, index: index, isError: true, customer: cluster.Random.IntN(searchedCustomerCount),
				endTime: cluster.Now().Add(delay), duration: cluster.DrawDuration(3 * time.Second),
			}
			cluster.startActivity(delay, func() {
				if cluster.exportSpans(drawElement(cluster, cluster.listMachines(state.RoleCollector)...), []testSpan{span.testSpan}) {
					span.acknowledgedAt = cluster.Now()
				}
			})
		}
		traces = append(traces, trace)
	}
	return traces
}

// checkRandomSearch returns the number of traces that the search had to return. A fault may fail the search.
func (cluster *cluster) checkRandomSearch(traces [][]searchedSpan, firstTime int64) (requiredCount int) {
	searcher, err := cluster.getQueryService().GetSearcher()
	if err != nil {
		return 0
	}
	storedTime, query := cluster.readSnapshot().FindWatermark(state.KindStore).CoveredTime, cluster.drawSearchCase()
	times := search.TimeRange{Start: firstTime + cluster.Random.Int64N(cluster.Now().Unix()-firstTime+1)}
	times.End = times.Start + drawElement[int64](cluster, 1, 20, 3600)
	limit := drawElement(cluster, 1, 5, 1000)
	result, err := searcher.SearchTraces(context.Background(), search.TraceQuery{Filter: query.text, Times: times, Limit: limit, SpansPerTrace: 10})
	if err != nil || result.Partial != nil {
		return 0
	}
	reportFailure := func(format string, arguments ...any) {
		cluster.failures = append(cluster.failures, fmt.Errorf("at %s, %s in %v with limit=%d: %s", cluster.Elapsed(), query.text, times, limit, fmt.Sprintf(format, arguments...)))
	}
	actualCounts := map[pcommon.TraceID]int{}
	for _, trace := range result.Traces {
		actualCounts[pcommon.TraceID(trace.ID)] = trace.Spansets[0].MatchCount
	}
	// Each returned trace has a span that ends at or after oldestEnd. No omitted one has a match after newestOmittedEnd.
	oldestEnd, newestOmittedEnd := cluster.Now(), time.Time{}
	for _, trace := range traces {
		var sent, stored []testSpan
		for _, span := range trace {
			if sent = append(sent, span.testSpan); !span.acknowledgedAt.IsZero() && span.acknowledgedAt.Unix() < storedTime {
				stored = append(stored, span.testSpan)
			}
		}
		minCount, latestEnd := query.findMatches(stored, times)
		maxCount, _ := query.findMatches(sent, times)
		actualCount, isReturned := actualCounts[sent[0].traceID]
		if isReturned {
			if lastEnd := slices.MaxFunc(sent, func(left, right testSpan) int { return left.endTime.Compare(right.endTime) }).endTime; lastEnd.Before(oldestEnd) {
				oldestEnd = lastEnd
			}
		} else if latestEnd.After(newestOmittedEnd) {
			newestOmittedEnd = latestEnd
		}
		if isReturned || len(result.Traces) < limit && (!result.IsOverlapTruncated || !latestEnd.IsZero()) {
			if requiredCount += min(minCount, 1); actualCount < minCount || actualCount > maxCount {
				reportFailure("trace %s has %d matches, expected %d to %d", sent[0].traceID, actualCount, minCount, maxCount)
			}
		}
	}
	if query.isOrdered && newestOmittedEnd.After(oldestEnd) {
		reportFailure("a match at %s is omitted, and a trace that ends at %s is returned", newestOmittedEnd, oldestEnd)
	}
	return requiredCount
}

// Merges, uploads, splits, moves and repairs replace the blocks that the searches read.
func TestSearchesAreCompleteWhileBlocksAreReplaced(t *testing.T) {
	const duration, minRequiredCount = 6 * time.Minute, 50
	// A step of the clock would make the times of the acknowledgments incomparable with the watermark.
	kinds := slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool { return kind.name == "clock step" })
	runSeedsWithSettings(t, max(*seedCount/25, 1), func(settings *state.Settings) {
		settings.PartitionCount, settings.TraceMemory, settings.FlushInterval = 2, 10*time.Second, 5*time.Second
	}, func(cluster *cluster) {
		if cluster.DrawChance(0.5) {
			cluster.startBucket(drawElement(cluster, 5*time.Second, time.Minute))
		}
		firstTime, endTime, requiredCount := cluster.Now().Unix(), cluster.Elapsed()+duration, 0
		traces := cluster.startSearchedTraces(duration - 2*time.Minute)
		cluster.startSplits(duration, 2)
		for range 2 {
			cluster.startActivity(0, func() {
				for ; cluster.Elapsed() < endTime; cluster.sleep(cluster.DrawDuration(2 * time.Second)) {
					requiredCount += cluster.checkRandomSearch(traces, firstTime)
				}
			})
		}
		for cluster.Elapsed() < endTime {
			cluster.injectFault(drawElement(cluster, kinds...), func() { cluster.sleep(cluster.DrawDuration(30 * time.Second)) })
			cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
			cluster.sleep(cluster.DrawDuration(20 * time.Second))
		}
		for cluster.runningCount > 0 {
			cluster.sleep(time.Second)
		}
		if requiredCount < minRequiredCount {
			cluster.failures = append(cluster.failures, fmt.Errorf("the searches had to return %d traces, expected at least %d", requiredCount, minRequiredCount))
		}
	})
}
