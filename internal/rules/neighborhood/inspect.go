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
	var builder Builder
	if err := builder.AddTable(window, data); err != nil {
		return err
	}
	for _, current := range builder.set.groups {
		record := Record{TraceID: current.traceID.String(), Window: window, OmittedSpanCount: current.omitted.spanCount}
		for _, span := range builder.set.getTuples(&current) {
			record.SpanIDs = append(record.SpanIDs, fmt.Sprintf("%016x", span.spanID))
		}
		visit(record)
	}
	return nil
}
