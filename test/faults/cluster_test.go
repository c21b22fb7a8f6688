package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	roleCollector, roleWorker, roleQuery, roleMeta = "collector", "worker", "query", "meta"
	anyRole                                        = ""

	window, lateness = 5 * time.Second, 40 * time.Second
	pollInterval     = 250 * time.Millisecond
	// operationTimeout bounds a stop, a drain, a removal and the return to redundancy.
	operationTimeout = 2 * time.Minute
)

// Offsets from the base port. Every node has its own address, and the same ports.
const (
	apiPortOffset = iota
	internalPortOffset
	grpcPortOffset
	httpPortOffset
	debugPortOffset
	metaPortOffset
)

// layouts holds the roles of each initial node. The seed selects one layout.
var layouts = [][]string{
	append(slices.Repeat([]string{"collector,worker,query,meta"}, 3), "collector"),
	slices.Repeat([]string{"collector", "worker,query,meta"}, 3),
	slices.Repeat([]string{"collector", "worker,query", "meta"}, 3),
}

// process is one run of a node.
type process struct {
	*os.Process
	isExitExpected atomic.Bool
	exited         chan struct{}
}

type node struct {
	id, roles, host, dataDirectory string
	basePort                       int
	client                         *api.Client
	process                        atomic.Pointer[process]
}

func (node *node) hasRole(role string) bool { return strings.Contains(node.roles, role) }

func (node *node) formatAddress(portOffset int) string {
	return fmt.Sprint(node.host, ":", node.basePort+portOffset)
}

// cluster is a set of processes whose membership changes. Its methods may be called from any goroutine.
type cluster struct {
	t *testing.T
	// ctx ends when the test cannot continue.
	ctx                   context.Context
	cancel                context.CancelFunc
	executable, directory string
	nodeFlags             []string // Additional flags of all nodes.
	workerFlags           []string // Additional flags of the nodes with the worker and query roles.
	basePort              int
	tasks                 sync.WaitGroup
	createdNodeCount      atomic.Int64
	partitionCount        atomic.Int64
	isFaultActive         atomic.Bool

	mutex sync.Mutex
	nodes []*node
}

// startCluster numbers the nodes, and so their addresses, from nodeNumberOffset + 1.
func startCluster(t *testing.T, nodeNumberOffset int64, layout, nodeFlags, workerFlags []string) *cluster {
	started := &cluster{t: t, executable: *executablePath, directory: *outputDirectory, nodeFlags: nodeFlags, workerFlags: workerFlags}
	started.createdNodeCount.Store(nodeNumberOffset)
	started.ctx, started.cancel = context.WithCancel(t.Context())
	t.Cleanup(started.tasks.Wait) // The end of ctx kills the processes.
	var err error
	started.basePort, err = localcluster.FindFreeBasePort()
	started.requireNoError(err)
	for _, roles := range layout {
		started.addNode(roles)
	}
	started.startNodes(started.listNodes(anyRole)...)
	return started
}

func (cluster *cluster) logEvent(format string, arguments ...any) {
	cluster.t.Helper()
	cluster.t.Log(time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

// requireNoError ends the calling goroutine and the run if err is not nil. Only the first error is reported.
func (cluster *cluster) requireNoError(err error) {
	cluster.t.Helper()
	if err == nil {
		return
	}
	if cluster.ctx.Err() == nil {
		cluster.t.Error(time.Now().Format(time.TimeOnly), err)
	}
	cluster.cancel()
	runtime.Goexit()
}

func (cluster *cluster) sleepFor(duration time.Duration) {
	cluster.requireNoError(load.SleepUntil(cluster.ctx, time.Now().Add(duration)))
}

// waitUntil polls check until it succeeds, and returns its last error after timeout.
func (cluster *cluster) waitUntil(timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; cluster.sleepFor(pollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %s: %w", timeout, err)
		}
	}
}

// startLoop calls step after each interval, with each query node in turn. stop waits for the current call.
func (cluster *cluster) startLoop(interval time.Duration, step func(server *node)) (stop func()) {
	ctx, cancel := context.WithCancel(cluster.ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for index := 0; load.SleepUntil(ctx, time.Now().Add(interval)) == nil; index++ {
			servers := cluster.listNodes(roleQuery)
			step(servers[index%len(servers)])
		}
	})
	cluster.t.Cleanup(loop.Wait)
	return func() {
		cancel()
		loop.Wait()
	}
}

func (cluster *cluster) listNodes(role string) []*node {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(cluster.nodes), func(other *node) bool { return !other.hasRole(role) })
}

// addNode adds a node that is not started yet.
func (cluster *cluster) addNode(roles string) *node {
	number := int(cluster.createdNodeCount.Add(1))
	id := fmt.Sprint(strings.Split(roles, ",")[0], "-", number)
	added := &node{id: id, roles: roles, host: cluster.createHost(id, number), dataDirectory: filepath.Join(cluster.directory, "data", id), basePort: cluster.basePort}
	added.client = api.NewClient("http://" + added.formatAddress(apiPortOffset))
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.nodes = append(cluster.nodes, added)
	return added
}

func (cluster *cluster) deleteNode(target *node) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.nodes = excludeNodes(cluster.nodes, target)
}

func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(other *node) bool { return slices.Contains(excluded, other) })
}

func (cluster *cluster) listMetaAddresses() []string {
	var addresses []string
	for _, member := range cluster.listNodes(roleMeta) {
		addresses = append(addresses, member.formatAddress(metaPortOffset))
	}
	return addresses
}

func (cluster *cluster) formatJoinFlag() string {
	return "--join=" + strings.Join(cluster.listMetaAddresses(), ",")
}

func (cluster *cluster) startNodes(targets ...*node) {
	for _, target := range targets {
		arguments := []string{
			cluster.executable, "node", "--id=" + target.id, "--roles=" + target.roles, "--data-dir=" + target.dataDirectory, cluster.formatJoinFlag(),
			"--window=" + window.String(), "--lateness=" + lateness.String(), "--insecure",
			"--api-listen=" + target.formatAddress(apiPortOffset), "--listen=" + target.formatAddress(internalPortOffset),
			"--otlp-grpc-listen=" + target.formatAddress(grpcPortOffset), "--otlp-http-listen=" + target.formatAddress(httpPortOffset),
			"--monitor-listen=" + target.formatAddress(debugPortOffset), "--meta-listen=" + target.formatAddress(metaPortOffset),
		}
		if arguments = append(arguments, cluster.nodeFlags...); target.hasRole(roleWorker) {
			arguments = append(arguments, cluster.workerFlags...)
		}
		if *isInNamespace {
			arguments = append([]string{"ip", "netns", "exec", target.id}, arguments...)
		}
		log, err := os.OpenFile(filepath.Join(cluster.directory, target.id+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		cluster.requireNoError(err)
		command := newChildCommand(cluster.ctx, arguments, log)
		cluster.requireNoError(errors.Join(command.Start(), log.Close()))
		started := &process{Process: command.Process, exited: make(chan struct{})}
		target.process.Store(started)
		cluster.tasks.Go(func() {
			defer close(started.exited)
			if err := command.Wait(); !started.isExitExpected.Load() || command.ProcessState.ExitCode() > 0 {
				cluster.requireNoError(errors.Join(fmt.Errorf("%s has exited unexpectedly: see %s", target.id, log.Name()), err))
			}
		})
	}
}

// newChildCommand returns a command that is killed when ctx or this process ends.
func newChildCommand(ctx context.Context, arguments []string, log *os.File) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (cluster *cluster) signalNodes(signal syscall.Signal, targets ...*node) {
	for _, target := range targets {
		cluster.requireNoError(target.process.Load().Signal(signal))
	}
}

// stopNodes signals all targets, and then waits for them to exit.
func (cluster *cluster) stopNodes(signal syscall.Signal, targets ...*node) {
	for _, target := range targets {
		target.process.Load().isExitExpected.Store(true)
	}
	cluster.signalNodes(signal, targets...)
	for _, target := range targets {
		select {
		case <-target.process.Load().exited:
		case <-time.After(operationTimeout):
			cluster.requireNoError(fmt.Errorf("%s is running %s after signal %d", target.id, operationTimeout, signal))
		}
	}
}

// runNodeCommand runs "spanfold node verb" for target through another node's API. Like an operator,
// it repeats a command that fails.
func (cluster *cluster) runNodeCommand(verb string, target *node, flags ...string) {
	ctx, cancel := context.WithTimeout(cluster.ctx, operationTimeout+time.Minute)
	defer cancel()
	server := excludeNodes(cluster.listNodes(roleQuery), target)[0]
	arguments := append([]string{cluster.executable, "node", verb, target.id, "--api=http://" + server.formatAddress(apiPortOffset)}, flags...)
	cluster.requireNoError(cluster.waitUntil(operationTimeout, func() error { return runCommand(ctx, arguments...) }))
}

// waitUntilRedundant returns a status in which exactly the current processes are live, and another disk may fail.
func (cluster *cluster) waitUntilRedundant() (status api.Status) {
	cluster.requireNoError(cluster.waitUntil(operationTimeout, func() (err error) {
		if status, err = cluster.fetchStatus(cluster.listNodes(roleQuery)[0]); err != nil {
			return err
		}
		nodes := cluster.listNodes(anyRole)
		isRedundant := status.Redundant && len(status.Nodes) == len(nodes)
		for _, expected := range nodes {
			isRedundant = isRedundant && slices.ContainsFunc(status.Nodes, func(actual api.Node) bool {
				return actual.Live && actual.PID == expected.process.Load().Pid && actual.Accepting == expected.hasRole(roleCollector)
			})
		}
		if !isRedundant {
			return fmt.Errorf("expected a redundant cluster of %d live nodes, actual status %+v", len(nodes), status)
		}
		return nil
	}))
	return status
}

func (cluster *cluster) fetchStatus(server *node) (api.Status, error) {
	ctx, cancel := context.WithTimeout(cluster.ctx, queryTimeout)
	defer cancel()
	return server.client.GetStatus(ctx)
}
