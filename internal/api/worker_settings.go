package api

// WorkerSettings replaces flags of all workers. A nil field leaves each worker its flag.
type WorkerSettings struct {
	ExportSettings
	BudgetSettings
}

// ExportSettings has the fields of the export flags. An empty URL ends its export.
// The headers are the contents of a headers file, and belong to the URL beside them. No response has them, or more
// of a URL than its scheme and host.
type ExportSettings struct {
	ForwardEndpoint          *string   `json:"forward_endpoint,omitempty"`
	ForwardHeaders           *string   `json:"forward_headers,omitempty"`
	RemoteWriteURL           *string   `json:"remote_write_url,omitempty"`
	RemoteWriteHeaders       *string   `json:"remote_write_headers,omitempty"`
	RemoteWritePartial       *bool     `json:"remote_write_partial,omitempty"`
	RemoteWriteCounters      *bool     `json:"remote_write_counters,omitempty"`
	RemoteWriteMaxCounters   *int      `json:"remote_write_max_counters,omitempty"`
	RemoteWriteMaxAgeSeconds *int64    `json:"remote_write_max_age_seconds,omitempty"`
	ExternalLabels           *[]string `json:"external_labels,omitempty"` // Each is NAME=VALUE.
}

// BudgetSettings has the fields of the raw budget flags. Each entry of TeamRawBudgets replaces only that team's.
type BudgetSettings struct {
	RawBudget         *int64           `json:"raw_budget,omitempty"`
	TeamRawBudgets    map[string]int64 `json:"team_raw_budgets,omitempty"`
	SuspendOverBudget *bool            `json:"suspend_over_budget,omitempty"`
}

// The values of SettingsRequest.Reset.
const (
	ResetForward     = "forward"
	ResetRemoteWrite = "remote-write"
	ResetRawBudgets  = "raw-budgets"
)

// RedactedHeaders replaces the headers in a response.
const RedactedHeaders = "(set)"
