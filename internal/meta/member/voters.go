package member

import (
	"context"
	"errors"
	"net"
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
	// maxPauseDuration is how long a voter may accept connections without responding. Its process exists, and votes
	// again as soon as it resumes, whereas a removed one must first copy the state from a quorum.
	maxPauseDuration = time.Minute
	// maxSilenceDuration is the same for a host that accepts no connection. etcd sends no message to any member while it
	// removes one, and that waits for its blocked writes to the host, which end within this time under load
	// (journal/zone-loss-at-scale.md).
	maxSilenceDuration = 30 * time.Second
)

// errNoResponse is wrapped by the error of a call that has timed out on an established connection.
var errNoResponse = errors.New("the member accepts connections but does not respond")

// voterHealth is what a leader has observed in its consecutive polls. The keys are addresses.
type voterHealth struct {
	missedPollCounts map[string]int
	// pauseStartTimes has an entry for each voter whose last poll failed with errNoResponse or a timeout.
	pauseStartTimes map[string]time.Time
}

// applyPoll returns the health after a poll of voters at now. The polls within a pause count as one missed poll.
func (previous voterHealth) applyPoll(voters []string, poll memberPoll, now time.Time) voterHealth {
	next := voterHealth{missedPollCounts: map[string]int{}, pauseStartTimes: map[string]time.Time{}}
	for _, voter := range voters {
		startTime, wasPaused := previous.pauseStartTimes[voter]
		if !wasPaused {
			startTime = now
		}
		isPaused, maxDuration := errors.Is(poll.failures[voter], errNoResponse), maxPauseDuration
		if networkErr, isNetworkError := errors.AsType[net.Error](poll.failures[voter]); !isPaused && isNetworkError && networkErr.Timeout() {
			isPaused, maxDuration = true, maxSilenceDuration
		}
		if isPaused {
			next.pauseStartTimes[voter] = startTime
		}
		next.missedPollCounts[voter] = previous.missedPollCounts[voter] + 1
		if (isPaused || wasPaused) && now.Sub(startTime) < maxDuration {
			next.missedPollCounts[voter] = 1
		}
	}
	for _, other := range poll.statuses {
		if len(other.Voters) > 0 && !other.Syncs.isStalled() {
			delete(next.missedPollCounts, other.Address)
		}
	}
	return next
}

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
	var health voterHealth
	var nextTransferTime time.Time
	for ctx.Err() == nil {
		if err := member.updateMembership(ctx, running, health.missedPollCounts); err != nil && ctx.Err() == nil {
			member.options.Logger.Warn("could not update the metadata's voters", "error", err)
		}
		sleepUnlessDone(ctx, voterPollInterval)
		var statuses []status
		health, statuses = member.pollVoters(ctx, running, health)
		successor := selectSuccessor(running.syncProbe.getDurations(), running.listVoters(), statuses)
		if successor != "" && time.Now().After(nextTransferTime) {
			nextTransferTime = time.Now().Add(leadershipTransferInterval)
			err := running.transferLeadership(ctx, successor)
			member.options.Logger.Warn("transferring the metadata's leadership, because this node's disk is slow",
				"successor", successor, "error", err)
		}
	}
}

// pollVoters returns the next health, and the responses. Both are empty unless running leads.
func (member *Member) pollVoters(ctx context.Context, running *server, previous voterHealth) (voterHealth, []status) {
	if !running.isLeader() {
		return voterHealth{}, nil
	}
	voters := slices.DeleteFunc(running.listVoters(), func(voter string) bool { return voter == member.options.Address })
	poll := member.pollMembers(ctx)
	return previous.applyPoll(voters, poll, time.Now()), poll.statuses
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
