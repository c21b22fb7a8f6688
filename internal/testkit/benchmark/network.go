package benchmark

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/localcluster"
)

const (
	eventRestartInterval = 100 * time.Millisecond
	maxQueuedEventCount  = 1 << 18
)

// The submatches are the local and remote ports, the process ID if ss knows it, and a byte count.
var (
	socketPattern    = regexp.MustCompile(`127\.0\.0\.1:(\d+) +127\.0\.0\.1:(\d+)(?:.*?pid=(\d+))?`)
	byteCountPattern = regexp.MustCompile(`bytes_(?:acked|received):(\d+)`)
)

// NetworkUsage holds TCP payload bytes, in both directions, since the cluster started.
type NetworkUsage struct {
	ClientBytes int64 // On the OTLP ports.
	PeerBytes   int64 // Between nodes, etcd included.
	// CrossZoneBytes is the part of PeerBytes between two zones. It omits UnknownCallerBytes, which belong to
	// connections that opened and closed between two samples.
	CrossZoneBytes, UnknownCallerBytes int64
	// BytesByLink divides PeerBytes by caller and callee, as in "collector>worker".
	BytesByLink map[string]int64
	// EventGapCount is the number of times that final counts were lost, which makes the sums too low.
	EventGapCount int64
}

type connectionKey struct{ serverPort, clientPort int }

type connectionUsage struct {
	caller    *localcluster.Node // Nil if no sample saw the calling socket in a node.
	byteCount int64
}

// networkTracker counts the bytes on the nodes' ports with the kernel's socket statistics, so it measures any
// binary. It runs ss, which lists the open sockets, and reports the final counts of each socket that closes.
type networkTracker struct {
	cluster *localcluster.Cluster
	filter  string // Selects the sockets that have a node's port at either end.
	servers map[int]*localcluster.Node

	closedLines   chan string // Output of ss that the next sample adds.
	eventGapCount atomic.Int64

	mutex       sync.Mutex // Protects the fields below.
	connections map[connectionKey]connectionUsage
	closed      NetworkUsage
}

func newNetworkTracker(cluster *localcluster.Cluster, nodes []localcluster.Node) *networkTracker {
	tracker := &networkTracker{
		cluster: cluster, servers: map[int]*localcluster.Node{}, connections: map[connectionKey]connectionUsage{},
		closed: NetworkUsage{BytesByLink: map[string]int64{}}, closedLines: make(chan string, maxQueuedEventCount),
	}
	for _, node := range nodes {
		for port := range node.Ports {
			tracker.servers[port] = &node
		}
	}
	ports := slices.Collect(maps.Keys(tracker.servers))
	tracker.filter = fmt.Sprintf("( sport >= :%[1]d and sport <= :%[2]d ) or ( dport >= :%[1]d and dport <= :%[2]d )",
		slices.Min(ports), slices.Max(ports))
	return tracker
}

// observeClosedSockets returns nil when ctx ends. A burst of events can overflow the netlink buffer of ss, which
// then exits. A connection whose event is lost keeps the count of its last sample.
func (tracker *networkTracker) observeClosedSockets(ctx context.Context) error {
	return repeatPeriodically(ctx, eventRestartInterval, func() error {
		command := exec.CommandContext(ctx, "stdbuf", "--output=L", "ss", "--events", "-tinHO", tracker.filter)
		output, err := command.StdoutPipe()
		if err = errors.Join(err, command.Start()); err != nil && ctx.Err() == nil {
			return fmt.Errorf("start ss, of iproute2: %w", err)
		}
		for lines := bufio.NewScanner(output); lines.Scan(); {
			select {
			case tracker.closedLines <- lines.Text():
			case <-ctx.Done():
			}
		}
		_ = command.Wait() // It never exits with success.
		tracker.eventGapCount.Add(1)
		return nil
	})
}

type socketStatistics struct {
	localPort, remotePort, pid int
	byteCount                  int64
}

// parseSocket leaves a field 0 if line lacks it.
func parseSocket(line string) (socket socketStatistics) {
	if match := socketPattern.FindStringSubmatch(line); match != nil {
		socket.localPort, _ = strconv.Atoi(match[1])
		socket.remotePort, _ = strconv.Atoi(match[2])
		socket.pid, _ = strconv.Atoi(match[3])
	}
	for _, match := range byteCountPattern.FindAllStringSubmatch(line, -1) {
		byteCount, _ := strconv.ParseInt(match[1], 10, 64)
		socket.byteCount += byteCount
	}
	return socket
}

func (tracker *networkTracker) addClosedSocket(line string) {
	if socket := parseSocket(line); tracker.servers[socket.localPort] != nil {
		key := connectionKey{socket.localPort, socket.remotePort}
		tracker.addConnection(&tracker.closed, key, connectionUsage{tracker.connections[key].caller, socket.byteCount})
		delete(tracker.connections, key)
	}
}

// addOpenSocket takes a connection's byte count from its accepting socket, and its caller from the other one.
func (tracker *networkTracker) addOpenSocket(line string, nodesByPID map[int]*localcluster.Node) {
	socket := parseSocket(line)
	if tracker.servers[socket.localPort] != nil {
		key := connectionKey{socket.localPort, socket.remotePort}
		tracker.connections[key] = connectionUsage{tracker.connections[key].caller, socket.byteCount}
	} else if socket.pid != 0 && tracker.servers[socket.remotePort] != nil {
		key := connectionKey{socket.remotePort, socket.localPort}
		tracker.connections[key] = connectionUsage{nodesByPID[socket.pid], tracker.connections[key].byteCount}
	}
}

func (tracker *networkTracker) addConnection(usage *NetworkUsage, key connectionKey, connection connectionUsage) {
	server, callerRole := tracker.servers[key.serverPort], "unknown"
	calleeRole := server.Roles[0]
	switch protocol := server.Ports[key.serverPort]; {
	case protocol == localcluster.ProtocolOTLP:
		usage.ClientBytes += connection.byteCount
		return
	case connection.caller == server:
		return
	case protocol == localcluster.ProtocolEtcd:
		calleeRole = "etcd"
	}
	if connection.caller == nil {
		usage.UnknownCallerBytes += connection.byteCount
	} else {
		callerRole = connection.caller.Roles[0]
		if connection.caller.Zone != server.Zone {
			usage.CrossZoneBytes += connection.byteCount
		}
	}
	usage.PeerBytes += connection.byteCount
	usage.BytesByLink[callerRole+">"+calleeRole] += connection.byteCount
}

func (tracker *networkTracker) measureUsage(ctx context.Context) (NetworkUsage, error) {
	nodesByPID := map[int]*localcluster.Node{}
	for _, node := range tracker.servers {
		nodesByPID[tracker.cluster.FindProcess(node.ID)] = node
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	// These sockets closed before the list is taken, so no connection counts twice.
	for len(tracker.closedLines) > 0 {
		tracker.addClosedSocket(<-tracker.closedLines)
	}
	output, err := exec.CommandContext(context.WithoutCancel(ctx), "ss", "-tinpHO", tracker.filter).Output()
	if err != nil {
		return NetworkUsage{}, fmt.Errorf("run ss, of iproute2: %w", err)
	}
	for line := range strings.Lines(string(output)) {
		tracker.addOpenSocket(line, nodesByPID)
	}
	return tracker.sumConnections(), nil
}

func (tracker *networkTracker) sumConnections() NetworkUsage {
	usage := tracker.closed
	usage.BytesByLink, usage.EventGapCount = maps.Clone(usage.BytesByLink), tracker.eventGapCount.Load()
	for key, connection := range tracker.connections {
		tracker.addConnection(&usage, key, connection)
	}
	return usage
}

// fetchPeerBytesByMethod sums spanfold_peer_bytes_total over the nodes that answer and export it.
// Releases up to 0.4.0 do not say which bytes cross zones.
func (current *measurement) fetchPeerBytesByMethod(ctx context.Context) (total, acrossZones map[string]int64) {
	total, acrossZones = map[string]int64{}, map[string]int64{}
	for _, node := range current.nodes {
		// A fault may still be in effect on the node.
		_ = current.readMonitorPath(ctx, &node, "/metrics", requestTimeout, func(body io.Reader) error {
			parser := expfmt.NewTextParser(model.UTF8Validation)
			families, err := parser.TextToMetricFamilies(body)
			for _, metric := range families["spanfold_peer_bytes_total"].GetMetric() {
				labels := map[string]string{}
				for _, label := range metric.GetLabel() {
					labels[label.GetName()] = label.GetValue()
				}
				byteCount := int64(metric.GetCounter().GetValue())
				total[labels["method"]] += byteCount
				if labels["crosses_zone"] == "true" {
					acrossZones[labels["method"]] += byteCount
				}
			}
			return err
		})
	}
	return total, acrossZones
}
