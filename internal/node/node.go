// Package node connects the pipeline to a real process's sockets, disk and etcd.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"golang.org/x/net/netutil"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/node/batchpoll"
	"github.com/spanfold/spanfold/internal/node/nodeid"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/server/httpapi"
	"github.com/spanfold/spanfold/internal/server/monitoring"
	"github.com/spanfold/spanfold/internal/server/promapi"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/server/tempoapi"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	shutdownTimeout   = 5 * time.Second
	readHeaderTimeout = 30 * time.Second
	idleTimeout       = 5 * time.Minute
)

// GetRelease returns the module version that the go command has recorded in the executable.
func GetRelease() string {
	build, _ := debug.ReadBuildInfo() // Every build of a module has it.
	return build.Main.Version
}

// process is a running node.
type process struct {
	config *Config
	logger *slog.Logger
	// identity and tokens are nil without --tls-dir and --auth-file.
	identity *security.Identity
	tokens   *security.Tokens
	monitor  *monitoring.Handler
	cluster  *clusterid.Binding
	// queries is nil until the node has joined the cluster.
	queries atomic.Pointer[query.Service]
	// fail stops the process with an error.
	fail context.CancelCauseFunc
	// cleanups run in reverse order when the process stops.
	cleanups []func() error
}

// Run runs a node until ctx ends, and then stops it without leaving streams open.
func Run(ctx context.Context, config *Config, logger *slog.Logger) error {
	syscall.Umask(0o077) // etcd creates some of its files with mode 0666.
	if failpoint.IsTestBuild || config.EnableFailpoints {
		failpoint.Enable(config.DataDirectory)
	}
	running := &process{config: config, logger: logger}
	stopContext, cancel := running.delayCancellation(ctx)
	defer cancel()
	runContext, fail := context.WithCancelCause(stopContext)
	defer fail(nil)
	running.fail = fail
	err := running.start(runContext)
	if err == nil {
		if <-runContext.Done(); stopContext.Err() == nil {
			err = context.Cause(runContext)
		}
	}
	for _, cleanup := range slices.Backward(running.cleanups) {
		err = errors.Join(err, cleanup())
	}
	// Another writer can take the space that member.WaitForSpace has released.
	if errors.Is(err, meta.ErrRolledBack) || errors.Is(err, roles.ErrDeregistered) ||
		(config.hasRole(state.RoleMeta) && member.IsDiskFull(err)) {
		return restartAfterDelay(ctx, logger, err)
	}
	return err
}

func (process *process) addCleanup(cleanup func() error) {
	process.cleanups = append(process.cleanups, cleanup)
}

func (process *process) start(ctx context.Context) error {
	config := process.config
	hostName, err := os.Hostname()
	if err := errors.Join(err, process.loadCredentials(ctx)); err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(config.Listen)
	network := transport.NewTCP(process.identity.NewPeerConfig())
	network.Zone = config.Zone
	options := roles.Options{
		Address: config.formatAdvertisedAddress(config.Listen), Host: hostName, MachineID: config.computeMachineID(readBootID()), Zone: config.Zone,
		Roles: config.Roles, Settings: config.Settings, DefaultedSettings: config.DefaultedSettings, Limits: config.Limits, Release: GetRelease(),
		Scheduler: platform.NewSystemScheduler(), Network: network, Logger: process.logger,
		DescribeProcess: func() (int, int) { return os.Getpid(), runtime.NumGoroutine() },
	}
	if config.hasRole(state.RoleWorker) {
		options.SampleCPU = platform.StartCPUProbe(ctx)
	}
	if options.Disk, err = process.lockDataDirectory(); err != nil {
		return err
	}
	if config.hasRole(state.RoleMeta) {
		if err := member.WaitForSpace(ctx, config.DataDirectory, process.logger); err != nil {
			return err
		}
	}
	binding, err := nodeid.Open(nodeid.Options{
		DataDirectory: config.DataDirectory, RequestedID: config.ID, DefaultID: hostName + "-" + port, Address: options.Address,
		ReadMemberID: func() (string, error) { return member.ReadNodeID(config.DataDirectory) },
	})
	if err != nil {
		return err
	}
	options.ID = binding.GetID()
	network.SetNodeID(options.ID)
	options.ConfirmID = func(store meta.Store) (string, error) {
		id, err := binding.Confirm(store)
		if err == nil {
			network.SetNodeID(id)
		}
		return id, err
	}
	if process.cluster, err = clusterid.Open(config.DataDirectory, config.listBindingAddresses()...); err != nil {
		return err
	}
	network.GetClusterID, options.Cluster = process.cluster.ID, process.cluster
	if config.hasRole(state.RoleMeta) && process.cluster.ID() == 0 {
		if err := config.checkPorts(ctx); err != nil {
			return err
		}
	}
	if err := process.startMonitorServer(ctx); err != nil {
		return err
	}
	if config.hasRole(state.RoleWorker) {
		if err := config.Export.CheckHeaders(); err != nil {
			return err
		}
		options.Destinations = config.Export
	}
	if config.S3.URL != "" && (config.hasRole(state.RoleWorker) || config.hasRole(state.RoleQuery)) {
		options.UploadAge = config.S3.UploadAge
		if options.Bucket, err = config.S3.Open(); err != nil {
			return err
		}
	}
	metaAddresses := slices.Clone(config.Join)
	rand.Shuffle(len(metaAddresses), func(left, right int) {
		metaAddresses[left], metaAddresses[right] = metaAddresses[right], metaAddresses[left]
	})
	if config.hasRole(state.RoleMeta) {
		options.MetaAddress = config.formatAdvertisedAddress(config.MetaListen)
		metaAddresses = append([]string{options.MetaAddress}, slices.DeleteFunc(metaAddresses, func(address string) bool { return address == options.MetaAddress })...)
		if err := process.startMember(ctx, &options); err != nil || ctx.Err() != nil {
			return err
		}
	}
	store, err := etcdstore.OpenBound(process.cluster, metaAddresses, process.identity.NewPeerConfig())
	if err != nil {
		return err
	}
	options.Meta = meta.DetectRollback(store, process.fail)
	pipelineNode := roles.NewNode(options)
	pipelineNode.RequestRestart = process.fail
	pipelineNode.Query().LimitCPU(platform.CoreCount)
	process.addCleanup(func() error {
		pipelineNode.Stop()
		network.Close()
		return store.Close()
	})
	if err := errors.Join(process.startServer(ctx, config.Listen, network.Serve),
		process.startClientServers(ctx, pipelineNode, options.Meta)); err != nil {
		return err
	}
	process.monitor.AttachNetwork(network)
	process.monitor.AttachNode(pipelineNode)
	hasMetaRole := config.hasRole(state.RoleMeta)
	go func() { // It can outlast Run, so it does not read the caller's config.
		if err := pipelineNode.Start(); err != nil {
			process.fail(err)
			return
		}
		process.queries.Store(pipelineNode.Query())
		process.logger.Info("joined the cluster", "id", options.ID, "roles", options.Roles)
		if !hasMetaRole {
			process.removeFormerMember(ctx, store, options.ID)
		}
	}()
	return nil
}

func (process *process) lockDataDirectory() (platform.Disk, error) {
	disk, err := platform.OpenDirectory(process.config.DataDirectory)
	if err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(process.config.DataDirectory, platform.LockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock --data-dir=%s: %w", process.config.DataDirectory, err)
	}
	process.addCleanup(lock.Close)
	_, err = fmt.Fprintf(lock, "%-20d\n", os.Getpid())
	return disk, err
}

// startMember returns once the member votes, so a node that answers polls has an intact copy of the metadata.
// It sets options.CheckMetadata.
func (process *process) startMember(ctx context.Context, options *roles.Options) error {
	config := process.config
	started, err := member.Listen(ctx, member.Options{
		NodeID: options.ID, Address: options.MetaAddress, ListenAddress: config.MetaListen, Members: config.Join,
		Directory: filepath.Join(config.DataDirectory, member.DirectoryName),
		Logger:    process.logger, Identity: process.identity, Cluster: process.cluster, RestartProcess: restartProcess,
		CheckAdmission: process.newAdmissionCheck(*options),
	})
	if err != nil {
		return err
	}
	options.CheckMetadata = started.CheckRedundancy
	// The member stops last, because closing streams needs it.
	memberContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan error, 1)
	go func() { stopped <- started.Run(memberContext) }()
	process.addCleanup(func() error {
		stop()
		return <-stopped
	})
	started.WaitUntilVoter(ctx)
	return nil
}

func (process *process) startClientServers(
	ctx context.Context, pipelineNode *roles.Node, store meta.Store,
) (err error) {
	config := process.config
	if config.hasRole(state.RoleQuery) {
		mux := http.NewServeMux()
		mux.Handle("/", httpapi.NewHandler(pipelineNode.Query(), process.newNodeRemover(pipelineNode.Query())))
		mux.Handle(tempoapi.PathPrefix, tempoapi.NewHandler(pipelineNode.Query()))
		mux.Handle(promapi.PathPrefix, promapi.NewHandler(pipelineNode.Query(), config.PromQL))
		handler := httpapi.RequireFormedCluster(newFormationCheck(store), mux)
		err = errors.Join(err, process.startHTTPServer(ctx, config.APIListen, pipelineNode.Query().ReadTeams, handler))
	}
	if config.hasRole(state.RoleCollector) {
		err = errors.Join(err, process.startReceiver(ctx, pipelineNode.Sink()))
	}
	return err
}

func (process *process) startReceiver(ctx context.Context, sink otlp.Sink) error {
	config := process.config
	poller, err := batchpoll.NewPoller(config.BatchInterval, sink.Flush)
	if err != nil {
		return err
	}
	server := receiver.New(sink, receiver.Options{
		MaxConnectionAge: config.MaxConnectionAge, MaxInFlightBytes: config.MaxInFlightBytes,
		MaxConnections: findConnectionLimit(), MaxKeepAliveConnections: findConnectionLimit() / 8 * 7,
		Guard: process.newGuard(config.OTLPHTTPListen), GRPCGuard: process.newGuard(config.OTLPGRPCListen),
		AllowedOrigins: config.CORSAllowedOrigins,
		WrapListener: func(listener net.Listener, isGRPC bool) net.Listener {
			if config.BatchInterval > 0 {
				listener = poller.WrapListener(listener)
			}
			if isGRPC {
				return process.identity.WrapClientListener(listener, security.ProtocolGRPC)
			}
			return process.identity.WrapClientListener(listener, security.ProtocolHTTP, security.ProtocolHTTP2)
		},
	})
	// The poller stops after the server, whose shutdown reads from its connections.
	pollContext, stopPolling := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		if err := poller.Run(pollContext, server.IsSaturated); err != nil {
			process.fail(fmt.Errorf("poll the OTLP connections: %w", err))
		}
	}()
	process.addCleanup(func() error {
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		defer stopPolling()
		if err := server.Shutdown(shutdownContext); err != nil {
			process.logger.Warn("closed client connections before their requests ended", "error", err)
		}
		return nil
	})
	process.monitor.AttachReceiver(server)
	return errors.Join(
		process.startServer(ctx, config.OTLPGRPCListen, server.ServeGRPC),
		process.startServer(ctx, config.OTLPHTTPListen, server.ServeOTLPHTTP))
}

// findConnectionLimit gives a server a quarter of the process's file descriptors, so clients
// cannot leave the node unable to open a segment or answer a poll.
func findConnectionLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur/4, math.MaxInt32))
}

// startHTTPServer serves handler with the node's TLS and access policy.
func (process *process) startHTTPServer(ctx context.Context, address string, readTeams httpapi.TeamSource, handler http.Handler) error {
	server := &http.Server{
		Handler:           httpapi.RestrictAccess(process.newGuard(address), readTeams, handler),
		ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(process.logger.Handler(), slog.LevelWarn),
	}
	process.addCleanup(server.Close)
	return process.startServer(ctx, address, func(listener net.Listener) error {
		// TLS is the outermost layer, because net/http recognizes it by the connection's type.
		listener = netutil.LimitListener(listener, findConnectionLimit())
		return server.Serve(process.identity.WrapClientListener(listener, security.ProtocolHTTP))
	})
}

func (process *process) startServer(ctx context.Context, address string, serve func(net.Listener) error) error {
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false) // It does not support the socket filter with which the receiver closes a listener.
	listener, err := listenConfig.Listen(context.WithoutCancel(ctx), "tcp", address)
	if err == nil {
		go func() { process.fail(fmt.Errorf("the server at %s has stopped: %w", address, serve(listener))) }()
	}
	return err
}
