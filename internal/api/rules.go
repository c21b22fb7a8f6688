package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// RuleFile is the text of one rule file.
type RuleFile struct {
	Name    string `json:"name"`
	Content string `json:"content"`
}

// ApplyRequest is the body of POST /spanfold/v1/rules and POST /spanfold/v1/rules/diff.
type ApplyRequest struct {
	Files          []RuleFile `json:"files"`
	RolloutSeconds int64      `json:"rollout_seconds"`
	OverlapSeconds int64      `json:"overlap_seconds"`
	// ActivateAfterSeconds replaces RolloutSeconds as the minimum delay before activation.
	ActivateAfterSeconds *int64 `json:"activate_after_seconds,omitempty"`
	Prune                bool   `json:"prune"`
	// PruneGroups has the effect of Prune on the named groups only.
	PruneGroups []string `json:"prune_groups,omitempty"`
	// Team restricts the request, including Prune and PruneGroups, to the rules of one team.
	Team string `json:"team,omitempty"`
	// RollbackTo is the number of a rule set whose rules are applied instead of Files.
	RollbackTo *int64 `json:"rollback_to,omitempty"`
	// Suspension suspends or resumes rules instead of applying Files.
	Suspension *Suspension `json:"suspension,omitempty"`
	// Teams replaces the teams instead of applying Files. Prune then allows the removal of teams that have rules.
	Teams *RuleFile `json:"-"`
	// BaseRuleSet makes the request fail if it would modify a rule that has changed since that set.
	BaseRuleSet *int64 `json:"base_rule_set,omitempty"`
	// AppliedBy is the name of the request's token. The server sets it.
	AppliedBy string `json:"-"`
	// IsTeamScoped is true if that token lacks the admin scope. The server sets it.
	IsTeamScoped bool `json:"-"`
}

// ApplyResponse describes the rule set that an ApplyRequest produced. The lists hold rule names.
type ApplyResponse struct {
	RuleSet    int64    `json:"rule_set"`
	ActiveFrom int64    `json:"active_from"`
	Unchanged  bool     `json:"unchanged"` // The request equals the newest rule set, so none was created.
	Added      []string `json:"added"`
	Changed    []string `json:"changed"`
	Removed    []string `json:"removed"`
	// Delayed holds, by rule name, the time from which a change applies if the rule's interval makes that later
	// than ActiveFrom.
	Delayed map[string]int64 `json:"delayed,omitempty"`
	// Suspended holds the reason, by rule name, for each applied rule that remains suspended.
	Suspended map[string]string `json:"suspended,omitempty"`
}

// RuleSet describes one numbered rule set. A rule of the set is evaluated for each of its own
// windows whose start is in [ActiveFrom, ActiveUntil), unless it has its own ActiveUntil.
type RuleSet struct {
	Number         int64 `json:"number"`
	AppliedAt      int64 `json:"applied_at"`
	RolloutSeconds int64 `json:"rollout_seconds"`
	ActiveFrom     int64 `json:"active_from"`
	ActiveUntil    int64 `json:"active_until,omitempty"` // 0 for the newest set. Includes the overlap.
	RuleCount      int   `json:"rule_count"`
	// AppliedBy is the name of the token that applied the set. It is empty without authentication.
	AppliedBy string `json:"applied_by,omitempty"`
	// Interim marks a set that lacks changes of earlier applies which are not due yet. The history omits it.
	Interim bool `json:"interim,omitempty"`
	// Rules is present in GET /spanfold/v1/rules/{number} only.
	Rules []Rule `json:"rules,omitempty"`
}

// Rule is one rule of a RuleSet.
type Rule struct {
	Name            string            `json:"name"`
	Version         string            `json:"version"`
	Group           string            `json:"group"`
	Team            string            `json:"team"`
	Keep            bool              `json:"keep,omitempty"`         // Also true for a sample rule.
	SampleRatio     *float64          `json:"sample_ratio,omitempty"` // Present only for a sample rule.
	Expression      string            `json:"expr"`
	IntervalSeconds int64             `json:"interval_seconds"`
	Labels          map[string]string `json:"labels,omitempty"`
	JoinWindows     int64             `json:"join_windows,omitempty"` // Present only for a rule across spans.
	MaxGroups       int               `json:"max_groups,omitempty"`
	MaxBytes        int64             `json:"max_bytes,omitempty"`
	Export          *bool             `json:"export,omitempty"`     // Present only if false.
	Suspension      string            `json:"suspension,omitempty"` // The reason why the rule is not evaluated.
	// MaxSpansPerMinute and Expires, in Unix seconds, limit a keep or sample rule.
	MaxSpansPerMinute int64 `json:"max_spans_per_minute,omitempty"`
	Expires           int64 `json:"expires,omitempty"`
	// Selector is that of a listed team. ExcludedSelectorCount earlier selectors may take spans from it.
	Selector              string `json:"selector,omitempty"`
	ExcludedSelectorCount int    `json:"excluded_selector_count,omitempty"`
	// ActiveUntil, unless 0, replaces that of the RuleSet, which then lasts longer only for other rules.
	ActiveUntil int64 `json:"active_until,omitempty"`
	// IsDuration is true if the values, quantiles or bounds of the rule's results are durations.
	IsDuration bool `json:"is_duration,omitempty"`
	// GroupBy lists the items of `by` in their order, as the keys of Result.Group spell them.
	GroupBy []string `json:"group_by,omitempty"`
}

// RuleChange is one rule that differs between two rule sets.
type RuleChange struct {
	Before *Rule `json:"before,omitempty"` // Nil for an added rule.
	After  *Rule `json:"after,omitempty"`  // Nil for a removed rule.
}

// RulesDiff is the response of POST /spanfold/v1/rules/diff.
type RulesDiff struct {
	BaseRuleSet int64        `json:"base_rule_set"` // The newest rule set, or 0 if there is none.
	Changes     []RuleChange `json:"changes"`
	NeedsPrune  bool         `json:"needs_prune"` // The request removes rules and lacks Prune.
}

// RuleHistoryQuery selects the rule sets that changed a rule with the given name and team. Empty selects all.
type RuleHistoryQuery struct {
	Rule, Team string
	Limit      int64 // Maximum number of rule sets; 0 is unlimited.
}

// RuleHistoryEntry is one line of GET /spanfold/v1/rules/history.
type RuleHistoryEntry struct {
	RuleSet
	Changes []RuleChange `json:"changes"` // Relative to the preceding set that is not interim.
	// ChangesFrom is the first window for which the changes were scheduled. An interim set can make it differ from ActiveFrom.
	ChangesFrom int64 `json:"changes_from"`
}

// RulesStatus is the response of GET /spanfold/v1/rules.
type RulesStatus struct {
	// UnsealedStart is present with the parameter rule. The windows of all its versions that start earlier are sealed.
	UnsealedStart int64     `json:"unsealed_start,omitempty"`
	RuleSets      []RuleSet `json:"rule_sets"` // Oldest first.
	// Collectors maps each live collector's ID to the number of the newest rule set that it holds.
	Collectors map[string]int64 `json:"collectors"`
	// Suspended holds the suspended rules, including those whose deletion is pending.
	Suspended []Rule        `json:"suspended,omitempty"`
	Limited   []LimitedRule `json:"limited,omitempty"`
}

// GetRulesStatus returns the rule sets, without their rules, and the set that each collector holds.
func (client *Client) GetRulesStatus(ctx context.Context) (RulesStatus, error) {
	return fetchDocument[RulesStatus](ctx, client, http.MethodGet, "/rules", nil)
}

// GetRuleSet returns one rule set with its rules.
func (client *Client) GetRuleSet(ctx context.Context, number int64) (RuleSet, error) {
	return fetchDocument[RuleSet](ctx, client, http.MethodGet, "/rules/"+strconv.FormatInt(number, 10), nil)
}

// ApplyRules creates a rule set. It returns once the set is committed, which is before it is active.
func (client *Client) ApplyRules(ctx context.Context, request ApplyRequest) (ApplyResponse, error) {
	return fetchDocument[ApplyResponse](ctx, client, http.MethodPost, "/rules", request)
}

// DiffRules returns what ApplyRules would change.
func (client *Client) DiffRules(ctx context.Context, request ApplyRequest) (RulesDiff, error) {
	return fetchDocument[RulesDiff](ctx, client, http.MethodPost, "/rules/diff", request)
}

// StreamRuleHistory calls visit for each selected rule set, newest first.
func (client *Client) StreamRuleHistory(ctx context.Context, query RuleHistoryQuery, visit func(RuleHistoryEntry) error) error {
	parameters := url.Values{"rule": {query.Rule}, "team": {query.Team}, "limit": {strconv.FormatInt(query.Limit, 10)}}
	return streamLines(ctx, client, "/rules/history?"+parameters.Encode(), visit)
}

// NewConflictError returns the error for a request that is based on an outdated rule set.
func NewConflictError(cause error) error {
	return &Error{StatusCode: http.StatusConflict, Message: cause.Error()}
}
