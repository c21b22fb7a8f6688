package member

import (
	"context"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

const (
	// absentPrefix and a member's address form the name of its absence marker.
	absentPrefix = "absent/"
	// The leader polls the members after each voterPollInterval, and removes a voter
	// that was not running, or had a stalled disk, in maxMissedPollCount consecutive polls.
	voterPollInterval  = time.Second
	maxMissedPollCount = 2
)

// leaderView is what a leader knows about the members. All strings but learner are addresses.
type leaderView struct {
	// members is the roster.
	members, voters []string
	// learner is the name of the joining member or the absence marker, or "". etcd allows one learner.
	learner string
	// hasLearnerTimedOut is true once a joining member would have given up its attempt.
	hasLearnerTimedOut bool
	// missedPollCounts has an entry for each voter that missed the last poll.
	missedPollCounts map[string]int
}

// membershipChange has at most one field set.
type membershipChange struct{ removedName, absentAddress string }

// decideMembershipChange returns the leader's next step toward a configuration in which every voter
// is running and in the roster, and one member that does not vote has an absence marker.
func decideMembershipChange(view leaderView) membershipChange {
	learnerAddress, isMarker := strings.CutPrefix(view.learner, absentPrefix)
	if view.learner != "" && (!slices.Contains(view.members, learnerAddress) || (!isMarker && view.hasLearnerTimedOut)) {
		return membershipChange{removedName: view.learner}
	}
	var runningCount int
	var failedVoter string
	for _, voter := range view.voters {
		switch missedCount := view.missedPollCounts[voter]; {
		// A removal helps a later recovery only if a marker can follow it.
		case !slices.Contains(view.members, voter), missedCount >= maxMissedPollCount && view.learner == "":
			failedVoter = voter
		case missedCount == 0:
			runningCount++
		}
	}
	if runningCount < minVoterCount || 2*runningCount <= len(view.members) {
		return membershipChange{}
	}
	index := slices.IndexFunc(view.members, func(address string) bool { return !slices.Contains(view.voters, address) })
	if failedVoter == "" && view.learner == "" && index >= 0 {
		return membershipChange{absentAddress: view.members[index]}
	}
	return membershipChange{removedName: failedVoter}
}

// maintainVoters applies decideMembershipChange whenever running leads, until ctx ends. running must serve clients.
func (member *Member) maintainVoters(ctx context.Context, running *server) {
	var missedPollCounts map[string]int
	var nextTransferTime time.Time
	for ctx.Err() == nil {
		if err := member.updateMembership(ctx, running, missedPollCounts); err != nil && ctx.Err() == nil {
			member.options.Logger.Warn("could not update the metadata's voters", "error", err)
		}
		sleepUnlessDone(ctx, voterPollInterval)
		var statuses []status
		missedPollCounts, statuses = member.pollVoters(ctx, running, missedPollCounts)
		successor := selectSuccessor(running.syncProbe.getDurations(), running.listVoters(), statuses)
		if successor != "" && time.Now().After(nextTransferTime) {
			nextTransferTime = time.Now().Add(leadershipTransferInterval)
			err := running.transferLeadership(ctx, successor)
			member.options.Logger.Warn("transferring the metadata's leadership, because this node's disk is slow",
				"successor", successor, "error", err)
		}
	}
}

// pollVoters returns the next leaderView.missedPollCounts, and the responses. Both are empty unless running leads.
func (member *Member) pollVoters(
	ctx context.Context, running *server, previous map[string]int,
) (map[string]int, []status) {
	if !running.isLeader() {
		return nil, nil
	}
	missedPollCounts := map[string]int{}
	for _, voter := range running.listVoters() {
		missedPollCounts[voter] = previous[voter] + 1
	}
	delete(missedPollCounts, member.options.Address)
	statuses := member.pollMembers(ctx).statuses
	for _, other := range statuses {
		if len(other.Voters) > 0 && !other.Syncs.isStalled() {
			delete(missedPollCounts, other.Address)
		}
	}
	return missedPollCounts, statuses
}

func (member *Member) updateMembership(ctx context.Context, running *server, missedPollCounts map[string]int) error {
	member.admitMutex.Lock()
	defer member.admitMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	for running.isLeader() {
		// This confirms the quorum, and that the membership below is current.
		err := running.Server.LinearizableReadNotify(ctx)
		if err != nil {
			return err
		}
		change := decideMembershipChange(leaderView{
			members: member.roster.listMembers(), voters: running.listVoters(), learner: running.findLearner(),
			hasLearnerTimedOut: time.Since(member.admittedAt) > startTimeout+running.computeTransferTimeout(),
			missedPollCounts:   missedPollCounts,
		})
		switch {
		case change.removedName != "":
			member.options.Logger.Info("removing a member from the metadata quorum", "name", change.removedName)
			err = running.removeMember(ctx, change.removedName)
		case change.absentAddress != "":
			err = member.addAbsenceMarker(ctx, running, change.absentAddress)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addAbsenceMarker returns once the logs of a quorum show a marker for address as committed.
func (member *Member) addAbsenceMarker(ctx context.Context, running *server, address string) error {
	// Port 0 keeps Raft messages for the marker from reaching the member's old server, which may be running.
	urls := types.URLs{{Scheme: "https", Host: "127.0.0.1:0"}}
	marker := membership.NewMemberAsLearner(absentPrefix+address, urls, formatDirectoryName(running.generation), nil)
	if _, err := running.Server.AddMember(ctx, *marker); err != nil {
		return err
	}
	// etcd syncs its commit index only with a later entry, and this request appends one that changes nothing.
	// If it fails, the next write or the periodic commit of each database has the same effect.
	_, err := running.Server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_GET})
	if err == nil {
		member.options.Logger.Info("the metadata can recover without a member", "address", address)
	}
	return err
}

// findLearner returns leaderView.learner.
func (server *server) findLearner() string {
	for _, other := range server.Server.Cluster().Members() {
		if other.IsLearner {
			return other.Name
		}
	}
	return ""
}

// parseAbsentAddress returns the address in the name of an absence marker, and "" for any other name.
func parseAbsentAddress(name string) string {
	_, address, _ := strings.Cut(name, absentPrefix)
	return address
}
