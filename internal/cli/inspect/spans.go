package inspect

import (
	"encoding/json"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

type spanRecord struct {
	TraceID string       `json:"trace_id"`
	Window  int64        `json:"window_start"`
	Flags   digest.Flags `json:"flags,omitempty"`  // In a stream.
	Reason  string       `json:"reason,omitempty"` // In a trace block.
	// Request is OTLP/JSON with this one span. It is absent if the span was rejected as invalid.
	Request json.RawMessage `json:"request,omitempty"`
}

func (reader *fileReader) addSpan(offset int64, record spanRecord, span *otlp.Span) (err error) {
	if !reader.isDumping() {
		reader.report.RecordCount++
		return nil
	}
	if record.TraceID = span.TraceID.String(); record.Flags&digest.FlagInvalid == 0 {
		var builder otlp.RequestBuilder
		builder.Add(span.Envelope, span.Encoded)
		record.Request, err = otlp.ConvertProtoToJSON(builder.Finish())
	}
	reader.addRecord(offset, "span", record)
	return err
}

// readKeptSpans reads an output's item for store.
func (reader *fileReader) readKeptSpans(offset int64, item []byte) error {
	block, err := traceblock.BuildBlock([][]byte{item}, func(traceblock.Reason, int64) {})
	if err != nil {
		return err
	}
	return reader.readBlock(offset, block)
}

func (reader *fileReader) readBlock(offset int64, data []byte) error {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return err
	}
	var span otlp.Span
	return traceblock.ScanTraces(table, func(_ otlp.TraceID, spans []traceblock.StoredSpan) error {
		for _, stored := range spans {
			if err := span.Decode(stored.Encoded); err != nil {
				return err
			}
			span.Envelope = stored.Envelope
			if err := reader.addSpan(offset, spanRecord{Window: stored.WindowStart, Reason: stored.Reason.String()}, &span); err != nil {
				return err
			}
		}
		return nil
	})
}
