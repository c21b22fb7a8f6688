package localcluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	defaultBasePort = 9480
	maxMetaCount    = 3
	// A worker's ports are: API, calls between nodes, then those of its etcd member.
	workerPortCount = 2 + meta.MemberPortCount
	// A collector's ports are: calls between nodes, monitoring, OTLP over gRPC, OTLP over HTTP.
	collectorPortCount = 4
	// Free ranges are searched in blocks of portBlockSize.
	firstSearchedPort, searchedBlockCount, portBlockSize = 10000, 200, 100
)

// Description is the content of cluster.json.
type Description struct {
	API   string `json:"api"`
	Nodes []Node `json:"nodes"`
}

// Node describes one process.
type Node struct {
	ID            string   `json:"id"`
	Roles         []string `json:"roles"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
	LogPath       string   `json:"log"`
	OTLPGRPC      string   `json:"otlp_grpc,omitempty"`
	OTLPHTTP      string   `json:"otlp_http,omitempty"`
	API           string   `json:"api,omitempty"`
	Monitor       string   `json:"monitor"` // HOST:PORT, as in a target of Prometheus.
	Zone          string   `json:"zone,omitempty"`
	// Ports holds the ports at which the node receives spans, or calls from other nodes.
	Ports map[int]Protocol `json:"-"`
}

// Protocol is what a port serves.
type Protocol int

// The protocols of Node.Ports.
const (
	ProtocolOTLP Protocol = iota
	ProtocolTransport
	ProtocolEtcd
)

// FormatGRPCURL returns the URL of a collector's OTLP/gRPC port.
func (planned *Node) FormatGRPCURL() string {
	if strings.HasPrefix(planned.OTLPHTTP, "https:") {
		return "grpcs://" + planned.OTLPGRPC
	}
	return "grpc://" + planned.OTLPGRPC
}

func formatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// reserveBlock keeps other searches, in any process, away from a block of ports until its nodes have
// had time to start. The reservation is the UDP port with the block's first number.
func reserveBlock(port int) bool {
	reservation, err := new(net.ListenConfig).ListenPacket(context.Background(), "udp", formatAddress(port))
	if err == nil {
		time.AfterFunc(startTimeout, func() { _ = reservation.Close() })
	}
	return err == nil
}

// readFirstEphemeralPort returns 0 on a system without procfs.
func readFirstEphemeralPort() (port int) {
	portRange, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(portRange), &port)
	return port
}

// shuffleBlocks returns the first block of each range of blockCount. Those below firstEphemeralPort come first,
// because any connection can take an ephemeral port while its node restarts.
func shuffleBlocks(blockCount, firstEphemeralPort int) []int {
	var lowBlocks, highBlocks []int
	for _, block := range rand.Perm(max(searchedBlockCount+1-blockCount, 0)) {
		if firstSearchedPort+(block+blockCount)*portBlockSize <= firstEphemeralPort {
			lowBlocks = append(lowBlocks, block)
		} else {
			highBlocks = append(highBlocks, block)
		}
	}
	return slices.Concat(lowBlocks, highBlocks)
}

// FindFreeBasePort returns the first of 100 consecutive ports that are free now.
func FindFreeBasePort() (int, error) { return FindFreePorts(portBlockSize) }

// FindFreePorts returns the first of portCount consecutive ports that are free now. It rounds portCount up to 100s.
func FindFreePorts(portCount int) (int, error) {
	blockCount := max(1, (portCount+portBlockSize-1)/portBlockSize)
	portCount = blockCount * portBlockSize
	for _, block := range shuffleBlocks(blockCount, readFirstEphemeralPort()) {
		basePort, freeCount := firstSearchedPort+block*portBlockSize, 0
		for freeCount < portCount && (freeCount%portBlockSize != 0 || reserveBlock(basePort+freeCount)) && checkPortFree(basePort+freeCount) == nil {
			freeCount++
		}
		if freeCount == portCount {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports", portCount)
}

// CountPorts returns the number of ports, from BasePort on, that CollectorCount and WorkerCount nodes use.
func (options *Options) CountPorts() int {
	return options.WorkerCount*(workerPortCount+1) + options.CollectorCount*collectorPortCount
}

func checkPortFree(port int) error {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

// planNodes returns the collectors, then the workers. The workers' ports come first, so changing
// the number of collectors does not move the etcd members. The workers' monitoring ports follow them.
func planNodes(options Options) Description {
	var description Description
	scheme := "http://"
	if options.UsesTLS || FindCAFile(options.NodeArguments) != "" {
		scheme = "https://"
	}
	basePort := options.BasePort
	if basePort == 0 {
		basePort = defaultBasePort
	}
	var metaAddresses []string
	for index := range min(options.WorkerCount, maxMetaCount) {
		metaAddresses = append(metaAddresses, formatAddress(basePort+index*workerPortCount+2))
	}
	addNode := func(index int, planned Node, arguments ...string) {
		if options.ZoneCount > 0 {
			planned.Zone = fmt.Sprint("zone-", index%options.ZoneCount)
			arguments = append(arguments, "--zone="+planned.Zone)
		}
		planned.DataDirectory, planned.LogPath = filepath.Join(options.DataDirectory, planned.ID), filepath.Join(options.DataDirectory, planned.ID+".log")
		planned.Command = slices.Concat([]string{
			options.Executable, "node", "--id=" + planned.ID, "--roles=" + strings.Join(planned.Roles, ","),
			"--data-dir=" + planned.DataDirectory, "--join=" + strings.Join(metaAddresses, ","), "--monitor-listen=" + planned.Monitor,
		}, arguments, options.NodeArguments, options.ExtraArguments[planned.ID])
		description.Nodes = append(description.Nodes, planned)
	}
	firstMonitorPort := basePort + options.WorkerCount*workerPortCount
	for index := range options.CollectorCount {
		port := firstMonitorPort + options.WorkerCount + index*collectorPortCount
		grpcPort := port + 2
		if index == 0 && options.BasePort == 0 {
			grpcPort = 4317
		}
		grpcAddress, httpAddress := formatAddress(grpcPort), formatAddress(grpcPort+1)
		addNode(index, Node{
			ID: fmt.Sprint("collector-", index), Roles: []string{state.RoleCollector},
			OTLPGRPC: grpcAddress, OTLPHTTP: scheme + httpAddress, Monitor: formatAddress(port + 1),
			Ports: map[int]Protocol{port: ProtocolTransport, grpcPort: ProtocolOTLP, grpcPort + 1: ProtocolOTLP},
		}, "--listen="+formatAddress(port), "--otlp-grpc-listen="+grpcAddress, "--otlp-http-listen="+httpAddress)
	}
	for index := range options.WorkerCount {
		port, roles := basePort+index*workerPortCount, []string{state.RoleWorker, state.RoleQuery}
		if index < maxMetaCount {
			roles = append(roles, state.RoleMeta)
		}
		ports := map[int]Protocol{port + 1: ProtocolTransport}
		for offset := range meta.MemberPortCount {
			ports[port+2+offset] = ProtocolEtcd
		}
		addNode(index, Node{
			ID: fmt.Sprint("worker-", index), Roles: roles, API: scheme + formatAddress(port),
			Monitor: formatAddress(firstMonitorPort + index), Ports: ports,
		}, "--api-listen="+formatAddress(port), "--listen="+formatAddress(port+1),
			"--meta-listen="+formatAddress(port+2))
	}
	description.API = scheme + formatAddress(basePort)
	return description
}
