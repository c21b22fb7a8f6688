package api

// Team is one entry of a teams file.
type Team struct {
	Name string `json:"name"`
	// Selector is a filter on resource attributes. The first team whose selector matches owns a span.
	Selector string `json:"selector"`
	// MaxSpansPerSecond limits the team's ingest over the whole cluster. 0 is unlimited.
	MaxSpansPerSecond int64 `json:"max_spans_per_second,omitempty"`
	// RawBudget is the number of spans per minute that the team's rules may keep. Nil selects the default.
	RawBudget *int64 `json:"raw_budget,omitempty"`
}
