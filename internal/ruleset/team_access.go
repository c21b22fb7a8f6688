package ruleset

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
)

// teamReasonPrefix marks the suspensions that a team's token may end or replace.
const teamReasonPrefix = "by its team: "

func newForbiddenError(format string, arguments ...any) error {
	return &api.Error{StatusCode: http.StatusForbidden, Message: fmt.Sprintf(format, arguments...)}
}

// getSuspensionReason returns what the request stores as Rule.Suspension.
func (proposed *proposal) getSuspensionReason() string {
	if reason := proposed.request.Suspension.Reason; reason == "" || !proposed.request.IsTeamScoped {
		return reason
	}
	return teamReasonPrefix + proposed.request.Suspension.Reason
}

// authorizeTeamChanges fails if the request of a team's token would end an operator's suspension.
func (update *setUpdate) authorizeTeamChanges() error {
	if !update.request.IsTeamScoped {
		return nil
	}
	for _, change := range update.changes {
		if rule := change.Before; update.request.Suspension != nil && rule.IsSuspended() && !strings.HasPrefix(rule.Suspension, teamReasonPrefix) {
			return newForbiddenError("an operator has suspended rule %q, so a change of that needs the admin scope", rule.Name)
		}
	}
	return nil
}
