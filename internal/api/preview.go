package api

import (
	"context"
	"net/http"
)

// PreviewRequest is the body of POST /spanfold/v1/rules/preview.
type PreviewRequest struct {
	Files        []RuleFile `json:"files"`
	RangeSeconds int64      `json:"range_seconds,omitempty"` // 0 means 5 minutes.
}

// Estimate is a count over all traffic, extrapolated from the count Observed in stored traces.
type Estimate struct {
	Observed      uint64 `json:"observed"`
	Estimated     uint64 `json:"estimated"`
	StandardError uint64 `json:"standard_error,omitempty"`
}

// Preview estimates the effect of rules on the spans that ended in [Start, End).
type Preview struct {
	IsEstimate    bool    `json:"estimate"` // Always true.
	Start         int64   `json:"start"`
	End           int64   `json:"end"`
	SampleRatio   float64 `json:"sample_ratio"`
	WindowSeconds int64   `json:"window_seconds"` // The default interval of a rule.
	// PartitionShare is the share of the stored traces that was scanned.
	PartitionShare float64       `json:"partition_share"`
	Spans          Estimate      `json:"spans"`
	Rules          []RulePreview `json:"rules"`
	Warnings       []string      `json:"warnings"`
}

// RulePreview is the part of a Preview that describes one rule.
type RulePreview struct {
	Name    string   `json:"name"`
	Team    string   `json:"team"`
	Matches Estimate `json:"matches"`
	// Groups is a recording rule's highest group count in one window.
	Groups *Estimate `json:"groups,omitempty"`
	// AddedSpans counts the spans that a keep or sample rule would store and that are folded now.
	AddedSpans *Estimate `json:"added_spans,omitempty"`
	// RemovedSpans counts the spans that a sample rule would fold and that are stored now.
	RemovedSpans *Estimate `json:"removed_spans,omitempty"`
}

// PreviewRules estimates the effect of rules from stored traces. It changes nothing.
func (client *Client) PreviewRules(ctx context.Context, request PreviewRequest) (Preview, error) {
	return fetchDocument[Preview](ctx, client, http.MethodPost, "/rules/preview", request)
}
