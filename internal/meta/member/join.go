package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/spanfold/spanfold/internal/base/failpoint"
)

const (
	// learnerTimeout is how long a learner keeps other members from joining, in addition to its TransferTimeout.
	learnerTimeout            = 10 * time.Second
	minTransferBytesPerSecond = 2 << 20
	// minVoterCount is the smallest number of voters whose majority is two disks.
	minVoterCount = 2
)

// admission tells a member how to start as a learner.
type admission struct {
	MemberID   uint64   `json:"member_id"`
	Generation int64    `json:"generation"`
	Members    []string `json:"members"`
	// TransferTimeout is the time to receive and index a snapshot, which is the whole database file.
	TransferTimeout time.Duration `json:"transfer_timeout"`
}

// joinQuorum starts a learner in a new directory, and verifies its copy. The old directories stay until it is
// promoted, because a recovery may still need them.
func (member *Member) joinQuorum(ctx context.Context, leader string, databaseBytes int64) (*server, error) {
	if err := member.checkSpaceForDirectory(databaseBytes); err != nil {
		return nil, err
	}
	request := member.newRequest()
	admitted, err := callControl[admission](ctx, member.options.Identity, leader, admitPath, request)
	if err != nil {
		return nil, err
	}
	request.MemberID = admitted.MemberID
	failpoint.Reach(failpoint.MetaLearnerAdmitted)
	member.setState(nil, nil)
	member.health.setProblem(fmt.Errorf("the member is catching up with %s", leader))
	if err := member.reserve.releaseBytes(databaseBytes + directoryOverheadBytes); err != nil {
		return nil, err
	}
	directoryName := formatDirectoryName(admitted.Generation)
	config := member.buildConfig(directoryName)
	config.ClusterState, config.InitialCluster = embed.ClusterStateFlagExisting, formatInitialCluster(admitted.Members...)
	if err := reserveGeneration(member.options.Directory, admitted.Generation); err != nil {
		return nil, err
	}
	if err := markProvisional(config.Dir); err != nil {
		return nil, err
	}
	started, err := startServer(config, admitted.Generation)
	if err != nil {
		return nil, err
	}
	joinContext, abandon := context.WithCancel(ctx)
	defer abandon()
	var digest stateDigest
	err = started.waitUntil(joinContext, startTimeout+admitted.TransferTimeout, func() error {
		if current, err := callControl[status](ctx, member.options.Identity, leader, statusPath, request); err != nil || !current.IsLeader {
			abandon()
		}
		err := started.checkReady()
		if err == nil && digest.Revision == 0 {
			digest, err = started.verifyInitialState(joinContext)
		}
		if err == nil && !started.isConfirmed.Load() {
			err = member.confirmCopy(ctx, started, leader, digest)
		}
		if errors.Is(err, errDamaged) {
			member.options.Logger.Error("discarding an invalid copy of the metadata", "leader", leader, "error", err)
			abandon()
		}
		if err != nil || !started.Server.IsLearner() {
			return err
		}
		_, err = callControl[struct{}](ctx, member.options.Identity, leader, promotePath, request)
		return errors.Join(errors.New("the member is still a learner"), err)
	})
	if err != nil {
		return nil, fmt.Errorf("join the quorum of %s: %w", leader, err)
	}
	member.options.Logger.Info("joined the metadata quorum", "generation", admitted.Generation)
	failpoint.Reach(failpoint.MetaLearnerPromoted)
	return started, nil
}

// confirmCopy confirms the directory of learner, whose state has the digest actual, if the leader's state is equal.
func (member *Member) confirmCopy(ctx context.Context, learner *server, leader string, actual stateDigest) error {
	request := member.newRequest()
	request.Revision = actual.Revision
	expected, err := callControl[stateDigest](ctx, member.options.Identity, leader, digestPath, request)
	if err != nil {
		return err
	}
	if actual != expected {
		return fmt.Errorf("%w: the copy has the digest %+v, expected %+v", errDamaged, actual, expected)
	}
	return learner.confirmDirectory()
}

// admitMember replaces the old identities of the sender's node ID with a new learner.
func (member *Member) admitMember(ctx context.Context, running *server, request controlRequest) (any, error) {
	// This confirms the quorum, and that the membership below is current.
	if err := running.Server.LinearizableReadNotify(ctx); err != nil {
		return nil, err
	}
	if err := running.callUnlessStopping(running.verifyInternalRecords); err != nil {
		running.reportIfDamaged(err)
		return nil, err
	}
	if err := member.assignAddress(ctx, running, request.NodeID, request.Address); err != nil {
		return nil, err
	}
	awaitsSecond := running.countVoters() == 1 && slices.Contains(member.roster.listMembers(), running.secondAddress)
	if awaitsSecond && request.Address != running.secondAddress {
		return nil, fmt.Errorf("%s must join generation %d first, or be removed with --disk-lost",
			running.secondAddress, running.generation)
	}
	transferTimeout := running.computeTransferTimeout()
	for _, other := range running.Server.Cluster().Members() {
		isReplaced := other.Name == request.Address || member.roster.getEntries()[other.Name].IsRemoved
		isJoining := other.IsLearner && parseAbsentAddress(other.Name) == ""
		if !isReplaced && isJoining && time.Since(member.admittedAt) < learnerTimeout+transferTimeout {
			return nil, fmt.Errorf("%s is joining", other.Name)
		}
		if isReplaced || other.IsLearner {
			if err := running.removeMember(ctx, other.Name); err != nil {
				return nil, err
			}
		}
	}
	member.admittedAt = time.Now()
	sendUnlessFull(running.admissions, struct{}{})
	learner := membership.NewMemberAsLearner(request.Address, types.URLs{*formatPeerURL(request.Address)}, formatDirectoryName(running.generation), nil)
	members, err := running.Server.AddMember(ctx, *learner)
	admitted := admission{MemberID: uint64(learner.ID), Generation: running.generation, TransferTimeout: transferTimeout}
	for _, other := range members {
		admitted.Members = append(admitted.Members, other.Name)
	}
	return admitted, err
}

// computeTransferTimeout returns admission.TransferTimeout.
func (server *server) computeTransferTimeout() time.Duration {
	return time.Duration(server.Server.Backend().Size()/minTransferBytesPerSecond) * time.Second
}

// assignAddress leaves nodeID one address in the roster. That is address, unless a member of the generation
// is running with that ID elsewhere: then the applicant is a copy, or has been replaced by one, and is refused.
func (member *Member) assignAddress(ctx context.Context, running *server, nodeID, address string) error {
	for _, other := range running.Server.Cluster().Members() {
		hasSameID := other.Name != address && member.roster.getEntries()[other.Name].NodeID == nodeID
		if hasSameID && member.isRunningAt(ctx, nodeID, other.Name, member.options.Cluster.ID()) {
			refusal := fmt.Errorf("node %s is running at %s: stop one of the two processes", nodeID, other.Name)
			return errors.Join(refusal, member.roster.setAddress(nodeID, other.Name))
		}
	}
	// If the applicant has stopped, the calls above have failed whether or not that member runs.
	if err := ctx.Err(); err != nil {
		return err
	}
	return member.roster.setAddress(nodeID, address)
}

// removeMember removes the etcd member with the given name, if there is one.
func (server *server) removeMember(ctx context.Context, name string) error {
	for _, other := range server.Server.Cluster().Members() {
		if other.Name != name {
			continue
		}
		if !other.IsLearner && server.countVoters() <= minVoterCount {
			return fmt.Errorf("removing %s would leave the metadata on one disk", name)
		}
		_, err := server.Server.RemoveMember(ctx, uint64(other.ID))
		return err
	}
	return nil
}

func promoteMember(ctx context.Context, running *server, request controlRequest) (any, error) {
	if err := running.confirmDirectory(); err != nil {
		return nil, err
	}
	_, err := running.Server.PromoteMember(ctx, request.MemberID)
	return struct{}{}, err
}
