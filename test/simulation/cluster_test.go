package simulation_test

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

// machine is a node across its restarts.
type machine struct {
	id          string
	address     string // Empty for the ID.
	roles       []string
	disk        *simulation.Disk
	clockOffset time.Duration
	zone        string
	host        string // Empty for the ID.
	// checkCommit, unless nil, precedes each of the node's commits, and fails it by returning an error.
	checkCommit func(*simulation.Process) error
	// isReduceSlow keeps the node's flushes from finishing, while it does everything else on time.
	isReduceSlow bool
	// areRuleSetsUnreadable fails the node's reads of rule sets, as timeouts on a slow link do.
	areRuleSetsUnreadable bool
	// slowStep, unless empty, is a step whose commits this node does not send.
	slowStep state.Kind
	// streamConflictCount is the number of its next commits of a stream's record that fail with a conflict.
	streamConflictCount int
	// streamCommitError, unless nil, is returned in place of those conflicts.
	streamCommitError error
	process           *simulation.Process // Nil while the node is down.
	node              *roles.Node
	// cpuSample, unless nil, replaces the samples of the node's CPU probe.
	cpuSample *platform.CPUSample
	// isReserved is true while a fault controls the machine's process.
	isReserved bool
}

// cluster is one simulated run.
type cluster struct {
	*simulation.World
	network       *simulation.Network
	meta          *simulation.MetaStore
	settings      state.Settings
	retention     state.Retention
	flushDelay    time.Duration // From a request to the end of its batch.
	maxCloseBytes int64
	largeRules    merge.LargeRuleOptions
	// drawExtraRules, unless nil, returns further groups for applyRandomRules.
	drawExtraRules func() []string
	// drawExportFilter, unless nil, returns the end of the filters of applyNewVersions. It must not change their results.
	drawExportFilter func() string
	// newDestinations returns the export destinations of a process that starts.
	newDestinations func(*simulation.Process) export.Destinations
	bucket          *bucket // Nil without object storage.
	// binding is that of the nodes that start. It is nil unless a test copies the cluster.
	binding *clusterid.Binding
	// workerStartCount is the number of worker processes so far, each of which has at most one writer ID.
	workerStartCount int
	// relaysAllPolls makes the nodes that start use relays in a cluster of any size.
	relaysAllPolls bool
	// logOutput, unless nil, receives the logs of the nodes that start.
	logOutput io.Writer
	// driver runs the clients, the faults and the checks.
	driver *simulation.Process
	// machines are the targets of faults. The query node is not one of them.
	machines     []*machine
	queryMachine *machine
	history      *verify.History
	machineCount int
	// runningCount is the number of unfinished clients and faults.
	runningCount int
	// longFaultCount is the number of active faults that may outlast a timeout of waitUntil, which starts after them.
	longFaultCount int
	failures       []error
}

// minRelayedNodeCount makes workers relay the polls in the largest clusters of these tests.
const minRelayedNodeCount = 64

func newCluster(seed uint64) *cluster { return newClusterWithHold(seed, state.DefaultHold) }

func newClusterWithHold(seed uint64, hold time.Duration, overrides ...func(*state.Settings)) *cluster {
	world := simulation.NewWorld(seed)
	created := &cluster{World: world, network: simulation.NewNetwork(world), meta: &simulation.MetaStore{}, driver: world.NewProcess()}
	created.settings = state.Settings{
		Window: drawElement(created, 5*time.Second, 10*time.Second), Lateness: drawElement(created, 5*time.Second, 20*time.Second, time.Minute),
		Hold: hold, MaxClockSkew: time.Minute,
		FlushInterval: drawElement(created, 2*time.Second, 10*time.Second, 10*time.Second),
		TraceMemory:   drawElement(created, 10*time.Second, 15*time.Minute), SampleRatio: 0.03, PartitionCount: drawElement(created, 1, 2, 3),
	}
	for _, override := range overrides {
		override(&created.settings)
	}
	created.maxCloseBytes = int64(seed%2) << 20 // An even seed finalizes every stream with a backlog.
	created.retention = state.Retention{TraceRetention: time.Hour, SpanRetention: time.Hour, ResultRetention: 2 * time.Hour}
	created.newDestinations = func(*simulation.Process) export.Destinations { return export.Destinations{} }
	created.history = verify.NewHistory(verify.Options{Concurrency: 1, Hold: hold, TraceMemory: created.settings.TraceMemory})
	for range drawElement(created, 1, 2, 3, 4) {
		created.addMachine(state.RoleCollector)
	}
	for range drawElement(created, 3, 3, 4) {
		created.addMachine(drawElement(created, []string{state.RoleWorker}, []string{state.RoleWorker}, []string{state.RoleWorker, state.RoleCollector})...)
	}
	created.queryMachine = &machine{id: "query", roles: []string{state.RoleQuery}, disk: simulation.NewDisk(world)}
	created.startNode(created.queryMachine)
	return created
}

func drawElement[Element any](cluster *cluster, elements ...Element) Element {
	return elements[cluster.Random.IntN(len(elements))]
}

func (cluster *cluster) addMachine(roles ...string) {
	added := &machine{id: fmt.Sprint(roles[0], "-", cluster.machineCount), roles: roles, disk: simulation.NewDisk(cluster.World)}
	cluster.machineCount++
	cluster.machines = append(cluster.machines, added)
	cluster.startNode(added)
}

func (cluster *cluster) listMachines(role string) []*machine {
	return slices.DeleteFunc(slices.Clone(cluster.machines), func(candidate *machine) bool { return !slices.Contains(candidate.roles, role) })
}

func (cluster *cluster) newLogger(source string) *slog.Logger {
	output := cluster.logOutput
	if output == nil && !*printLog {
		return slog.New(slog.DiscardHandler)
	} else if output == nil {
		output = os.Stdout
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, cluster.Elapsed().Round(time.Millisecond))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{ReplaceAttr: replaceTime})).With("source", source)
}

func (cluster *cluster) startNode(target *machine) {
	process, address := cluster.NewProcess(), cmp.Or(target.address, target.id)
	process.ClockOffset = target.clockOffset
	if slices.Contains(target.roles, state.RoleWorker) {
		cluster.workerStartCount++
	}
	endpoint := cluster.network.Attach(process, address)
	endpoint.NodeID = target.id
	options := roles.Options{
		MinRelayedNodeCount: minRelayedNodeCount,
		ID:                  target.id, Address: address, Host: cmp.Or(target.host, target.id),
		Roles: target.roles, Settings: cluster.settings, Destinations: fixedDestinations(cluster.newDestinations(process)),
		Limits:    roles.Limits{MaxBacklogBytes: 1 << 20, MaxCloseBytes: cluster.maxCloseBytes, DiskHeadroomBytes: 1 << 20, Retention: cluster.retention},
		Scheduler: process, Disk: target.disk.Mount(process), Network: endpoint, Meta: cluster.meta.Connect(endpoint), Logger: cluster.newLogger(target.id),
	}
	options.Zone, options.Network = target.zone, slowReduceNetwork{endpoint, target, process}
	options.SampleCPU = func() platform.CPUSample {
		if target.cpuSample != nil {
			return *target.cpuSample
		}
		return process.SampleCPU()
	}
	if cluster.relaysAllPolls {
		options.MinRelayedNodeCount = 1
	}
	options.Meta = slowStepStore{unreadableSetStore{options.Meta, target}, target, process}
	if cluster.bucket != nil {
		options.Bucket, options.UploadAge = bucketClient{cluster: cluster, process: process}, cluster.bucket.uploadAge
	}
	options.Limits.LargeRules, options.Cluster = cluster.largeRules, cluster.binding
	node := roles.NewNode(options)
	target.process, target.node = process, node
	process.Go(func() {
		if err := node.Start(); err != nil { // A supervisor restarts a process that exits.
			cluster.Schedule(time.Second, func() {
				if target.process == process {
					target.killNode()
					cluster.startNode(target)
				}
			})
		}
	})
}

func (target *machine) killNode() {
	if target.process != nil {
		target.process.Kill()
		target.process, target.node = nil, nil
	}
}

func (cluster *cluster) getQueryService() *query.Service { return cluster.queryMachine.node.Query() }

func (cluster *cluster) sleep(duration time.Duration) { platform.Sleep(cluster.driver, duration) }

// startActivity runs a client or a fault after delay.
func (cluster *cluster) startActivity(delay time.Duration, run func()) {
	cluster.runningCount++
	cluster.driver.Go(func() {
		cluster.sleep(delay)
		run()
		cluster.runningCount--
	})
}

// waitUntil polls check until it returns nil, and records a failure after timeout.
func (cluster *cluster) waitUntil(timeout time.Duration, check func() error) bool {
	deadline := cluster.Elapsed() + timeout
	for err := check(); err != nil; err = check() {
		if cluster.longFaultCount > 0 {
			deadline = cluster.Elapsed() + timeout
		} else if cluster.Elapsed() > deadline {
			cluster.failures = append(cluster.failures, fmt.Errorf("after waiting %s until %s: %w", timeout, cluster.Elapsed(), err))
			return false
		}
		cluster.sleep(time.Second)
	}
	return true
}

// runToCompletion runs scenario, stops all processes and returns the recorded failures.
func (cluster *cluster) runToCompletion(scenario func(*cluster)) []error {
	cluster.Run(cluster.driver, func() { scenario(cluster) })
	for _, target := range append(cluster.machines, cluster.queryMachine) {
		target.killNode()
	}
	cluster.driver.Kill()
	return cluster.failures
}
