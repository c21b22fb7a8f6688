package neighborhood

import (
	"fmt"
)

// Record describes some spans of one trace and window.
type Record struct {
	TraceID string `json:"trace_id"`
	Window  int64  `json:"window"`
	// SpanIDs has an element for each tuple. OmittedSpanCount counts the spans without one.
	SpanIDs          []string `json:"span_ids,omitempty"`
	OmittedSpanCount uint64   `json:"omitted_spans,omitempty"`
}

// ScanTable calls visit for each group of tuples in a Table.
func ScanTable(data []byte, window int64, visit func(Record)) error {
	var decoded tupleSet
	return scanChunks(window, data, func(decoder *chunkDecoder) error {
		for index := range decoder.countGroups() {
			omitted, err := decoder.decodeGroup(index, &decoded)
			if err != nil {
				return err
			}
			record := Record{TraceID: decoder.getTraceID(index).String(), Window: window, OmittedSpanCount: omitted.spanCount}
			for _, span := range decoded.tuples {
				record.SpanIDs = append(record.SpanIDs, fmt.Sprintf("%016x", span.spanID))
			}
			visit(record)
		}
		return nil
	})
}
