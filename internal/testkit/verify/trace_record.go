package verify

import (
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// traceRecord is what the history implies for one trace. A zero time means never.
type traceRecord struct {
	id    pcommon.TraceID
	spans map[spanIdentity]*spanRecord
	// firstSentAt is a lower bound of the time at which a span of the trace first became durable.
	firstSentAt time.Time
	// latestSecond is a Unix time. The trace's reply is final once the window of that time is sealed.
	latestSecond   int64
	errorKeep      keepEvidence
	ruleKeep       keepEvidence
	isExemplar     bool
	possibleRatios []float64
	// mayHaveSpanScopedKeep is true if the audit of a span's window counts span-scoped keeps.
	mayHaveSpanScopedKeep bool
}

// keepEvidence tells whether the cluster has seen a span that keeps the trace.
type keepEvidence struct {
	isPossible bool
	durableAt  time.Time // The earliest reply that makes it certain.
}

func (evidence *keepEvidence) addCopy(sent *spanCopy, isCertain bool) {
	evidence.isPossible = true
	if isCertain {
		evidence.durableAt = selectEarlier(evidence.durableAt, sent.attempt.RepliedAt)
	}
}

func (evidence *keepEvidence) isCertain() bool { return !evidence.durableAt.IsZero() }

// isWithinHold reports whether the client's times prove that the keeping span arrived within the hold.
func (trace *traceRecord) isWithinHold(evidence keepEvidence, hold time.Duration) bool {
	return evidence.isCertain() && evidence.durableAt.Sub(trace.firstSentAt) <= hold
}

// findKeepTime returns the earliest time by which the trace was certainly kept, or the zero time.
func (trace *traceRecord) findKeepTime() time.Time {
	if trace.ruleKeep.isCertain() {
		return selectEarlier(trace.errorKeep.durableAt, trace.ruleKeep.durableAt)
	}
	return trace.errorKeep.durableAt
}

// spanRecord combines all copies of one span.
type spanRecord struct {
	dispositions   disposition // A bit set.
	isRoot         bool
	isError        bool
	startTime      pcommon.Timestamp
	acknowledgedAt time.Time
	window         *windowRecord
	contentHashes  []uint64
	admitted       *spanCopy // See addPolicyCopy.
}

func (span *spanRecord) hasDisposition(dispositions disposition) bool {
	return span.dispositions&dispositions != 0
}

func selectEarlier(current, candidate time.Time) time.Time {
	if current.IsZero() || candidate.Before(current) {
		return candidate
	}
	return current
}

func (run *checker) addCopyToTrace(sent *spanCopy, window *windowRecord) {
	trace := run.traces[sent.TraceID()]
	if trace == nil {
		trace = &traceRecord{id: sent.TraceID(), spans: map[spanIdentity]*spanRecord{}}
		run.traces[trace.id] = trace
	}
	span := trace.spans[sent.identity]
	if span == nil {
		span = &spanRecord{
			isRoot: sent.ParentSpanID().IsEmpty(), isError: sent.Status().Code() == ptrace.StatusCodeError,
			startTime: sent.StartTimestamp(), window: window,
		}
		trace.spans[sent.identity] = span
	}
	span.dispositions |= sent.disposition
	span.contentHashes = appendDistinct(span.contentHashes, sent.contentHash)
	trace.firstSentAt = selectEarlier(trace.firstSentAt, sent.attempt.SentAt)
	if sent.disposition != dispositionOutOfWindow {
		trace.latestSecond = max(trace.latestSecond, window.start)
	}
	if sent.disposition == dispositionAcknowledged {
		span.acknowledgedAt = selectEarlier(span.acknowledgedAt, sent.attempt.RepliedAt)
	} else {
		trace.latestSecond = max(trace.latestSecond, sent.attempt.RepliedAt.Unix())
	}
	if sent.Status().Code() == ptrace.StatusCodeError {
		trace.errorKeep.addCopy(sent, sent.disposition != dispositionInDoubt)
	}
	run.addPolicyCopy(span, sent)
	for _, match := range sent.matches {
		if rule := run.rules[match.RuleIndex]; rule.Keep && rule.SampleRatio == nil {
			trace.ruleKeep.addCopy(sent, sent.disposition == dispositionAcknowledged && run.isInEverySet(rule))
		}
	}
}
