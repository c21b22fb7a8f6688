package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// Reasons for storing a span raw.
const (
	keepError            = "error"
	keepRule             = "rule"
	keepSample           = "sample"
	keepRulesUnavailable = "rules_unavailable"
	keepCardinality      = "cardinality"
	keepMissingCollector = "missing_collector"
	keepOutOfWindow      = "out_of_window"
)

// traceComparison is a trace reply beside the history. The reply of a 404 is the zero value.
type traceComparison struct {
	*traceRecord
	reply api.Trace

	acknowledgedCount       int
	storedCount             int
	missingCount            int // Acknowledged spans that are not stored.
	missingErrorCount       int // Durable error spans that are not stored.
	missingOutOfWindowCount int
	missingInDoubt          []*inDoubtSpan
	missingInDoubtErrors    []*inDoubtSpan
	// ambiguousCount is the number of stored spans that may be stored as the out-of-window copy of a folded span.
	ambiguousCount    int
	mayBeOutOfWindow  bool
	earliestRootStart time.Time // Of the stored roots; zero if there is none.
}

func (trace *traceComparison) String() string {
	return fmt.Sprintf("trace %s (status=%q reasons=%v keep_reason=%q folded_span_count=%d; %d spans stored, %d of %d acknowledged spans missing)",
		trace.id, trace.reply.Status, trace.reply.Reasons, trace.reply.KeepReason, trace.reply.FoldedSpanCount,
		trace.storedCount, trace.missingCount, trace.acknowledgedCount)
}

func (run *checker) checkTraces(ctx context.Context) error {
	windows, err := run.cluster.ListWindows(ctx, nil, nil)
	if err != nil {
		return fmt.Errorf("list windows: %w", err)
	}
	wereRulesUnavailable := slices.ContainsFunc(windows, func(window api.Window) bool {
		return window.Audit.RawByReason[keepRulesUnavailable] > 0
	})
	spanScopedCounts := map[int64]uint64{}
	for _, window := range windows {
		counts := window.Audit.RawByReason
		spanScopedCounts[window.WindowStart] = counts[keepRulesUnavailable] + counts[keepCardinality] +
			counts[keepMissingCollector]
	}
	traces := slices.SortedFunc(maps.Values(run.traces), func(left, right *traceRecord) int { return bytes.Compare(left.id[:], right.id[:]) })
	boundRules := slices.DeleteFunc(slices.Clone(run.rules), func(rule *ruleVersion) bool { return !rule.hasBounds() })
	err = run.runParallel(ctx, len(traces), func(index int) error {
		run.addBoundEvidence(traces[index], boundRules)
		traces[index].possibleRatios = run.listPossibleRatios(traces[index], !wereRulesUnavailable)
		if wereRulesUnavailable { // A collector without rules keeps the matching span, but not its trace.
			traces[index].ruleKeep.durableAt = time.Time{}
		}
		for _, span := range traces[index].spans {
			if spanScopedCounts[span.window.start] > 0 {
				traces[index].mayHaveSpanScopedKeep = true
			}
		}
		return run.checkTrace(ctx, traces[index])
	})
	if err != nil {
		return err
	}
	for _, observed := range run.observed.completeTraces {
		run.checkObservedTrace(observed)
	}
	run.checkSampleRate()
	return nil
}

func (run *checker) checkTrace(ctx context.Context, record *traceRecord) error {
	reply, err := run.cluster.GetTrace(ctx, record.id.String())
	if failure, isAPIError := errors.AsType[*api.Error](err); isAPIError && failure.StatusCode == http.StatusNotFound {
		reply = api.Trace{}
	} else if err != nil {
		return fmt.Errorf("get trace %s: %w", record.id, err)
	}
	isFound := err == nil
	stored, decodeError := decodeStoredSpans(reply)

	run.mutex.Lock()
	defer run.mutex.Unlock()
	trace := run.compareTrace(record, reply, run.checkTraceContent(record, stored, decodeError))
	if record.latestSecond >= run.status.SealedBefore {
		return nil
	}
	run.countTrace(trace)
	run.checkKeptSpans(trace)
	run.checkSampleRatio(trace)
	if isFound {
		run.checkTraceStatus(trace)
	}
	return nil
}

// checkTraceContent checks that each stored span was sent, is unchanged and occurs once. It returns their set.
func (run *checker) checkTraceContent(trace *traceRecord, stored []storedSpan, decodeError error) map[spanIdentity]bool {
	if decodeError != nil {
		run.addViolation(CheckTraceContent, "trace %s: %v", trace.id, decodeError)
	}
	isStored := map[spanIdentity]bool{}
	for _, actual := range stored {
		switch expected := trace.spans[actual.identity]; {
		case expected == nil:
			run.addViolation(CheckTraceContent, "trace %s: span %x was never sent with this kind, start and end", trace.id, actual.spanID)
		case isStored[actual.identity]:
			run.addViolation(CheckTraceContent, "trace %s: span %x is returned twice", trace.id, actual.spanID)
		case !slices.Contains(expected.contentHashes, actual.contentHash):
			run.addViolation(CheckTraceContent, "trace %s: span %x, its scope or its resource differs from what was sent", trace.id, actual.spanID)
		}
		isStored[actual.identity] = true
	}
	return isStored
}

// compareTrace also adds the stored spans to their windows.
func (run *checker) compareTrace(record *traceRecord, reply api.Trace, isStored map[spanIdentity]bool) *traceComparison {
	trace := &traceComparison{traceRecord: record, reply: reply}
	for identity, span := range record.spans {
		if span.hasDisposition(dispositionAcknowledged) {
			trace.acknowledgedCount++
		}
		if isStored[identity] {
			trace.addStoredSpan(span, run.inDoubt[identity])
		} else {
			trace.addMissingSpan(span, run.inDoubt[identity])
		}
	}
	return trace
}

func (trace *traceComparison) addStoredSpan(span *spanRecord, inDoubt *inDoubtSpan) {
	trace.storedCount++
	if span.hasDisposition(dispositionAcknowledged) {
		span.window.storedCount++
	} else if !span.hasDisposition(dispositionOutOfWindow) {
		span.window.storedInDoubt = append(span.window.storedInDoubt, inDoubt)
	}
	if span.hasDisposition(dispositionInDoubt | dispositionOutOfWindow) {
		trace.mayBeOutOfWindow = true
		if span.dispositions != dispositionOutOfWindow {
			trace.ambiguousCount++
		}
	}
	if span.isRoot {
		trace.earliestRootStart = selectEarlier(trace.earliestRootStart, span.startTime.AsTime())
	}
}

func (trace *traceComparison) addMissingSpan(span *spanRecord, inDoubt *inDoubtSpan) {
	switch {
	case span.hasDisposition(dispositionAcknowledged):
		trace.missingCount++
	case inDoubt != nil:
		trace.missingInDoubt = append(trace.missingInDoubt, inDoubt)
	default:
		trace.missingOutOfWindowCount++
	}
	if span.isError && span.hasDisposition(dispositionAcknowledged|dispositionOutOfWindow) {
		trace.missingErrorCount++
	} else if span.isError {
		trace.missingInDoubtErrors = append(trace.missingInDoubtErrors, inDoubt)
	}
}

func (run *checker) countTrace(trace *traceComparison) {
	incrementIf := func(condition bool, counter *int) {
		if condition {
			*counter++
		}
	}
	isHealthy := trace.acknowledgedCount > 0 && !trace.errorKeep.isPossible && !trace.ruleKeep.isPossible
	run.report.TraceCount++
	incrementIf(trace.errorKeep.isCertain(), &run.report.ErrorTraceCount)
	incrementIf(trace.isWithinHold(trace.errorKeep, run.options.Hold), &run.report.CoveredErrorTraceCount)
	incrementIf(trace.errorKeep.isCertain() && trace.missingCount == 0, &run.report.WholeErrorTraceCount)
	incrementIf(trace.reply.Status == api.TraceIncomplete, &run.report.IncompleteTraceCount)
	incrementIf(isHealthy, &run.report.HealthyTraceCount)
	incrementIf(isHealthy && trace.reply.KeepReason == keepSample, &run.report.SampledTraceCount)
	if isHealthy {
		run.expectedSample.addTrace(trace.possibleRatios)
	}
}

func (run *checker) checkKeptSpans(trace *traceComparison) {
	switch {
	case trace.missingCount > 0 && trace.isWithinHold(trace.errorKeep, run.options.Hold):
		run.addViolation(CheckKeptTrace, "%v: its error was durable within %v of its first span", trace, trace.errorKeep.durableAt.Sub(trace.firstSentAt))
	case trace.missingCount > 0 && trace.isWithinHold(trace.ruleKeep, run.options.Hold), trace.storedCount == 0 && trace.ruleKeep.isCertain():
		run.addViolation(CheckKeptTrace, "%v: a keep rule matched within %v of its first span", trace, trace.ruleKeep.durableAt.Sub(trace.firstSentAt))
	case trace.missingCount > 0 && trace.reply.KeepReason == keepSample:
		run.addViolation(CheckKeptTrace, "%v: a sampled trace must be whole", trace)
	case trace.missingErrorCount > 0:
		run.addViolation(CheckKeptTrace, "%v: %d error spans are not stored", trace, trace.missingErrorCount)
	case trace.missingOutOfWindowCount > 0:
		run.addViolation(CheckKeptTrace, "%v: %d out-of-window spans are not stored", trace, trace.missingOutOfWindowCount)
	}
	if len(trace.missingInDoubtErrors) > 0 {
		run.addConstraint(CheckKeptTrace, &constraint{subject: fmt.Sprintf("%v: the number of folded error spans", trace), spans: trace.missingInDoubtErrors})
	}
	if trace.isExemplar && (trace.storedCount == 0 || !slices.Contains([]string{keepError, keepRule, keepSample}, trace.reply.KeepReason)) {
		run.addViolation(CheckExemplar, "%v: a result names it as an exemplar", trace)
	}
}
