package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

// FollowSuccessor replaces the store's cluster ID if its members have drawn a new one, as they do when all their
// addresses change. It does nothing unless an embedded member has refused a call since the previous attempt.
//
// checkOrigin must fail unless the given store continues the caller's metadata. A copy of the cluster passes that check
// too, and may have reused an address while the original still runs. So every known address must lead to the new
// cluster, and together they must lead to a majority of its voters.
func (store *Store) FollowSuccessor(ctx context.Context, checkOrigin func(meta.Store) error) (hasChanged bool, err error) {
	if !store.isRefused.Swap(false) {
		return false, nil
	}
	// The probe adopts the ID of the first response, and fails for any other.
	probe := &Store{cluster: new(clusterid.Binding), credentials: store.credentials, stopDiscovery: func() {}}
	probe.connections.Store(new([]*grpc.ClientConn))
	defer func() { err = errors.Join(err, probe.Close()) }()
	for _, connection := range store.listConnections() {
		if err := probe.addConnection(strings.TrimPrefix(connection.Target(), targetPrefix)); err != nil {
			return false, err
		}
	}
	if err := probe.checkMajority(ctx); err != nil || probe.ClusterID() == store.ClusterID() {
		return false, err
	}
	if err := checkOrigin(probe); err != nil {
		return false, err
	}
	err = store.cluster.ReplaceID(probe.ClusterID())
	return err == nil, err
}

// checkMajority fails unless all of the store's addresses answer, and lead to a majority of the voters.
func (store *Store) checkMajority(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answered, voters := map[uint64]bool{}, map[uint64]bool{}
	for _, connection := range store.listConnections() {
		response, err := etcdserverpb.NewClusterClient(connection).MemberList(ctx, &etcdserverpb.MemberListRequest{})
		if err != nil {
			return fmt.Errorf("etcd at %s: %w", connection.Target(), err)
		}
		answered[response.GetHeader().GetMemberId()] = true
		for _, member := range response.GetMembers() {
			if !member.GetIsLearner() {
				voters[member.GetID()] = true
			}
		}
	}
	if len(answered) <= len(voters)/2 {
		return fmt.Errorf("--join leads to only %d of the %d voters of cluster %x", len(answered), len(voters), store.ClusterID())
	}
	return nil
}
