package traceblock

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	// A batch of VisitTrace ends with the row that reaches batchSpanBytes.
	batchSpanBytes = 512 << 10
	// A batch whose envelopes exceed maxBatchEnvelopeBytes is divided.
	maxBatchEnvelopeBytes = 4 << 20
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
	if budget.spanCount.Add(int64(len(spans))) > budget.MaxSpanCount || budget.byteCount.Add(int64(byteCount)) > budget.MaxBytes {
		return ErrBudgetExceeded
	}
	return nil
}

// MeasureEnvelope returns the size of envelope's fields in bytes.
func MeasureEnvelope(envelope *otlp.Envelope) int {
	return len(envelope.Resource) + len(envelope.ResourceSchemaURL) + len(envelope.Scope) + len(envelope.ScopeSchemaURL)
}

// FindTrace returns the spans of one trace in block, or ErrBudgetExceeded.
func (budget *Budget) FindTrace(block *sortedtable.Reader, id otlp.TraceID) (spans []StoredSpan, err error) {
	if err := budget.ChargeSpans(nil); err != nil { // Another block has exceeded it.
		return nil, err
	}
	err = VisitTrace(block, id, func(batch []StoredSpan) error {
		spans = append(spans, batch...)
		return budget.ChargeSpans(batch)
	})
	if err != nil {
		return nil, err
	}
	return spans, nil
}

// VisitTrace passes the spans of one trace to visit, in batches of bounded size that visit may retain.
func VisitTrace(block *sortedtable.Reader, id otlp.TraceID, visit func([]StoredSpan) error) error {
	traceKey := newRowKey(traceKeyPrefix, id)
	if !block.MayContain(traceKey[:]) {
		return nil
	}
	var records []spanRecord
	batchBytes := 0
	err := block.FindRows([][]byte{traceKey[:]}, func(key, value []byte) error {
		_, payload, err := decodeRow(key, value)
		if err == nil {
			err = decodeRecords(id, bytes.Clone(payload), func(record spanRecord) { records = append(records, record) })
		}
		if batchBytes += len(payload); err == nil && batchBytes >= batchSpanBytes {
			err = visitRecords(block, id, records, visit)
			records, batchBytes = records[:0], 0
		}
		return err
	})
	if err != nil || len(records) == 0 {
		return err
	}
	return visitRecords(block, id, records, visit)
}

// visitRecords reads the envelopes of records, and passes the spans to visit.
func visitRecords(block *sortedtable.Reader, id otlp.TraceID, records []spanRecord, visit func([]StoredSpan) error) error {
	envelopes := envelopeSet{}
	var envelopeKeys [][]byte
	for _, record := range records {
		if _, found := envelopes[record.envelope]; !found {
			envelopes[record.envelope] = nil
			key := newRowKey(envelopeKeyPrefix, record.envelope)
			envelopeKeys = append(envelopeKeys, key[:])
		}
	}
	slices.SortFunc(envelopeKeys, bytes.Compare)
	envelopeBytes := 0
	err := block.FindRows(envelopeKeys, func(key, value []byte) error {
		if envelopeBytes += len(value); envelopeBytes > maxBatchEnvelopeBytes && len(envelopeKeys) > 1 {
			return ErrBudgetExceeded
		}
		return envelopes.addRow(key, value)
	})
	if errors.Is(err, ErrBudgetExceeded) {
		if err := visitRecords(block, id, records[:len(records)/2], visit); err != nil {
			return err
		}
		return visitRecords(block, id, records[len(records)/2:], visit)
	} else if err != nil {
		return err
	}
	spans, err := envelopes.appendSpans(nil, id, records)
	if err != nil {
		return err
	}
	return visit(spans)
}
