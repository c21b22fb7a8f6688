package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/teams/quota"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

// maxNamedTeams bounds the message of a response.
const maxNamedTeams = 3

// noTeam has the spans that no selector matches.
var noTeam api.Team

// teamShare is the spans of one team in one request.
type teamShare struct {
	team       *api.Team
	spanCount  int64
	isAdmitted bool
}

// teamShares is in the order of each team's first resource.
type teamShares []teamShare

// applyQuotas runs before the request is parsed, so a span above its team's quota reaches no dictionary.
//
// If no span is admitted, the error is retryable. Otherwise a retry would repeat the other teams' spans, and delay all
// that its client sends. So it returns the request without the spans above a quota, which the response rejects.
func (ingester *Ingester) applyQuotas(set *teams.Set, request []byte) (admitted []byte, shares teamShares, err error) {
	type groupShare struct {
		encoded    []byte
		shareIndex int // Negative without spans. Such a group remains, because it may be malformed.
	}
	groups, teamList, owners := make([]groupShare, 0, 8), set.List(), ingester.getOwnerCache(set)
	isComplete := otlp.VisitResourceGroups(request, func(group otlp.ResourceGroup) {
		team := &noTeam
		if group.SpanCount == 0 {
			groups = append(groups, groupShare{group.Encoded, -1})
			return
		}
		if index := owners.findOwner(group.Resource); index != teams.NoOwner {
			team = &teamList[index]
		}
		index := slices.IndexFunc(shares, func(share teamShare) bool { return share.team == team })
		if index < 0 {
			index, shares = len(shares), append(shares, teamShare{team: team})
		}
		shares[index].spanCount += group.SpanCount
		groups = append(groups, groupShare{group.Encoded, index})
	})
	if !isComplete {
		return request, nil, nil // The parser reports the malformed field.
	}
	scheduler, refusedCount := ingester.environment.Scheduler, 0
	uptime := scheduler.Uptime()
	for index := range shares {
		share := &shares[index]
		if share.isAdmitted = ingester.Quotas.AdmitSpans(share.team, share.spanCount, uptime, scheduler.GenerateRandom); !share.isAdmitted {
			refusedCount++
		}
	}
	switch refusedCount {
	case 0:
		return request, shares, nil
	case len(shares):
		for _, share := range shares {
			ingester.environment.TeamUsage.Add(share.team.Name, usage.Counts{RefusedSpans: share.spanCount, Requests: 1})
		}
		return nil, nil, fmt.Errorf("%w: %s", otlp.ErrQuotaExceeded, shares.formatExcess())
	}
	admitted = make([]byte, 0, len(request))
	for _, group := range groups {
		if group.shareIndex < 0 || shares[group.shareIndex].isAdmitted {
			admitted = append(admitted, group.encoded...)
		}
	}
	return admitted, shares, nil
}

// formatExcess names the teams that are not admitted.
func (shares teamShares) formatExcess() string {
	var causes []string
	for _, share := range shares {
		if share.isAdmitted {
			continue
		}
		if len(causes) == maxNamedTeams {
			causes = append(causes, "so do other teams")
			break
		}
		causes = append(causes, fmt.Sprintf("team %q exceeds its max_spans_per_second of %d", share.team.Name, share.team.MaxSpansPerSecond))
	}
	return strings.Join(causes, ", ")
}

// chargeTeams counts a request whose response is final, and adds the spans that applyQuotas has removed to result.
func (ingester *Ingester) chargeTeams(shares teamShares, result *admission) {
	if len(shares) == 0 {
		return
	}
	uptime := ingester.environment.Scheduler.Uptime()
	// The client of a request with one team's spans retries a refusal, so it needs no credit.
	isDelayed := len(shares) > 1 && quota.IsDelayed(result.delayedCount, result.admittedCount+result.outOfWindowCount)
	for _, share := range shares {
		counts := usage.Counts{Requests: 1}
		if share.isAdmitted {
			if counts.ReceivedSpans = share.spanCount; isDelayed {
				counts.DelayedSpans = share.spanCount
			}
			ingester.Quotas.ChargeSpans(share.team, counts, uptime)
		} else {
			counts.RejectedSpans = share.spanCount
			result.overQuotaCount += share.spanCount
		}
		ingester.environment.TeamUsage.Add(share.team.Name, counts)
	}
	if result.overQuotaCount > 0 {
		result.quotaCause = shares.formatExcess()
	}
}
