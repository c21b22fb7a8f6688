package search

import (
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// checkIntervalBytes is the amount of scanned data between two calls of blockScan.checkDeadline.
const checkIntervalBytes = 256 << 10

// errLimitReached is returned by a visitor that needs no more spans.
var errLimitReached = errors.New("result limit reached")

// TimeRange is [Start, End) in Unix seconds. It selects the spans that end in it, and the traces that overlap it.
type TimeRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// blockScan is one pass over one block. It implements traceblock.Selector.
type blockScan struct {
	table         *sortedtable.Reader
	times         TimeRange
	firstWindow   int64 // The start of the window that holds times.Start.
	checkDeadline func() error
	// visitsEnvelopesOnly replaces the spans by one empty span per envelope, so no trace row is read.
	// The filter must read envelope fields only, and times is ignored.
	visitsEnvelopesOnly bool

	plan                       filterPlan
	visit                      func(*otlp.Span, traceblock.Reason) error
	span                       otlp.Span
	scannedBytes, checkedBytes int  // Uncompressed bytes: now, and at the last checkDeadline.
	isTruncated                bool // visit returned errLimitReached.
}

// visitMatches calls visit, in trace ID order, for each admitted span in the time range that satisfies filter.
func (scan *blockScan) visitMatches(filter traceql.Expression, visit func(*otlp.Span, traceblock.Reason) error) error {
	scan.plan, scan.visit = planFilter(filter), visit
	err := traceblock.SelectSpans(scan.table, scan)
	if scan.isTruncated = errors.Is(err, errLimitReached); scan.isTruncated {
		return nil
	}
	return err
}

func (scan *blockScan) countBytes(byteCount int) error {
	if scan.scannedBytes += byteCount; scan.scannedBytes-scan.checkedBytes < checkIntervalBytes {
		return nil
	}
	scan.checkedBytes = scan.scannedBytes
	return scan.checkDeadline()
}

func (scan *blockScan) hasRequiredLiterals(encoded []byte) bool {
	return !slices.ContainsFunc(scan.plan.requirements, func(required requirement) bool { return !required.isFoundIn(encoded) })
}

func (scan *blockScan) SelectEnvelope(envelope *otlp.Envelope) (bool, error) {
	scan.span.Envelope = envelope
	isSelected := len(scan.plan.envelopeEvaluator.Evaluate(&scan.span)) > 0
	if isSelected && scan.visitsEnvelopesOnly {
		if err := scan.visit(&scan.span, traceblock.ReasonNone); err != nil {
			return false, err
		}
		isSelected = false
	}
	scan.plan.requirements = slices.DeleteFunc(scan.plan.requirements, func(required requirement) bool {
		return isSelected && required.mayBeInEnvelope && (required.isFoundIn(envelope.Resource) || required.isFoundIn(envelope.Scope))
	})
	return isSelected, scan.countBytes(len(envelope.Resource) + len(envelope.Scope))
}

func (scan *blockScan) SelectRow(payload []byte) (bool, error) {
	return scan.hasRequiredLiterals(payload), scan.countBytes(len(payload))
}

func (scan *blockScan) VisitSpan(stored traceblock.StoredSpan) error {
	if stored.WindowStart < scan.firstWindow || stored.WindowStart >= scan.times.End || !scan.hasRequiredLiterals(stored.Encoded) {
		return nil
	}
	span := &scan.span
	span.Envelope = stored.Envelope
	if err := span.Decode(stored.Encoded); err != nil {
		return err
	}
	if !scan.times.selectsSpan(span, stored.Reason) || len(scan.plan.spanEvaluator.Evaluate(span)) == 0 {
		return nil
	}
	return scan.visit(span, stored.Reason)
}

func (times TimeRange) selectsSpan(span *otlp.Span, reason traceblock.Reason) bool {
	end := int64(span.EndUnixNanos / 1e9)
	return reason != traceblock.ReasonOutOfWindow && times.Start <= end && end < times.End
}
