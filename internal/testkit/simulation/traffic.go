package simulation

import (
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/transport"
)

// The names under which Network.Traffic counts the calls of the metadata store. A call of a watch is one response.
const (
	MetaRead   = "meta_read"
	MetaCommit = "meta_commit"
	MetaWatch  = "meta_watch"
)

// Traffic counts the calls of one method, and the bytes of their requests and responses before World.PayloadScale.
type Traffic struct{ CallCount, ByteCount int }

func (network *Network) countTraffic(name string, callCount, byteCount int) {
	if network.Traffic != nil {
		previous := network.Traffic[name]
		network.Traffic[name] = Traffic{CallCount: previous.CallCount + callCount, ByteCount: previous.ByteCount + byteCount}
	}
}

// scaleBytes returns the number of bytes that data stands for in a message of method.
func (world *World) scaleBytes(method transport.Method, data []byte) int {
	switch method {
	case transport.MethodAppendStream, transport.MethodReadStream, transport.MethodPutObject, transport.MethodReadObject,
		transport.MethodGetDigests, transport.MethodGetVerdicts, transport.MethodSubmitOutput,
		transport.MethodGetDigestChunk, transport.MethodRelayDigests, transport.MethodRelayVerdicts:
		return len(data) * world.PayloadScale
	default:
		return len(data)
	}
}

func sumEntryBytes(entries []meta.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Key) + len(entry.Value)
	}
	return byteCount
}

func sumWriteBytes(writes []meta.Write) (byteCount int) {
	for _, write := range writes {
		byteCount += len(write.Key) + len(write.Value)
	}
	return byteCount
}
