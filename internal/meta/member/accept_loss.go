package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/security"
)

// missingMemberTimeout is how long a command waits for a member that does not answer, and may be starting.
const missingMemberTimeout = 10 * time.Second

// recoverResponse is the state of a recovery that an operator has asked for.
type recoverResponse struct {
	// HasLeader is true if there is nothing left to recover.
	HasLeader bool `json:"has_leader,omitempty"`
	// IsAccepted is true if the member's next attempt continues from its log.
	IsAccepted bool `json:"is_accepted,omitempty"`
	// Refusal, unless empty, says why repeating the request will not help.
	Refusal string `json:"refusal,omitempty"`
	// HasMissingMember is true if the Refusal ends once every member answers.
	HasMissingMember bool `json:"has_missing_member,omitempty"`
}

// handleRecover accepts a loss only while decideRecovery requires that, and only for the member's next attempt.
func (member *Member) handleRecover(ctx context.Context, request controlRequest) (any, error) {
	if request.AcceptDataLoss && request.NodeID != member.options.NodeID {
		return nil, fmt.Errorf("this is node %s, not %s", member.options.NodeID, request.NodeID)
	}
	running, own := member.getState()
	poll := member.pollMembers(ctx)
	if findLeader(poll.statuses) != nil || (running != nil && running.isLeader()) {
		return recoverResponse{HasLeader: true}, nil
	}
	var plan recoveryPlan
	err := fmt.Errorf("the member has not reported its log: %s", member.health.getProblem())
	if own != nil {
		report := *own
		report.IsLossAccepted = request.AcceptDataLoss
		plan, err = member.planRecovery(report, poll)
	} else if running != nil {
		err = cmp.Or(poll.checkComplete(parseAbsentAddress(running.findLearner())), err)
	}
	if errors.Is(err, errPossiblyStale) || errors.Is(err, errNoUsableLog) || errors.Is(err, errMissingMember) {
		return recoverResponse{Refusal: err.Error(), HasMissingMember: errors.Is(err, errMissingMember)}, nil
	}
	if plan.mayLoseWrites {
		member.acceptedPosition.Store(&own.logPosition)
	}
	return recoverResponse{IsAccepted: plan.mayLoseWrites}, err
}

// Recover asks the meta node nodeID, which one of members must know, to continue from its log although that may
// be stale. Without acceptDataLoss it changes nothing, and its error describes each member's log. It retries until
// the cluster has a leader or ctx ends, and reports whether the recovery needed acceptDataLoss.
func Recover(
	ctx context.Context, identity *security.Identity, members []string, nodeID string, acceptDataLoss bool,
) (bool, error) {
	address, err := findMemberAddress(ctx, identity, members, nodeID)
	if err != nil {
		return false, err
	}
	return requestRecovery(ctx, identity, address, controlRequest{NodeID: nodeID, AcceptDataLoss: acceptDataLoss})
}

// WaitForLeader returns once the first of members that answers knows a leader. Its error has the operator's next step.
func WaitForLeader(ctx context.Context, identity *security.Identity, members []string) error {
	failure := errors.New("no meta node in --join answers")
	for _, address := range members {
		_, err := callControl[status](ctx, identity, address, statusPath, controlRequest{})
		if err == nil {
			_, err = requestRecovery(ctx, identity, address, controlRequest{})
			return err
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

// requestRecovery repeats request until there is a leader, the member at address refuses it, or ctx ends.
func requestRecovery(
	ctx context.Context, identity *security.Identity, address string, request controlRequest,
) (isAccepted bool, _ error) {
	startTime := time.Now()
	var lastErr error
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, retryInterval) {
		response, err := callControl[recoverResponse](ctx, identity, address, recoverPath, request)
		isAccepted = isAccepted || response.IsAccepted
		switch {
		case response.HasLeader:
			return isAccepted, nil
		case response.HasMissingMember && time.Since(startTime) < missingMemberTimeout:
			lastErr = errors.New(response.Refusal)
		case response.Refusal != "":
			return false, errors.New(response.Refusal)
		case ctx.Err() == nil:
			lastErr = err
		}
	}
	return isAccepted, fmt.Errorf("the metadata has no leader yet: %w", errors.Join(lastErr, ctx.Err()))
}

func findMemberAddress(
	ctx context.Context, identity *security.Identity, members []string, nodeID string,
) (string, error) {
	failure := fmt.Errorf("no meta node in --join knows a meta node with the ID %q", nodeID)
	for _, other := range members {
		response, err := callControl[status](ctx, identity, other, statusPath, controlRequest{})
		if address := response.Roster.findAddress(nodeID); address != "" {
			return address, nil
		}
		failure = errors.Join(failure, err)
	}
	return "", failure
}
