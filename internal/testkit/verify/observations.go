package verify

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// observations condenses the API replies that clients received during a run.
type observations struct {
	rows            map[rowKey]rowObservation
	sealedRowCounts map[rowKey]int     // The fewest sealed rows in one reply; the key has no group.
	audits          map[int64][]string // The distinct audits of each sealed window.
	completeTraces  []traceObservation
}

type rowObservation struct {
	sealedValues    []string // Distinct.
	maxPartialCount uint64
	minSettledCount uint64 // 0 if the row was never seen settled.
}

type traceObservation struct {
	hexID string
	reply api.Trace
}

func makeObservations() observations {
	return observations{rows: map[rowKey]rowObservation{}, sealedRowCounts: map[rowKey]int{}, audits: map[int64][]string{}}
}

// copyObservations returns a snapshot. Slices are only appended to, so it may share them.
func (history *History) copyObservations() observations {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	current := history.observations
	return observations{maps.Clone(current.rows), maps.Clone(current.sealedRowCounts), maps.Clone(current.audits), current.completeTraces}
}

func appendDistinct[T comparable](list []T, element T) []T {
	if slices.Contains(list, element) {
		return list
	}
	return append(list, element)
}

// Observe reads and records all current windows and results, which Check compares with the final ones.
// An error, as from a cluster with failed nodes, leaves the history valid.
func (history *History) Observe(ctx context.Context, cluster Cluster) error {
	windows, err := cluster.ListWindows(ctx, nil, nil)
	if err != nil {
		return fmt.Errorf("list windows: %w", err)
	}
	history.ObserveWindows(windows)
	var results []api.Result
	err = cluster.StreamResults(ctx, api.ResultQuery{}, func(result api.Result) error {
		results = append(results, result)
		return nil
	})
	if err != nil {
		return fmt.Errorf("read results: %w", err)
	}
	history.ObserveResults(results)
	return nil
}

// ObserveWindows records a reply of GET /spanfold/v1/windows.
func (history *History) ObserveWindows(windows []api.Window) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	audits := history.observations.audits
	for _, window := range windows {
		if window.State == api.StateSealed {
			audits[window.WindowStart] = appendDistinct(audits[window.WindowStart], formatAudit(window))
		}
	}
}

// formatAudit omits rejected_span_count, which grows when spans arrive after the seal.
func formatAudit(window api.Window) string {
	return fmt.Sprintf("state=%s rule_set=%d audit=%+v", window.State, window.RuleSet, window.Audit)
}

// ObserveResults records all lines of one successful reply of GET /spanfold/v1/results.
func (history *History) ObserveResults(results []api.Result) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	sealedRowCounts := map[rowKey]int{}
	for _, result := range results {
		key := makeRowKey(result)
		row := history.observations.rows[key]
		if result.State == api.StateSealed {
			row.sealedValues = appendDistinct(row.sealedValues, formatValue(result))
			sealedRowCounts[rowKey{version: key.version, windowStart: key.windowStart}]++
		} else {
			row.maxPartialCount = max(row.maxPartialCount, result.Count)
			isSettled := result.Settled && len(result.MissingCollectors) == 0
			if isSettled && (row.minSettledCount == 0 || result.Count < row.minSettledCount) {
				row.minSettledCount = result.Count
			}
		}
		history.observations.rows[key] = row
	}
	for key, rowCount := range sealedRowCounts {
		if previous, isPresent := history.observations.sealedRowCounts[key]; !isPresent || rowCount < previous {
			history.observations.sealedRowCounts[key] = rowCount
		}
	}
}

// ObserveTrace records a successful reply of GET /spanfold/v1/traces/{hexID}. It retains reply.
func (history *History) ObserveTrace(hexID string, reply api.Trace) {
	if reply.Status != api.TraceComplete {
		return
	}
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.observations.completeTraces = append(history.observations.completeTraces, traceObservation{hexID, reply})
}

func (run *checker) checkObservedWindows(final []api.Window) {
	finalAudits := map[int64]string{}
	for _, window := range final {
		finalAudits[window.WindowStart] = formatAudit(window)
	}
	for _, start := range slices.Sorted(maps.Keys(run.observed.audits)) {
		if observed := run.observed.audits[start]; len(observed) > 1 || observed[0] != finalAudits[start] {
			run.addViolation(CheckImmutable, "window %d was %q and is now %q", start, observed, finalAudits[start])
		}
	}
}

func (run *checker) checkObservedResults() {
	for _, key := range slices.SortedFunc(maps.Keys(run.observed.rows), compareRowKeys) {
		if run.isRowFinal(key) {
			run.checkObservedRow(key, run.observed.rows[key], run.getRow(key))
		}
	}
	finalRowCounts := map[rowKey]int{}
	for key, row := range run.rows {
		if row.sealedValue != "" {
			finalRowCounts[rowKey{version: key.version, windowStart: key.windowStart}]++
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(run.observed.sealedRowCounts), compareRowKeys) {
		if rowCount := run.observed.sealedRowCounts[key]; rowCount < finalRowCounts[key] {
			run.addViolation(CheckImmutable, "rule version %s had %d sealed rows in window %d and now has %d",
				key.version, rowCount, key.windowStart, finalRowCounts[key])
		}
	}
}

func (run *checker) checkObservedRow(key rowKey, observed rowObservation, final *rowRecord) {
	for _, value := range observed.sealedValues {
		if value != final.sealedValue {
			run.addViolation(CheckImmutable, "%s: the sealed row was {%s} and is now {%s}", run.describeRow(key), value, final.sealedValue)
		}
	}
	if run.recordingRules[key.version].JoinWindows > 0 { // A late span can move others out of a row, or into it.
		return
	}
	if observed.maxPartialCount > final.sealedCount {
		run.addViolation(CheckPartialResult, "%s: the partial count %d exceeds the sealed count %d",
			run.describeRow(key), observed.maxPartialCount, final.sealedCount)
	}
	if observed.minSettledCount == 0 || observed.minSettledCount >= final.sealedCount {
		return
	}
	var lateCount uint64
	ruleWindow := timeRange{key.windowStart, key.windowStart + run.recordingRules[key.version].IntervalSeconds}
	for start, window := range run.windows {
		if ruleWindow.contains(start) {
			lateCount += window.acknowledgedCount - window.settledCount + uint64(len(window.inDoubt))
		}
	}
	if observed.minSettledCount+lateCount < final.sealedCount {
		run.addViolation(CheckPartialResult, "%s: the settled count was %d and the sealed count is %d, but only %d spans were late or in doubt",
			run.describeRow(key), observed.minSettledCount, final.sealedCount, lateCount)
	}
}

// checkObservedTrace checks that a complete reply held every span acknowledged before its as_of.
func (run *checker) checkObservedTrace(observed traceObservation) {
	traceID, _ := parseTraceID(observed.hexID)
	trace := run.traces[traceID]
	if trace == nil {
		return
	}
	stored, err := decodeStoredSpans(observed.reply)
	isStored := run.checkTraceContent(trace, stored, err)
	asOf := time.Unix(observed.reply.AsOf, 0).Add(-run.options.ClockTolerance)
	missingCount := 0
	for identity, span := range trace.spans {
		if span.hasDisposition(dispositionAcknowledged) && span.acknowledgedAt.Before(asOf) && !isStored[identity] {
			missingCount++
		}
	}
	if missingCount > 0 {
		run.addViolation(CheckTraceStatus, "trace %s was complete as of %d without %d spans acknowledged before then",
			trace.id, observed.reply.AsOf, missingCount)
	}
}
