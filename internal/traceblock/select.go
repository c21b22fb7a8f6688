package traceblock

import (
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// Selector lets SelectSpans skip data before it is decoded.
type Selector interface {
	// SelectEnvelope is called once for each envelope, before any other method.
	SelectEnvelope(*otlp.Envelope) (bool, error)
	// SelectRow receives bytes that contain the encoded form of some spans of one trace.
	SelectRow(payload []byte) (bool, error)
	// VisitSpan receives each span whose envelope and row are selected, in trace ID order.
	// StoredSpan.Encoded is valid until it returns.
	VisitSpan(StoredSpan) error
}

// SelectSpans scans a block until the first error of selector. If no envelope is selected, it reads no trace row.
func SelectSpans(block *sortedtable.Reader, selector Selector) error {
	envelopes, rejected, hasSelectedEnvelope := envelopeSet{}, new(otlp.Envelope), false
	err := visitRows(scanEnvelopeRows(block), func(key, value []byte) error {
		if err := envelopes.addRow(key, value); err != nil {
			return err
		}
		hash := envelopeHash(key[1:])
		isSelected, err := selector.SelectEnvelope(envelopes[hash])
		if hasSelectedEnvelope = hasSelectedEnvelope || isSelected; !isSelected {
			envelopes[hash] = rejected
		}
		return err
	})
	if err != nil || !hasSelectedEnvelope {
		return err
	}
	var records []spanRecord
	var spans []StoredSpan
	return visitRows(scanTraceRows(block), func(key, value []byte) error {
		traceID, payload, err := decodeRow(key, value)
		if err != nil {
			return err
		}
		if isSelected, err := selector.SelectRow(payload); err != nil || !isSelected {
			return err
		}
		records = records[:0]
		if err := decodeRecords(traceID, payload, func(record spanRecord) { records = append(records, record) }); err != nil {
			return err
		}
		spans, err = envelopes.appendSpans(spans[:0], traceID, records)
		for index := 0; err == nil && index < len(spans); index++ {
			if spans[index].Envelope != rejected {
				err = selector.VisitSpan(spans[index])
			}
		}
		return err
	})
}
