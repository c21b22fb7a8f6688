package stream

import (
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const readTimeout = 3 * time.Second

// Reader reads ranges that a cut has covered, from this node's replica if it is intact, and
// otherwise from the stream's parts or another replica. It is not safe for concurrent use.
type Reader struct {
	store  *Store
	buffer []byte
	// failedNode is the replica whose read failed last. It is tried last, because each try may take readTimeout.
	failedNode string
}

// NewReader returns a reader.
func (store *Store) NewReader() *Reader { return &Reader{store: store} }

// Read returns at least one record from the start of positions. They are valid until the next call.
func (reader *Reader) Read(positions Range) (Records, error) {
	local := reader.store.getOrCreateReplica(positions.ID, 0)
	data, localErr := local.readRecords(positions, reader.buffer)
	if len(data) > 0 {
		reader.buffer = data
		return Records{start: positions.Start, data: data}, nil
	}
	if status := local.getStatus(); !status.frozen && positions.Start >= status.retainedPosition {
		reader.store.environment.Logger.Warn("closing a stream whose local copy is damaged",
			"stream", positions.ID, "position", positions.Start, "error", localErr)
		local.freeze()
	}
	data, err := reader.readRemoteRecords(positions)
	if err != nil {
		return Records{}, fmt.Errorf("read stream %d at position %d: %w", positions.ID, positions.Start, err)
	}
	return Records{start: positions.Start, data: data}, nil
}

func (reader *Reader) readRemoteRecords(positions Range) ([]byte, error) {
	name := state.KindStream.FormatName(positions.ID)
	parts := state.CollectionStreams + "." + state.Collection(name)
	snapshot, err := reader.store.environment.NewReader().Read(name.Range(), parts.Range())
	if err != nil {
		return nil, err
	}
	stream := snapshot.FindStream(positions.ID)
	if stream == nil || positions.Start < stream.FindRetainedPosition() {
		return nil, fmt.Errorf("the position is already reduced: %w", meta.ErrConflict)
	}
	failure := fmt.Errorf("no copy has a valid record (closed=%t)", stream.IsClosed())
	for _, read := range reader.listSources(snapshot, stream, positions) {
		data, err := read()
		if len(data) > 0 {
			return data, nil
		}
		if err != nil {
			failure = fmt.Errorf("%w; %w", failure, err)
		}
	}
	return nil, failure
}

// recordSource reads valid records from one location.
type recordSource func() ([]byte, error)

// listSources returns a read function for each remote location of the start of positions.
func (reader *Reader) listSources(snapshot *state.Snapshot, stream *state.Stream, positions Range) []recordSource {
	store := reader.store
	var sources []recordSource
	for _, part := range stream.Parts {
		if part.Start <= positions.Start && positions.Start < part.End {
			positions.End = min(positions.End, part.End)
			readPart := func(size int64) ([]byte, error) {
				return store.objects.Read(snapshot.FindObject(part.Object), positions.Start-part.Start, size)
			}
			sources = append(sources, func() ([]byte, error) { return readValidRecords(positions, readPart) })
		}
	}
	replicas := []state.Process{stream.Peer, stream.Owner}
	if stream.Peer.ID == reader.failedNode {
		slices.Reverse(replicas)
	}
	for _, process := range replicas {
		if !stream.IsClosed() && process.ID != store.environment.Self.ID {
			sources = append(sources, func() ([]byte, error) {
				data, err := store.readReplica(process, positions)
				if len(data) == 0 {
					reader.failedNode = process.ID
				}
				return data, err
			})
		}
	}
	return sources
}

// readReplica reads from the newest process of a replica's node, which may have restarted at another address.
func (store *Store) readReplica(registered state.Process, positions Range) ([]byte, error) {
	name := state.KindNode.FormatName(registered.ID)
	nodes, err := state.ReadRecords[state.Node](store.environment.Meta, name.Range())
	if len(nodes) == 0 {
		return nil, err
	}
	return store.callRead(nodes[0].Process, positions, 0)
}

// callRead reads from another node's replica. A nonzero freezeRevision, at which the stream was
// open, makes that replica stop accepting appends first.
func (store *Store) callRead(node state.Process, positions Range, freezeRevision meta.Revision) ([]byte, error) {
	request := codec.AppendVarints(positions.AppendEncoded(nil), int64(freezeRevision), int64(node.DiskID))
	readUpTo := func(maxBytes int) ([]byte, error) {
		return store.environment.Network.Call(node.FormatTarget(), transport.MethodReadStream,
			readTimeout+computeTimeoutExtension(maxBytes), request, codec.AppendVarints(nil, int64(maxBytes)), []byte(node.ID))
	}
	data, err := readUpTo(fixedTimeoutBytes)
	for len(data) == recordHeaderBytes { // A valid record never changes, so this repeats the call once.
		data, err = readUpTo(measureRecord(data))
	}
	return data, err
}

// handleRead returns only the header of a record above the caller's limit, from which that computes its timeout.
func (store *Store) handleRead(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	positions, freezeRevision := DecodeRange(&decoder), meta.Revision(decoder.ReadVarint())
	diskID, maxBytes := state.DiskID(decoder.ReadVarint()), decoder.ReadVarint()
	if expected, actual := string(decoder.ReadRemaining()), store.environment.Self.ID; expected != actual {
		return nil, fmt.Errorf("read stream %d: addressed to node %q, received by %q", positions.ID, expected, actual)
	}
	if actual := store.environment.Self.DiskID; diskID != actual { // An emptied disk must not report the stream's end.
		return nil, fmt.Errorf("read stream %d: addressed to disk %08x, received by %08x", positions.ID, diskID, actual)
	}
	local := store.getOrCreateReplica(positions.ID, freezeRevision)
	if freezeRevision != 0 {
		local.freeze()
	}
	data, err := local.readRecords(positions, nil)
	if len(data) > 0 && int64(measureRecord(data)) > maxBytes {
		data = data[:recordHeaderBytes]
	}
	return data, err
}
