package traceblock

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// StoredSpan is one span of a block.
type StoredSpan struct {
	Envelope    *otlp.Envelope // Consecutive spans of a batch or trace that have equal envelopes have one pointer.
	Encoded     []byte         // The Span message body.
	Reason      Reason
	WindowStart int64 // Unix seconds.
	// SampleRatio is the ratio with which the trace was sampled. With ReasonMissingCollector, it is that of an open
	// decision to sample it, or 0. It is 0 with other reasons, and in the spans that releases up to 0.4.0 have stored.
	SampleRatio float32
	// IsMasked says that the span is another team's, and has only its visible fields.
	IsMasked bool
}

// spanList collects restored spans.
type spanList struct {
	spans []StoredSpan
	// encoded backs the last spans. When it is nearly full it is replaced, so that growth does not copy earlier spans.
	encoded   []byte
	byteCount int         // As Budget counts them.
	masker    *spanMasker // May be nil.
}

// reserveSpace precedes an append of one span to list.encoded, and returns where the span starts.
func (list *spanList) reserveSpace() (start int) {
	const typicalSpanBytes, maxBufferBytes = 2 << 10, 256 << 10
	if cap(list.encoded)-len(list.encoded) < typicalSpanBytes || len(list.encoded) > maxBufferBytes {
		list.encoded = make([]byte, 0, min(2*max(cap(list.encoded), 2*typicalSpanBytes), maxBufferBytes))
	}
	return len(list.encoded)
}

// addSpan adds span, whose encoding is list.encoded from start on.
func (list *spanList) addSpan(span StoredSpan, start int) (err error) {
	if span.Encoded = slices.Clip(list.encoded[start:]); list.masker != nil {
		if err = list.masker.maskStoredSpan(&span); span.IsMasked {
			list.encoded = list.encoded[:start]
		}
	}
	list.byteCount += len(span.Encoded)
	if len(list.spans) == 0 || span.Envelope != list.spans[len(list.spans)-1].Envelope {
		list.byteCount += MeasureEnvelope(span.Envelope)
	}
	list.spans = append(list.spans, span)
	return err
}

func (list *spanList) addLegacySpan(span *otlp.Span, reason Reason, windowStart int64) error {
	start := list.reserveSpace()
	list.encoded = append(list.encoded, span.Encoded...)
	return list.addSpan(StoredSpan{Envelope: span.Envelope, Reason: reason, WindowStart: windowStart}, start)
}

// ScanTraces calls visit once per trace, in trace ID order, and stops at its first error. The slice
// and each Encoded are valid until visit returns; the envelopes stay valid.
func ScanTraces(block *sortedtable.Reader, visit func(otlp.TraceID, []StoredSpan) error) (err error) {
	scan := traceScan{visit: visit}
	if isLegacyBlock(block) {
		err = scanLegacySpans(block, func(span *otlp.Span, reason Reason, windowStart int64) error {
			return cmp.Or(scan.selectTrace(span.TraceID), scan.addLegacySpan(span, reason, windowStart))
		})
	} else {
		reader := acquireBlockReader(block)
		defer reader.release()
		err = reader.visitGroups(fullProjection, func() (err error) {
			for position := 0; position < len(reader.rows) && err == nil; position++ {
				row := &reader.rows[position]
				err = cmp.Or(scan.selectTrace(reader.getTraceID(row)), reader.restoreSpan(&scan.spanList, row))
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	return scan.finishTrace()
}

// traceScan collects the consecutive spans of each trace.
type traceScan struct {
	spanList
	traceID otlp.TraceID
	visit   func(otlp.TraceID, []StoredSpan) error
}

func (scan *traceScan) selectTrace(id otlp.TraceID) (err error) {
	if id != scan.traceID {
		err = scan.finishTrace()
		scan.traceID = id
	}
	return err
}

func (scan *traceScan) finishTrace() (err error) {
	if len(scan.spans) > 0 {
		err = scan.visit(scan.traceID, scan.spans)
	}
	scan.spanList = spanList{spans: scan.spans[:0], encoded: scan.encoded[:0]}
	return err
}
