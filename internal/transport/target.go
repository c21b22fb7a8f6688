package transport

import (
	"hash/fnv"
	"strings"
)

// FormatTarget returns the target of a call to the node nodeID at address. An address alone identifies no node:
// another node can take it over, and DNS can resolve a host name to another node's IP address.
func FormatTarget(nodeID, address string) string { return nodeID + "@" + address }

// ParseTarget returns the arguments of FormatTarget. A bare address has the node ID "".
func ParseTarget(target string) (nodeID, address string) {
	index := strings.LastIndexByte(target, '@')
	return target[:max(index, 0)], target[index+1:]
}

// hashNodeID returns the value that represents nodeID in a frame header.
func hashNodeID(nodeID string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(nodeID))
	return hash.Sum64()
}
