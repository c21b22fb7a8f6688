package stream

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// replicateRecords repeats the append until the peer responds or the stream is frozen. A timeout
// alone never ends a stream, because a replacement cannot be registered without a metadata quorum.
func (writer *writer) replicateRecords(position int64, records []byte) error {
	network, stream := writer.appender.environment.Network, writer.stream
	if failpoint.HasDefect(failpoint.AcknowledgeAfterOneSync) {
		return nil
	}
	header := codec.AppendVarints(nil, int64(stream.ID), int64(stream.Revision), position, int64(stream.Peer.Incarnation))
	timeout := replicationTimeout + computeTimeoutExtension(len(records))
	for !writer.local.getStatus().frozen {
		_, err := network.Call(stream.Peer.FormatTarget(), transport.MethodAppendStream, timeout, header, records)
		if _, isRefusal := errors.AsType[*transport.RemoteError](err); isRefusal || err == nil {
			return err
		}
		platform.Sleep(writer.appender.environment.Scheduler, hedgeDelay)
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
	records := decoder.ReadRemaining()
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
