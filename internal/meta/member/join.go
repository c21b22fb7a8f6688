package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/spanfold/spanfold/internal/failpoint"
)

const (
	// learnerTimeout is how long a learner keeps other members from joining, in addition to its TransferTimeout.
	learnerTimeout            = 10 * time.Second
	minTransferBytesPerSecond = 2 << 20
)

// admission tells a member how to start as a learner.
type admission struct {
	MemberID   uint64   `json:"member_id"`
	Generation int64    `json:"generation"`
	Members    []string `json:"members"`
	// TransferTimeout is the time to receive and index a snapshot, which is the whole database file.
	TransferTimeout time.Duration `json:"transfer_timeout"`
}

// joinQuorum starts a learner in a new directory. The old ones stay until it is promoted, because
// a recovery may still need them.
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
	started, err := startServer(config, admitted.Generation)
	if err != nil {
		return nil, err
	}
	joinContext, abandon := context.WithCancel(ctx)
	defer abandon()
	err = started.waitUntil(joinContext, startTimeout+admitted.TransferTimeout, func() error {
		if current, err := callControl[status](ctx, member.options.Identity, leader, statusPath, request); err != nil || !current.IsLeader {
			abandon()
		}
		if err := started.checkReady(); err != nil || !started.Server.IsLearner() {
			return err
		}
		_, err := callControl[struct{}](ctx, member.options.Identity, leader, promotePath, request)
		return errors.Join(errors.New("the member is still a learner"), err)
	})
	if err != nil {
		return nil, fmt.Errorf("join the quorum of %s: %w", leader, err)
	}
	member.options.Logger.Info("joined the metadata quorum", "generation", admitted.Generation)
	failpoint.Reach(failpoint.MetaLearnerPromoted)
	return started, nil
}

// removeMember removes the etcd member with the given address, if there is one.
func (server *server) removeMember(ctx context.Context, address string) error {
	for _, other := range server.Server.Cluster().Members() {
		if other.Name == address {
			_, err := server.Server.RemoveMember(ctx, uint64(other.ID))
			return err
		}
	}
	return nil
}

// admitMember replaces a member's old identity with a new learner.
func (member *Member) admitMember(ctx context.Context, running *server, request controlRequest) (any, error) {
	// This confirms the quorum, and that the membership below is current.
	if err := running.Server.LinearizableReadNotify(ctx); err != nil {
		return nil, err
	}
	transferTimeout := time.Duration(running.Server.Backend().Size()/minTransferBytesPerSecond) * time.Second
	for _, other := range running.Server.Cluster().Members() {
		switch isApplicant := other.Name == request.Address; {
		case isApplicant && !other.IsLearner && running.countVoters() <= 2:
			return nil, fmt.Errorf("removing %s would leave the metadata on one disk", other.Name)
		case !isApplicant && other.IsLearner && time.Since(member.admittedAt) < learnerTimeout+transferTimeout:
			return nil, fmt.Errorf("%s is joining", other.Name)
		case isApplicant || other.IsLearner || member.roster.getEntries()[other.Name].IsRemoved: // The last is a moved member's old address.
			if err := running.removeMember(ctx, other.Name); err != nil {
				return nil, err
			}
		}
	}
	if err := member.roster.replaceEntry(request.Address, rosterEntry{NodeID: request.NodeID}); err != nil {
		return nil, err
	}
	member.admittedAt = time.Now()
	learner := membership.NewMemberAsLearner(request.Address, types.URLs{*formatPeerURL(request.Address)}, formatDirectoryName(running.generation), nil)
	members, err := running.Server.AddMember(ctx, *learner)
	admitted := admission{MemberID: uint64(learner.ID), Generation: running.generation, TransferTimeout: transferTimeout}
	for _, other := range members {
		admitted.Members = append(admitted.Members, other.Name)
	}
	return admitted, err
}

func promoteMember(ctx context.Context, running *server, request controlRequest) (any, error) {
	_, err := running.Server.PromoteMember(ctx, request.MemberID)
	return struct{}{}, err
}
