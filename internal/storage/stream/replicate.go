package stream

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// The response to an append is empty once the records are durable. responseUndecodable asks for them uncompressed.
const responseUndecodable = 1

var decodedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// replicateRecords repeats the append until the peer responds or the stream is frozen. A timeout
// alone never ends a stream, because a replacement cannot be registered without a metadata quorum.
func (writer *writer) replicateRecords(position int64, records []byte) error {
	network, stream := writer.appender.environment.Network, writer.stream
	if failpoint.HasDefect(failpoint.AcknowledgeAfterOneSync) {
		return nil
	}
	header := codec.AppendVarints(nil, int64(stream.ID), int64(stream.Revision), position, int64(stream.Peer.Incarnation))
	timeout := replicationTimeout + computeTimeoutExtension(len(records))
	compressed := writer.compressor.compressRecords(Records{start: position, data: records}, writer.appender.SplitPayload)
	for !writer.local.getStatus().frozen {
		request := [][]byte{header, {0}, records}
		if compressed != nil {
			request = [][]byte{header, {1}, compressed}
		}
		response, err := network.Call(stream.Peer.FormatTarget(), transport.MethodAppendStream, timeout, request...)
		if _, isRefusal := errors.AsType[*transport.RemoteError](err); isRefusal || err == nil && len(response) == 0 {
			return err
		}
		if compressed != nil { // The state of the peer's history is unknown.
			compressed = nil
			writer.compressor.resetHistory()
		}
		if err != nil {
			platform.Sleep(writer.appender.environment.Scheduler, hedgeDelay)
		}
	}
	return errFrozen
}

func (store *Store) handleAppend(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	id, revision := state.StreamID(decoder.ReadVarint()), meta.Revision(decoder.ReadVarint())
	position, incarnation := decoder.ReadVarint(), meta.Revision(decoder.ReadVarint())
	if actual := store.environment.Self.Incarnation; actual != incarnation {
		return nil, fmt.Errorf("append to stream %d: it is registered with incarnation %d, not %d",
			id, incarnation, actual)
	}
	defer failpoint.Reach(failpoint.IngestPeerSynced)
	local := store.getOrCreateReplica(id, revision)
	isCompressed, records := decoder.ReadUint8() != 0, decoder.ReadRemaining()
	if isCompressed {
		buffer, _ := decodedBuffers.Get().(*[]byte)
		defer decodedBuffers.Put(buffer)
		var err error
		if records, err = local.decompressor.decompressRecords((*buffer)[:0], records, id, position); err != nil {
			return []byte{responseUndecodable}, nil
		}
		*buffer = records
	}
	hasDefect := failpoint.HasDefect(failpoint.AcknowledgeAfterEarlierSync)
	if hasDefect {
		records = slices.Clone(records) // The append outlives the request.
	}
	started, err := local.startAppend(position, records)
	if err != nil || (hasDefect && store.log.waitForRunningCommit()) {
		return nil, err
	}
	return nil, started.waitUntilDurable()
}
