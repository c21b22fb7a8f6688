package state

// RowCounts is the size of some result rows.
type RowCounts struct {
	GroupCount int64 `json:"groups"`
	// Bytes is the size of the group keys and values before compression.
	Bytes int64 `json:"bytes"`
	// SpanCount is the sum of the spans that each row has counted.
	SpanCount uint64 `json:"spans"`
}
