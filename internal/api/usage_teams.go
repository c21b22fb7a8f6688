package api

// TeamUsage is the usage of one team. The team "" has the spans that no team owns.
type TeamUsage struct {
	Team string `json:"team"`
	// ResultSize and RuleCost are the sums of the team's RuleUsage.
	ResultSize
	RuleCost float64 `json:"rule_cost"`

	// The span counts and the bytes below cover Usage.PeriodSeconds. They are 0 for a team that `teams apply` has not listed.
	// ReceivedSpans were in acknowledged requests, and include retried copies.
	ReceivedSpans int64 `json:"received_spans"`
	// RefusedSpans exceeded the quota. Each attempt counts.
	RefusedSpans int64 `json:"refused_spans"`
	// RejectedSpans is the part of RefusedSpans that clients do not retry, because their requests had other teams' spans.
	RejectedSpans int64 `json:"rejected_spans"`
	// StoredSpans counts the spans of a failed flush twice.
	StoredSpans int64 `json:"stored_spans"`
	// StoredBytes is their size before compression, without their resources.
	StoredBytes int64 `json:"stored_bytes"`
	// BlockBytes estimates the team's part of one copy of the new trace blocks. A team's token does not get it.
	BlockBytes int64 `json:"block_bytes,omitempty"`

	// MaxSpansPerSecond is 0 without a quota. IsLimited is true while the quota causes refusals.
	MaxSpansPerSecond int64       `json:"max_spans_per_second"`
	IsLimited         bool        `json:"is_limited"`
	Shares            UsageShares `json:"shares"`
}

// UsageShares holds a team's parts of the cluster's sums, from 0 to 1. A team's token gets only ReceivedSpans.
type UsageShares struct {
	ReceivedSpans float64 `json:"received_spans"`
	StoredBytes   float64 `json:"stored_bytes,omitempty"`
	BlockBytes    float64 `json:"block_bytes,omitempty"`
	GroupCount    float64 `json:"group_count,omitempty"`
	RuleCost      float64 `json:"rule_cost,omitempty"`
}
