package node

import (
	"context"
	"errors"
	"net"

	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/transport"
)

// checkPorts is for a new meta node. One that exits after its member has joined stays a member, which costs the
// cluster its fault tolerance.
func (config *Config) checkPorts(ctx context.Context) error {
	// The ports close again, so that clients are refused at once while the node waits for a quorum.
	for _, address := range append(config.listListenAddresses(), member.ListInternalAddresses(config.MetaListen)...) {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	return nil
}

// newAdmissionCheck returns member.Options.CheckAdmission. It stops the process if the cluster refuses the node.
func (process *process) newAdmissionCheck(options roles.Options) func([]string) error {
	return func(addresses []string) error {
		store, err := etcdstore.Open(addresses, process.identity.NewPeerConfig())
		if err != nil {
			return err
		}
		// Nodes refuse calls without the cluster ID, which the process adopts only after this check.
		network := transport.NewTCP(process.identity.NewPeerConfig())
		defer network.Close()
		network.GetClusterID = store.ClusterID
		options.Meta, options.Network = store, network
		err = roles.CheckRegistration(options)
		if roles.IsRegistrationRefused(err) {
			process.fail(err)
		}
		return errors.Join(err, store.Close())
	}
}
