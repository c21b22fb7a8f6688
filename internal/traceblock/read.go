package traceblock

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// StoredSpan is one span of a block.
type StoredSpan struct {
	Envelope    *otlp.Envelope // Within one batch of VisitTrace or one call of ScanTraces, equal envelopes are one pointer.
	Encoded     []byte         // The Span message body as it was received.
	Reason      Reason
	WindowStart int64 // Unix seconds.
}

// FindTrace returns the spans of one trace, or none if the block lacks it. It reads only the pages
// of that trace and of its envelopes. The caller owns the result.
func FindTrace(block *sortedtable.Reader, id otlp.TraceID) ([]StoredSpan, error) {
	return (&Budget{MaxSpanCount: math.MaxInt64, MaxBytes: math.MaxInt64}).FindTrace(block, id)
}

// ScanTraces calls visit once per trace, in trace ID order, and stops at its first error. The slice
// and each Encoded are valid until visit returns; the envelopes stay valid.
func ScanTraces(block *sortedtable.Reader, visit func(otlp.TraceID, []StoredSpan) error) error {
	scan := traceScan{envelopes: envelopeSet{}, visit: visit}
	if err := visitRows(scanEnvelopeRows(block), scan.envelopes.addRow); err != nil {
		return err
	}
	if err := visitRows(scanTraceRows(block), scan.addRow); err != nil {
		return err
	}
	return scan.finishTrace()
}

func scanTraceRows(block *sortedtable.Reader) sortedtable.Iterator {
	return block.Scan(nil, []byte{envelopeKeyPrefix})
}

func scanEnvelopeRows(block *sortedtable.Reader) sortedtable.Iterator {
	return block.Scan([]byte{envelopeKeyPrefix}, findBoundsKey(block))
}

func visitRows(rows sortedtable.Iterator, visit func(key, value []byte) error) error {
	for rows.Next() {
		if err := visit(rows.Key(), rows.Value()); err != nil {
			return err
		}
	}
	return rows.Err()
}

// traceScan joins the consecutive rows of each trace. Its buffers are reused for every trace.
type traceScan struct {
	envelopes envelopeSet
	visit     func(otlp.TraceID, []StoredSpan) error
	traceID   otlp.TraceID
	payloads  arena // Copies of the rows of the trace, which records alias.
	records   []spanRecord
	spans     []StoredSpan
}

func (scan *traceScan) addRow(key, value []byte) error {
	traceID, payload, err := decodeRow(key, value)
	if err != nil {
		return err
	}
	if traceID != scan.traceID {
		if err := scan.finishTrace(); err != nil {
			return err
		}
		scan.traceID = traceID
	}
	payload = scan.payloads.getBytes(scan.payloads.storeBytes(payload))
	return decodeRecords(traceID, payload, func(record spanRecord) { scan.records = append(scan.records, record) })
}

func (scan *traceScan) finishTrace() error {
	if len(scan.records) == 0 {
		return nil
	}
	spans, err := scan.envelopes.appendSpans(scan.spans[:0], scan.traceID, scan.records)
	if err != nil {
		return err
	}
	scan.spans, scan.records = spans, scan.records[:0]
	defer scan.payloads.releaseChunks()
	return scan.visit(scan.traceID, spans)
}

type envelopeSet map[envelopeHash]*otlp.Envelope

// addRow decodes a copy of an envelope row.
func (envelopes envelopeSet) addRow(key, value []byte) error {
	hash, payload, err := decodeRow(key, value)
	if err != nil {
		return err
	}
	envelope, err := otlp.DecodeEnvelope(bytes.Clone(payload))
	if err != nil {
		// err is not wrapped, because otlp.ErrMalformed would classify it as the fault of a client.
		return fmt.Errorf("%w: envelope %x: %s", ErrCorrupt, hash, err.Error())
	}
	envelopes[hash] = &envelope
	return nil
}

// appendSpans appends each record to spans, with its envelope hash resolved.
func (envelopes envelopeSet) appendSpans(spans []StoredSpan, traceID otlp.TraceID, records []spanRecord) ([]StoredSpan, error) {
	spans = slices.Grow(spans, len(records))
	for _, record := range records {
		envelope := envelopes[record.envelope]
		if envelope == nil {
			return nil, fmt.Errorf("%w: trace_id=%s: envelope %x has no row", ErrCorrupt, traceID, record.envelope)
		}
		spans = append(spans, StoredSpan{Envelope: envelope, Encoded: record.encoded, Reason: record.reason, WindowStart: record.windowStart})
	}
	return spans, nil
}
