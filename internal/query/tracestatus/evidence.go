// Package tracestatus determines whether all acknowledged spans of a trace are stored. Lookups, searches and
// forwarding all use it, so they agree.
//
// A trace is complete if the blocks hold as many spans as decide has counted, and decide has not forgotten an earlier
// count. Decide forgets the count of an idle trace that is not kept, and adds the trace to the folded index in the
// same commit. If the trace may have single spans, its count is saved too.
// What cannot be proved is not called complete.
package tracestatus

import (
	"cmp"
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// maxTime leaves room to add a duration.
const maxTime = math.MaxInt64 / 2

// Evidence is what decide and the trace blocks say about one trace.
type Evidence struct {
	// IsTooLarge is true if a size limit kept some stored spans from AddSpan.
	IsTooLarge bool
	// SkipsForgottenCounts leaves a trace that decide has forgotten incomplete.
	SkipsForgottenCounts bool
	// HasForgottenCounts is set by ComputeStatuses if the status has counted spans from before the trace's summary.
	HasForgottenCounts bool

	id      otlp.TraceID
	summary *decide.Summary
	// mayLackHistory is true if a summary, block or fingerprint from after a forgotten count may have expired or be lost.
	mayLackHistory bool
	// admittedCount is the number of stored spans that are not out of window.
	admittedCount uint64
	// reason is the first, in the order of traceblock.Reason, for which a span was stored.
	reason                   traceblock.Reason
	hasRoot, hasAdmittedRoot bool
	// rootStart is the earliest start of a root span, in Unix seconds.
	rootStart               int64
	firstWindow, lastWindow int64
	// These are the first windows of an admitted single span, and of a span that was stored for its trace's sake.
	firstSingleWindow, firstKeptWindow int64
}

// NewEvidence returns the evidence of a trace without stored spans. summary is nil if decide did not answer.
// Otherwise it must be newer than the snapshot whose blocks are read, so that it counts every stored span.
func NewEvidence(id otlp.TraceID, summary *decide.Summary) Evidence {
	return Evidence{
		id: id, summary: summary, rootStart: maxTime,
		firstWindow: maxTime, firstSingleWindow: maxTime, firstKeptWindow: maxTime,
	}
}

// AdmittedCount returns the number of added spans that are not out of window.
func (evidence *Evidence) AdmittedCount() uint64 { return evidence.admittedCount }

// AddSpan counts stored, and decodes it into span.
func (evidence *Evidence) AddSpan(stored traceblock.StoredSpan, span *otlp.Span) error {
	if err := span.Decode(stored.Encoded); err != nil {
		return err
	}
	isAdmitted := stored.Reason != traceblock.ReasonOutOfWindow
	if isAdmitted {
		evidence.admittedCount++
		if stored.Reason.KeepsTrace() {
			evidence.firstKeptWindow = min(evidence.firstKeptWindow, stored.WindowStart)
		} else {
			evidence.firstSingleWindow = min(evidence.firstSingleWindow, stored.WindowStart)
		}
	}
	evidence.reason = min(cmp.Or(evidence.reason, stored.Reason), stored.Reason)
	evidence.firstWindow = min(evidence.firstWindow, stored.WindowStart)
	evidence.lastWindow = max(evidence.lastWindow, stored.WindowStart)
	if span.ParentSpanID == (otlp.SpanID{}) {
		evidence.hasRoot = true
		evidence.hasAdmittedRoot = evidence.hasAdmittedRoot || isAdmitted
		evidence.rootStart = min(evidence.rootStart, int64(span.StartUnixNanos/1e9))
	}
	return nil
}
