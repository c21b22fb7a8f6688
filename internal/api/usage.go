package api

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Usage is the response of GET /spanfold/v1/usage. It measures one window of each recording rule, and the teams' recent spans.
type Usage struct {
	State string `json:"state"`
	// End is a Unix time in seconds. Each rule's measured window is its last one that ends by End.
	End int64 `json:"end"`
	// PeriodSeconds is the time until now that the teams' span counts cover. It is 0 without teams or a coordinator.
	PeriodSeconds int64 `json:"period_seconds"`
	// Rules and Teams are sorted by name. They omit the rules and unlisted teams without results.
	Rules []RuleUsage `json:"rules"`
	Teams []TeamUsage `json:"teams"`
}

// ResultSize is the size of a set of result rows.
type ResultSize struct {
	GroupCount int64 `json:"group_count"`
	// Bytes is the size of the group keys and values before compression.
	Bytes int64 `json:"bytes"`
}

// RuleUsage is the size of one window of one rule version.
type RuleUsage struct {
	Rule        string `json:"rule"`
	RuleVersion string `json:"rule_version"`
	Team        string `json:"team"`
	WindowStart int64  `json:"window_start"`
	ResultSize
	// RuleCost is the spans per second that the rule has matched in the window.
	RuleCost float64 `json:"rule_cost"`
}

// GetUsage measures the newest sealed windows, or the newest settled ones if state is StatePartial.
func (client *Client) GetUsage(ctx context.Context, state string) (Usage, error) {
	return fetchDocument[Usage](ctx, client, http.MethodGet, "/usage?state="+url.QueryEscape(state), nil)
}

// GetUsageOfPeriod is GetUsage with the teams' span counts of the last period.
func (client *Client) GetUsageOfPeriod(ctx context.Context, state string, period time.Duration) (Usage, error) {
	parameters := url.Values{"state": {state}, "period": {period.String()}}
	return fetchDocument[Usage](ctx, client, http.MethodGet, "/usage?"+parameters.Encode(), nil)
}
