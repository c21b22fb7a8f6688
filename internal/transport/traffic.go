package transport

import "sync/atomic"

// Path is a kind of traffic between two nodes.
type Path struct {
	Method string
	// CrossesZone is true if the nodes have different zones. All nodes without a zone share one.
	CrossesZone bool
}

// trafficCounts holds the bytes of this node's calls, by method.
type trafficCounts struct {
	withinZone, acrossZones [methodCount]atomic.Int64
}

// countCall follows a call to target that has got a response. A call of a node to itself does not count.
func (network *TCP) countCall(connection *connection, target string, method Method, bodyBytes int) {
	counts := &network.traffic.withinZone
	if connection.peerZoneHash != connection.zoneHash {
		counts = &network.traffic.acrossZones
	}
	if nodeID, _ := ParseTarget(target); nodeID != *network.nodeID.Load() && method < methodCount {
		counts[method].Add(int64(2*frameHeaderBytes + bodyBytes))
	}
}

// GetByteCounts returns the bytes of the requests and responses of this node's completed calls to other nodes.
// They include the frame headers, and exclude those of TLS and TCP.
func (network *TCP) GetByteCounts() map[Path]int64 {
	byteCounts := map[Path]int64{}
	for method := MethodPoll; method < methodCount; method++ {
		byteCounts[Path{Method: methodNames[method]}] += network.traffic.withinZone[method].Load()
		byteCounts[Path{Method: methodNames[method], CrossesZone: true}] += network.traffic.acrossZones[method].Load()
	}
	return byteCounts
}

// String returns the method's label value in the monitoring metrics.
func (method Method) String() string {
	if method >= methodCount {
		return "unknown"
	}
	return methodNames[method]
}
