// Package roles starts the roles of one node, and connects the steps of internal/pipeline that each role runs.
package roles

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/rawbudget"
	"github.com/spanfold/spanfold/internal/pipeline/reduce"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	registrationRetryDelay = 250 * time.Millisecond
	// registrationWarningInterval exceeds the time in which meta nodes that start together elect a leader.
	registrationWarningInterval = 15 * time.Second
	// fallbackInterval is the interval of loops that a poll or a snapshot normally wakes.
	fallbackInterval = 3 * state.Tick
	stopTimeout      = 5 * time.Second
	// problemDelay is how long a loop fails before the node's status reports it.
	problemDelay = 5 * time.Second
)

// Node is one process of the cluster.
type Node struct {
	// RequestRestart, unless nil, replaces the process by a new one. It is set before Start.
	RequestRestart func(cause error)

	environment *state.Environment
	confirmID   func(meta.Store) (string, error)
	limits      Limits
	// flagSettings is Options.Settings, and defaultedSettings is Options.DefaultedSettings.
	flagSettings      state.Settings
	defaultedSettings []string
	exports           exportSet
	bucket            object.Bucket
	uploadAge         time.Duration
	disk              platform.Disk
	monitor           *transport.Monitor
	loops             *platform.LoopGroup
	queries           *query.Service
	isStopping        atomic.Bool
	// checkMetadata is Options.CheckMetadata.
	checkMetadata func() error
	// describeProcess is Options.DescribeProcess.
	describeProcess func() (pid, goroutineCount int)
	// sampleCPU is Options.SampleCPU.
	sampleCPU func() platform.CPUSample
	// defersCopies is that field of the latest poll.
	defersCopies atomic.Bool
	// isRunning is set once Start has written the fields below.
	isRunning atomic.Bool

	holder      *object.Holder
	objects     *object.Client
	streams     *stream.Store
	digests     *digest.Server
	closeLoop   *platform.Loop
	diskMonitor *diskMonitor
	collector   *collector // Nil without the collector role.
	worker      *worker    // Nil without the worker role.
	// isFormerWorker is true for a node that has files of objects but lacks the worker role.
	isFormerWorker bool
	// diskEpochs is the node's record from before its registration.
	diskEpochs state.DiskEpochs
	// checkedRevision is that of the view at the previous checkRegistration.
	checkedRevision meta.Revision
}

// NewNode returns a node that has not joined the cluster yet.
func NewNode(options Options) *Node {
	monitor, catalog := transport.NewMonitor(options.Network, options.Scheduler), state.OpenCatalog(options.Meta)
	environment := &state.Environment{
		Self:     state.Node{Process: state.Process{ID: options.ID, Address: options.Address}, Roles: options.Roles, Host: options.Host, MachineID: options.MachineID, Zone: options.Zone, MetaAddress: options.MetaAddress},
		Settings: options.Settings, Scheduler: options.Scheduler, Network: monitor, Meta: catalog, Catalog: catalog, Logger: options.Logger,
		Cluster: cmp.Or(options.Cluster, &clusterid.Binding{}), MinRelayedNodeCount: options.MinRelayedNodeCount,
	}
	environment.Self.Versions, environment.Self.Release = cmp.Or(options.Versions, state.GetSupportedVersions()), options.Release
	if environment.Self.HasRole(state.RoleWorker) {
		environment.Self.Retention = options.Limits.Retention
	}
	if options.MetaAddress != "" && options.Limits.DiskHeadroomBytes >= 0 { // Start refuses a negative value.
		options.Limits.DiskHeadroomBytes = max(options.Limits.DiskHeadroomBytes, minMetaHeadroomBytes)
	}
	return &Node{
		environment: environment, limits: options.Limits, disk: options.Disk, monitor: monitor,
		loops: platform.NewLoopGroup(options.Scheduler, options.Logger), queries: query.NewService(environment, options.Limits.MemoryBytes),
		bucket: options.Bucket, uploadAge: options.UploadAge, confirmID: options.ConfirmID,
		flagSettings: options.Settings, defaultedSettings: options.DefaultedSettings, exports: exportSet{opener: options.Destinations},
		checkMetadata: options.CheckMetadata, describeProcess: options.DescribeProcess, sampleCPU: options.SampleCPU,
	}
}

// Start registers the process and starts its roles. It waits for the metadata store until Stop is called.
func (node *Node) Start() error {
	environment := node.environment
	if err := errors.Join(environment.Settings.Validate(), node.limits.Validate()); err != nil {
		return err
	}
	warningTime := environment.Scheduler.Uptime() + registrationWarningInterval
	for err := node.registerSelf(); err != nil; err = node.registerSelf() {
		if IsRegistrationRefused(err) || node.isStopping.Load() {
			return err
		}
		if !errors.Is(err, meta.ErrConflict) {
			if uptime := environment.Scheduler.Uptime(); uptime >= warningTime {
				environment.Logger.Warn("waiting for the metadata store", "error", err)
				warningTime = uptime + registrationWarningInterval
			}
			platform.Sleep(environment.Scheduler, registrationRetryDelay)
		}
	}
	failpoint.Reach(failpoint.NodeRegistered)
	if err := node.openStorage(); err != nil {
		return err
	}
	if environment.Self.HasRole(state.RoleWorker) || environment.Self.HasRole(state.RoleQuery) {
		environment.Follower = state.StartFollower(environment, node.loops)
	}
	node.loops.Start("check links", transport.LinkCheckInterval, func() error {
		node.monitor.CheckLinks(environment.View.Get().IsUnreachable)
		return nil
	})
	node.closeLoop = node.loops.Start("close streams", fallbackInterval, node.closeFrozenStreams)
	node.loops.Start("truncate streams", fallbackInterval, func() error {
		node.digests.EvictIdleCaches()
		return node.streams.DeleteConsumedSegments()
	})
	node.loops.Start("advance the disk's epoch", diskEpochInterval, node.advanceDiskEpoch).Wake()
	node.diskMonitor = startDiskMonitor(environment.Scheduler, node.loops, node.holder)
	if environment.Self.HasRole(state.RoleCollector) {
		node.collector = startCollector(node)
	}
	if environment.Self.IsOnlyCollector() {
		node.loops.Start("check registration", registrationCheckInterval, node.checkRegistration)
	}
	node.queries.Start(node.objects, node.digests)
	if environment.Self.HasRole(state.RoleWorker) {
		node.worker = startWorker(node)
	}
	polling.ServePolls(environment.Network, node.handlePoll)
	rawbudget.ServeUsage(environment, func() rawbudget.Usage {
		return node.sumRawUsage((*reduce.Reducer).GetRawUsage)
	})
	node.isRunning.Store(true)
	return nil
}

func (node *Node) registerSelf() error {
	if node.confirmID != nil {
		id, err := node.confirmID(node.environment.Meta)
		if err != nil {
			return err
		}
		node.environment.Self.ID = id
	}
	if err := inheritRetention(node.environment, node.limits.DefaultedRetention); err != nil {
		return err
	}
	settings, err := node.adoptSettings()
	if err != nil {
		return err
	}
	if err := node.prepareExports(settings); err != nil {
		return err
	}
	node.environment.Self.DiskID, err = getOrCreateDiskID(node.disk, node.environment.Scheduler.GenerateRandom())
	if err != nil {
		return fmt.Errorf("identify the data directory: %w", err)
	}
	if err := node.replaceRolledBackDiskID(); err != nil {
		return fmt.Errorf("check the data directory for a rollback: %w", err)
	}
	return registerProcess(node.environment)
}

// openStorage opens the objects whatever the roles are, so the workers can fetch the copies of a former worker.
func (node *Node) openStorage() error {
	directory, err := node.disk.OpenSubdirectory(ObjectDirectory)
	if err != nil {
		return err
	}
	if node.holder, err = object.OpenHolder(node.environment, directory, node.limits.DiskHeadroomBytes); err != nil {
		return err
	}
	if !node.environment.Self.HasRole(state.RoleWorker) {
		fileNames, err := directory.List()
		if err != nil {
			return err
		}
		node.isFormerWorker = len(fileNames) > 0
	}
	node.objects = object.NewClient(node.environment, node.holder)
	node.objects.SetBucket(node.bucket)
	directory, err = node.disk.OpenSubdirectory(StreamDirectory)
	if err != nil {
		return err
	}
	if node.streams, err = stream.OpenStore(node.environment, node.holder.LimitDirectory(directory), node.objects); err != nil {
		return err
	}
	node.digests = digest.NewServer(node.environment, node.streams)
	return nil
}

func (node *Node) closeFrozenStreams() error {
	if node.defersCopies.Load() {
		return node.streams.CloseFrozenStreams(stream.CopyOverdue)
	}
	return node.streams.CloseFrozenStreams(node.limits.MaxCloseBytes)
}

func (node *Node) handlePoll(poll state.Poll) (*state.Report, error) {
	environment := node.environment
	if poll.Incarnation != environment.Self.Incarnation {
		return nil, fmt.Errorf("poll is for incarnation %d, received by %d", poll.Incarnation, environment.Self.Incarnation)
	}
	environment.View.Update(poll.View)
	environment.Clock.ObserveTime(environment.View.Get().ClusterTime, environment.Scheduler.Uptime())
	node.defersCopies.Store(poll.DefersCopies)
	if node.streams.ApplyPoll(&poll) {
		node.closeLoop.Wake()
	}
	report := &state.Report{
		Incarnation: poll.Incarnation, WallTime: environment.Scheduler.Now().Unix(),
		BrokenLinks: node.monitor.ListBrokenLinks(), IsStopping: node.isStopping.Load(),
	}
	report.TeamUsage = environment.TeamUsage.BuildReport(poll.Teams.AcknowledgedSequence, environment.Scheduler.Uptime())
	if node.describeProcess != nil {
		report.PID, report.GoroutineCount = node.describeProcess()
	}
	report.BrokenLinks = slices.DeleteFunc(report.BrokenLinks, func(target string) bool {
		id, _ := transport.ParseTarget(target)
		return poll.View.IsUnreachable(id)
	})
	node.diskMonitor.fillReport(report)
	api.AddRemedies(report.Problems, node.formatDiskRemedy())
	if node.checkMetadata != nil {
		if err := node.checkMetadata(); err != nil {
			report.MetadataProblem = err.Error()
		}
	}
	for _, failure := range node.loops.ListFailures(problemDelay) {
		report.Problems = append(report.Problems, node.describeLoopFailure(failure))
	}
	if node.collector != nil {
		node.collector.handlePoll(&poll, report)
	}
	if node.worker != nil {
		node.worker.fillReport(report)
	}
	return report, nil
}

// Stop closes the node's owned and replicated streams, so nothing waits for it, and ends its loops.
func (node *Node) Stop() {
	node.isStopping.Store(true)
	node.loops.Stop(0)
	if !node.isRunning.Load() {
		return
	}
	if node.collector != nil {
		node.collector.appender.Stop()
	}
	node.streams.FreezeAll()
	defer node.exports.closeDestinations()
	defer node.loops.Stop(stopTimeout)
	retrier := newStopRetrier(node.environment)
	if err := retrier.runStep(func() error { return node.streams.CloseFrozenStreams(stream.CopyAll) }); err != nil {
		node.environment.Logger.Warn("streams stay open until their other replica closes them, or this node returns", "error", err)
	} else if err := retrier.runStep(node.deregisterCollector); err != nil {
		node.environment.Logger.Warn("this collector stays registered", "error", err)
	}
}

// Query returns the node's query service.
func (node *Node) Query() *query.Service { return node.queries }

// Sink returns the node as the destination of OTLP requests.
func (node *Node) Sink() otlp.Sink { return node }

// Submit implements otlp.Sink.
func (node *Node) Submit(request []byte, complete otlp.Completion) {
	if !node.isRunning.Load() || node.collector == nil {
		complete(otlp.Outcome{}, errors.New("this node is not a running collector"))
		return
	}
	node.collector.submitRequest(request, complete)
}

// Flush implements otlp.Sink.
func (node *Node) Flush() {
	if node.isRunning.Load() && node.collector != nil {
		node.collector.ingester.Flush()
	}
}

// checkAccepting returns the reason for backpressure, if there is one.
func (node *Node) checkAccepting() error {
	if err := cmp.Or(node.diskMonitor.checkNotFull(), node.diskMonitor.checkNotFailing()); err != nil {
		return err
	}
	if refusal := node.environment.View.Get().Refusal; refusal != "" || node.isStopping.Load() {
		return errors.New(cmp.Or(refusal, "this collector is stopping"))
	}
	collector := node.collector
	return cmp.Or(collector.appender.CheckCapacity(node.limits.MaxBacklogBytes), collector.ingester.CheckPollAge(),
		collector.limiter.CheckBacklogAge())
}
