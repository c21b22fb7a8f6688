package etcdstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

const (
	reconnectDelay = 250 * time.Millisecond
	windowBytes    = 4 << 20
	// DiscoveryInterval is the time between two requests for the list of members.
	DiscoveryInterval = 10 * time.Second
	// idleTimeout closes the connections to members that the store has moved away from.
	idleTimeout = 3 * DiscoveryInterval
	// avoidanceDuration is how long the store prefers other members to one that it could not connect to.
	avoidanceDuration = time.Minute
	// pingInterval is above the minimum that gRPC servers enforce by default.
	pingInterval = 10 * time.Minute
)

var dialOptions = []grpc.DialOption{
	grpc.WithNoProxy(), grpc.WithIdleTimeout(idleTimeout),
	grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	grpc.WithStaticConnWindowSize(windowBytes), grpc.WithStaticStreamWindowSize(windowBytes),
	grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: reconnectDelay, MaxDelay: reconnectDelay, Multiplier: 1}, MinConnectTimeout: callTimeout}),
	// Timeout also sets TCP_USER_TIMEOUT. Without it, a connection that outlives a partition stays
	// silent until its next retransmission, for up to two minutes.
	grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: callTimeout}),
}

// Open returns a store that starts with the first of the members' client addresses. A nil tlsConfig means no TLS.
func Open(addresses []string, tlsConfig *tls.Config) (*Store, error) {
	return OpenBound(new(clusterid.Binding), addresses, tlsConfig)
}

// OpenBound is Open for the members of one cluster. A binding without an ID adopts that of the first member that answers.
func OpenBound(cluster *clusterid.Binding, addresses []string, tlsConfig *tls.Config) (*Store, error) {
	ctx, cancel := context.WithCancel(context.Background())
	store := &Store{cluster: cluster, stopDiscovery: cancel, credentials: insecure.NewCredentials()}
	if tlsConfig != nil {
		store.credentials = credentials.NewTLS(tlsConfig)
	}
	store.connections.Store(new([]*grpc.ClientConn))
	for _, address := range addresses {
		if err := store.addConnection(address); err != nil {
			return nil, errors.Join(fmt.Errorf("metadata address %q: %w", address, err), store.Close())
		}
	}
	store.discovery.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(DiscoveryInterval):
				_ = store.discoverMembers(ctx) // The next attempt follows after DiscoveryInterval.
			}
		}
	})
	return store, nil
}

// Close closes the connections.
func (store *Store) Close() error {
	store.stopDiscovery()
	store.discovery.Wait()
	var failure error
	for _, connection := range store.listConnections() {
		failure = errors.Join(failure, connection.Close())
	}
	return failure
}

func (store *Store) listConnections() []*grpc.ClientConn { return *store.connections.Load() }

func (store *Store) getCurrentConnection() (connection *grpc.ClientConn, failureCount int64) {
	connections, failureCount := store.listConnections(), store.failureCount.Load()
	return connections[int(failureCount)%len(connections)], failureCount
}

// leaveMember follows a failure of connection, which was current at failureCount. It moves to the next member that is
// not avoided, so that a slow call during the loss of a zone is not followed by a timeout in that zone.
func (store *Store) leaveMember(connection *grpc.ClientConn, failureCount int64) {
	now, connections := time.Now(), store.listConnections()
	if connection.GetState() != connectivity.Ready {
		store.avoidedUntil.Store(connection, now.Add(avoidanceDuration))
	}
	next := failureCount + 1
	for candidate := next; candidate < failureCount+int64(len(connections)); candidate++ {
		stored, _ := store.avoidedUntil.Load(connections[int(candidate)%len(connections)])
		if until, _ := stored.(time.Time); now.After(until) {
			next = candidate
			break
		}
	}
	store.failureCount.CompareAndSwap(failureCount, next)
}

// addConnection does nothing for a known address. It must not be called concurrently.
func (store *Store) addConnection(address string) error {
	target, known := "passthrough:///"+address, store.listConnections()
	if slices.ContainsFunc(known, func(connection *grpc.ClientConn) bool { return connection.Target() == target }) {
		return nil
	}
	connection, err := grpc.NewClient(target, append(slices.Clip(dialOptions), grpc.WithTransportCredentials(store.credentials), grpc.WithUnaryInterceptor(store.interceptCall))...)
	if err == nil {
		store.connections.Store(new(append(slices.Clip(known), connection)))
	}
	return err
}

// ListEmbeddedMembers returns the client addresses of the current embedded members, which are also their names.
// An external etcd may advertise unreachable URLs.
func (store *Store) ListEmbeddedMembers(ctx context.Context) (addresses []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	connection, failureCount := store.getCurrentConnection()
	response, err := etcdserverpb.NewClusterClient(connection).MemberList(ctx, &etcdserverpb.MemberListRequest{})
	if err != nil {
		store.leaveMember(connection, failureCount)
	}
	for _, member := range response.GetMembers() {
		if slices.Contains(member.GetClientURLs(), "http://"+member.GetName()) {
			addresses = append(addresses, member.GetName())
		}
	}
	return addresses, err
}

// discoverMembers adds the current embedded members, so that the process outlives those that it started with.
func (store *Store) discoverMembers(ctx context.Context) error {
	addresses, err := store.ListEmbeddedMembers(ctx)
	for _, address := range addresses {
		err = errors.Join(err, store.addConnection(address))
	}
	return err
}
