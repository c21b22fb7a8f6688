package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/security"
)

const (
	// The offsets from the client port are below meta.MemberPortCount.
	peerPortOffset    = 1
	controlPortOffset = 2

	startTimeout         = 30 * time.Second
	verificationInterval = 30 * time.Second
	// A periodic verification reads verificationKeyCount keys, in pages of verificationPageKeyCount.
	verificationKeyCount, verificationPageKeyCount = 50_000, 100
)

// server is a started etcd server.
type server struct {
	*embed.Etcd
	generation int64
	clients    *grpc.Server // Nil until it serves clients.
	// secondAddress is that of the recoveryPlan, if this server started its generation.
	secondAddress string
	// clientFailure receives the result of clients.Serve.
	clientFailure chan error
	// databaseBytes is a recent size of the database. Server.Backend blocks during a defragmentation.
	databaseBytes atomic.Int64
	// isConfirmed is true once confirmDirectory has succeeded.
	isConfirmed     atomic.Bool
	isDefragmenting atomic.Bool
	audit           audit
	syncProbe       syncProbe
	// admissions signals that a learner will copy the database, and damage receives proof that the database is invalid.
	admissions chan struct{}
	damage     chan error
	// lastDigest is the last result of handleDigest. Member.admitMutex protects it.
	lastDigest stateDigest
}

// offsetPort returns address with offset added to its port. An invalid address fails where it is used.
func offsetPort(address string, offset int) string {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.Atoi(portText)
	if err != nil {
		return address
	}
	return net.JoinHostPort(host, strconv.Itoa(port+offset))
}

// ListInternalAddresses returns the addresses at which a member listens in addition to listenAddress.
func ListInternalAddresses(listenAddress string) []string {
	return []string{offsetPort(listenAddress, peerPortOffset), offsetPort(listenAddress, controlPortOffset)}
}

func formatPeerURL(address string) *url.URL {
	return &url.URL{Scheme: "https", Host: offsetPort(address, peerPortOffset)}
}

func formatInitialCluster(addresses ...string) string {
	entries := make([]string, len(addresses))
	for index, address := range addresses {
		entries[index] = address + "=" + formatPeerURL(address).String()
	}
	return strings.Join(entries, ",")
}

func (member *Member) buildConfig(directoryName string) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir = member.options.Address, filepath.Join(member.options.Directory, directoryName)
	config.InitialCluster, config.InitialClusterToken = formatInitialCluster(config.Name), directoryName
	config.ListenPeerUrls, config.AdvertisePeerUrls = []url.URL{*formatPeerURL(member.options.ListenAddress)}, []url.URL{*formatPeerURL(config.Name)}
	// etcdstore recognizes an embedded member by this client URL. Its scheme does not select TLS.
	config.ListenClientUrls, config.AdvertiseClientUrls = nil, []url.URL{{Scheme: "http", Host: config.Name}}
	config.PeerTLSInfo, config.TlsMinVersion = member.peerTLS, "TLS1.3"
	config.StrictReconfigCheck = false // It delays changes by 5 s. admitMember has its own check.
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, meta.HistoryDuration.String()
	config.SnapshotCount, config.SnapshotCatchUpEntries, config.MaxWalFiles, config.MaxSnapFiles = 2000, 500, 2, 2
	config.QuotaBackendBytes, config.MaxTxnOps = cmp.Or(member.options.quotaBytes, defaultQuotaBytes), meta.MaxTransactionConditions
	config.MaxRequestBytes += comparisonAllowanceBytes
	// The log makes writes durable, so the database file is synced rarely.
	config.BackendBatchInterval = 5 * time.Second
	config.TickMs, config.ElectionMs = 200, 1400
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(member.newEtcdLogger())
	return config
}

// startServer starts etcd. Its panics become errors: errDamaged, unless a system call caused them.
func startServer(config *embed.Config, generation int64) (started *server, err error) {
	defer func() {
		cause := recover()
		if failure, isError := cause.(error); isError {
			err = classifyReadError(fmt.Errorf("start etcd: %w", failure))
		} else if cause != nil {
			err = fmt.Errorf("%w: start etcd: %v", errDamaged, cause)
		}
	}()
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	started = &server{
		Etcd: etcd, generation: generation, clientFailure: make(chan error, 1),
		admissions: make(chan struct{}, 1), damage: make(chan error, 1),
	}
	if err := started.syncDirectories(); err != nil {
		started.stop()
		return nil, err
	}
	return started, nil
}

// syncDirectories syncs what etcd does not: the directory in which it creates and replaces the database file, and those above its own.
func (server *server) syncDirectories() error {
	config := &server.Server.Cfg
	return errors.Join(platform.SyncPath(config.SnapDir()), platform.SyncPath(config.DataDir), platform.SyncPath(filepath.Dir(config.DataDir)))
}

// commitDatabase writes every visible revision to the database file. KV().Commit would deadlock outside etcd's apply
// loop: it waits for a transaction, which waits for a watch's progress notification, which waits for KV().Commit.
func (server *server) commitDatabase() { server.Server.Backend().ForceCommit() }

func (server *server) isLeader() bool { return server.Server.Leader() == server.Server.MemberID() }

// waitUntil polls check until it succeeds. It stops the server after timeout.
func (server *server) waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for err := check(); err != nil; err = check() {
		select {
		case <-time.After(retryInterval / 4):
			continue
		case <-ctx.Done():
		case <-server.Server.StopNotify():
		}
		server.stop()
		return err
	}
	return nil
}

// callUnlessStopping keeps etcd from closing its database during call, as it does when the member is removed.
func (server *server) callUnlessStopping(call func() error) error {
	isAttached, hasReturned := make(chan struct{}), make(chan struct{})
	defer close(hasReturned)
	server.Server.GoAttach(func() {
		close(isAttached)
		<-hasReturned
	})
	select {
	case <-isAttached:
		return call()
	case <-server.Server.StoppingNotify():
		return errors.New("etcd is stopping, or the member was removed")
	}
}

// checkReady succeeds once the server has applied the attributes that it proposed when it started.
// ReadyNotify has the same meaning, but waits for a request timeout if they arrive in a snapshot.
func (server *server) checkReady() error {
	if self := server.Server.Cluster().Member(server.Server.MemberID()); self == nil || len(self.ClientURLs) == 0 {
		return errors.New("etcd has not caught up with a leader")
	}
	return nil
}

func (server *server) listVoters() []string {
	var voters []string
	for _, other := range server.Server.Cluster().Members() {
		if !other.IsLearner {
			voters = append(voters, other.Name)
		}
	}
	return voters
}

func (server *server) countVoters() int { return len(server.listVoters()) }

func (server *server) serveClients(ctx context.Context, options Options) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.ListenAddress)
	if err != nil {
		return err
	}
	server.commitDatabase() // Until the first commit, etcd logs an error about its storage version.
	server.clients = v3rpc.Server(server.Server, nil, etcdstore.NewServerInterceptor(options.Cluster),
		grpc.ChainUnaryInterceptor(server.interceptTransaction))
	listener = options.Identity.WrapPeerListener(listener, security.ProtocolGRPC)
	go func() { server.clientFailure <- server.clients.Serve(listener) }()
	return nil
}

// verifyValues checks the checksums and revisions of the local database's values from firstKey on, until it has
// read verificationKeyCount. It returns the key at which to continue, or nil after the last.
func (server *server) verifyValues(ctx context.Context, firstKey []byte) (nextKey []byte, err error) {
	err = server.callUnlessStopping(func() error {
		nextKey, err = server.verifyPages(ctx, firstKey)
		return err
	})
	return nextKey, err
}

func (server *server) verifyPages(ctx context.Context, firstKey []byte) ([]byte, error) {
	if firstKey == nil {
		firstKey = []byte{0} // The empty key records lossRevisionStep, and has no value.
	}
	for range verificationKeyCount / verificationPageKeyCount {
		page, err := server.Server.KV().Range(ctx, firstKey, []byte{0xff}, mvcc.RangeOptions{Limit: verificationPageKeyCount})
		if err != nil || len(page.KVs) == 0 {
			return nil, err
		}
		for _, stored := range page.KVs {
			if _, err := etcdstore.DecodeValue(stored.GetKey(), stored.GetValue()); err != nil {
				return nil, fmt.Errorf("%w: %w", errDamaged, err)
			}
		}
		if err := server.verifyRevisions(ctx, page.KVs, page.Rev); errors.Is(err, errDamaged) {
			return nil, err
		}
		firstKey = append(slices.Clip(page.KVs[len(page.KVs)-1].GetKey()), 0)
	}
	return firstKey, nil
}

// stop does not transfer the leadership, which would wait for members that may be stopping too.
func (server *server) stop() {
	if server.clients != nil {
		server.clients.Stop()
	}
	server.Server.HardStop()
	server.Close()
}
