package api

import (
	"context"
	"net/http"
)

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

// TeamsRequest is the body of POST /spanfold/v1/teams.
type TeamsRequest struct {
	File           RuleFile `json:"file"`
	RolloutSeconds int64    `json:"rollout_seconds"`
	// Prune allows the removal of teams that have rules.
	Prune bool `json:"prune"`
}

// TeamList is the response of GET /spanfold/v1/teams.
type TeamList struct {
	RuleSet int64  `json:"rule_set"` // The newest.
	Teams   []Team `json:"teams"`
}

// ApplyTeams replaces the cluster's teams.
func (client *Client) ApplyTeams(ctx context.Context, request TeamsRequest) (ApplyResponse, error) {
	return fetchDocument[ApplyResponse](ctx, client, http.MethodPost, "/teams", request)
}

// ListTeams returns the cluster's teams.
func (client *Client) ListTeams(ctx context.Context) (TeamList, error) {
	return fetchDocument[TeamList](ctx, client, http.MethodGet, "/teams", nil)
}

// LimitedRule is a keep or sample rule that has reached its own limit or its team's raw budget within 5 minutes.
type LimitedRule struct {
	Name string `json:"name"`
	Team string `json:"team"`
	// Fraction is the share of traces to which the rule applies now.
	Fraction float64 `json:"fraction"`
	// LimitedAt is the Unix time at which it last ignored a match.
	LimitedAt int64 `json:"limited_at"`
	RawBudget int64 `json:"raw_budget,omitempty"`
}
