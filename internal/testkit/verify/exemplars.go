package verify

import (
	"slices"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// exemplarCandidate is a span of the trace sample that may be counted in a row. CheckLarge records none.
type exemplarCandidate struct {
	trace                   *traceRecord
	isError, isAcknowledged bool
}

func (run *checker) addExemplarCandidate(sent *spanCopy) {
	if sent.disposition == dispositionOutOfWindow {
		return
	}
	candidate := run.buildExemplarCandidate(sent)
	run.visitRows(sent, func(row *rowRecord, _ reference.Sample) {
		row.exemplarCandidates = append(row.exemplarCandidates, candidate)
	})
}

func (run *checker) buildExemplarCandidate(sent *spanCopy) exemplarCandidate {
	return exemplarCandidate{run.traces[sent.TraceID()], sent.Status().Code() == ptrace.StatusCodeError, sent.disposition == dispositionAcknowledged}
}

// checkExemplar checks that the trace hexID has a span in a sealed row, and an error span if the row
// has one. It marks the trace, so that checkTrace checks that it is kept.
func (run *checker) checkExemplar(key rowKey, row *rowRecord, hexID string) {
	hasError := slices.ContainsFunc(row.exemplarCandidates, func(span exemplarCandidate) bool { return span.isError && span.isAcknowledged })
	traceID, isValid := parseTraceID(hexID)
	switch trace := run.traces[traceID]; {
	case hexID == "":
		if hasError {
			run.addViolation(CheckExemplar, "%s: the row has an error span and no exemplar", run.describeRow(key))
		}
	case trace != nil:
		trace.isExemplar = true
		if len(row.exemplarCandidates) > 0 && !slices.ContainsFunc(row.exemplarCandidates, func(span exemplarCandidate) bool { return span.trace == trace && (span.isError || !hasError) }) {
			run.addViolation(CheckExemplar, "%s: exemplar trace %s has no span in the row, or none of its error spans", run.describeRow(key), hexID)
		}
	case !isValid || run.isInSample(traceID):
		run.addViolation(CheckExemplar, "%s: exemplar trace %s was never sent", run.describeRow(key), hexID)
	}
}
