package traceblock

import (
	"errors"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/otlp"
)

// ErrBudgetExceeded means that a trace has more spans or bytes than its Budget allows.
var ErrBudgetExceeded = errors.New("the trace exceeds its budget")

// Budget limits the spans of one trace, over any number of blocks. It is safe for concurrent use.
type Budget struct {
	MaxSpanCount, MaxBytes int64
	spanCount, byteCount   atomic.Int64
}

// ChargeSpans counts spans by their size in an OTLP request, which repeats an envelope wherever it changes.
func (budget *Budget) ChargeSpans(spans []StoredSpan) error {
	byteCount := 0
	for index, span := range spans {
		if byteCount += len(span.Encoded); index == 0 || span.Envelope != spans[index-1].Envelope {
			byteCount += MeasureEnvelope(span.Envelope)
		}
	}
	totalSpanCount, totalBytes := budget.spanCount.Add(int64(len(spans))), budget.byteCount.Add(int64(byteCount))
	if totalSpanCount > budget.MaxSpanCount || totalBytes > budget.MaxBytes {
		return ErrBudgetExceeded
	}
	return nil
}

// MeasureEnvelope returns the size of envelope's fields in bytes.
func MeasureEnvelope(envelope *otlp.Envelope) int {
	return len(envelope.Resource) + len(envelope.ResourceSchemaURL) + len(envelope.Scope) + len(envelope.ScopeSchemaURL)
}

// FindTrace returns the spans of one trace in finder's block, or ErrBudgetExceeded.
func (budget *Budget) FindTrace(finder TraceFinder, id otlp.TraceID) (spans []StoredSpan, err error) {
	if err := budget.ChargeSpans(nil); err != nil { // Another block has exceeded it.
		return nil, err
	}
	defer finder.Release()
	err = finder.VisitTrace(id, func(batch []StoredSpan) error {
		spans = append(spans, batch...)
		return budget.ChargeSpans(batch)
	})
	if err != nil {
		return nil, err
	}
	return spans, nil
}
