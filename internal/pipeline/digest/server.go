package digest

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
	"github.com/spanfold/spanfold/internal/transport/hedge"
)

const fetchTimeout = 3 * time.Second

// Server serves the digests of any stream, and fetches them from other nodes.
type Server struct {
	// Chains is shared with this node's ingest and reduce.
	Chains ChainCache

	environment *state.Environment
	streams     *stream.Store
	// hedger is for the calls to replicas, and relayHedger for those to relays.
	hedger, relayHedger hedge.Hedger

	mutex  sync.Mutex
	caches map[cacheKey]*streamCache
	// heldSpanReader is idle, or nil.
	heldSpanReader       *StreamReader
	heldSpanReaderUsedAt time.Duration
}

// NewServer returns a server that handles requests from other nodes.
func NewServer(environment *state.Environment, streams *stream.Store) *Server {
	server := &Server{environment: environment, streams: streams, caches: map[cacheKey]*streamCache{}}
	environment.Network.Handle(transport.MethodGetDigests, server.handleRequest)
	environment.Network.Handle(transport.MethodGetDigestChunk, server.handleChunkRequest)
	environment.Network.Handle(transport.MethodRelayDigests, server.handleRelayRequest)
	environment.Network.Handle(transport.MethodGetHeldSpans, server.handleHeldSpans)
	return server
}

func (server *Server) handleRequest(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	positions, now := stream.DecodeRange(&decoder), server.environment.Scheduler.Uptime()
	hashes, err := decodeHashRange(&decoder)
	if err != nil {
		return nil, err
	}
	cache := server.getOrCreateCache(cacheKey{id: positions.ID, rangeCount: hashes.Count}, now)
	return cache.encodeBatches(positions, hashes.Index, now, cache.buildReadLoader(hashes.Count))
}

// A call names a hash range and not a partition, so its answer does not depend on the layout that the server knows.
func appendHashRange(buffer []byte, hashes state.HashRange) []byte {
	return codec.AppendVarints(buffer, int64(hashes.Index), int64(hashes.Count))
}

func decodeHashRange(decoder *codec.Decoder) (state.HashRange, error) {
	hashes := state.HashRange{Index: int(decoder.ReadVarint()), Count: int(decoder.ReadVarint())}
	return hashes, cmp.Or(decoder.Err(), state.Layout{hashes.Count}.Validate())
}

// Batch holds one partition's digests of the records in Range. It may hold digests of other records too.
type Batch struct {
	stream.Range
	Encoded []byte
}

// ListSources returns the reachable nodes to ask for a stream's digests, in order. All partitions ask the same two, so
// the records are read at most twice and only digests cross the network. A replica in the caller's zone is first, which
// saves traffic between zones, and is still reachable when another zone is cut off.
func (server *Server) ListSources(snapshot *state.Snapshot, record *state.Stream) (targets []string) {
	for _, node := range server.listSourceNodes(snapshot, record) {
		targets = append(targets, node.FormatTarget())
	}
	return targets
}

func (server *Server) listSourceNodes(snapshot *state.Snapshot, record *state.Stream) (nodes []*state.Node) {
	ids := []string{record.Owner.ID, record.Peer.ID}
	isInZone := func(id string) bool {
		node := snapshot.FindNode(id)
		return node != nil && node.Zone == server.environment.Self.Zone
	}
	if isInZone(record.Peer.ID) && !isInZone(record.Owner.ID) {
		slices.Reverse(ids)
	}
	if assignments := snapshot.Coordinator.Assignments; record.IsClosed() {
		ids = []string{assignments[record.ID.SelectPartition(len(assignments))], server.environment.Self.ID}
	}
	for _, id := range ids {
		if node := snapshot.FindNode(id); node != nil && snapshot.IsReachable(id) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Fetch returns consecutive batches that cover a nonempty prefix of positions, from the first of targets that answers.
// With areReplicas, a slow target is asked last, and a late call gets a backup call. Any other second target would
// read the records once more for each partition.
func (server *Server) Fetch(targets []string, areReplicas bool, positions stream.Range, hashes state.HashRange) ([]Batch, error) {
	request := appendHashRange(positions.AppendEncoded(nil), hashes)
	response, err := server.callSources(targets, areReplicas, transport.MethodGetDigests, request, positions)
	if err != nil {
		return nil, err
	}
	return decodeBatches(response)
}

// callSources asks the second of two replicas for digests if the first is slow, late, or fails.
func (server *Server) callSources(
	targets []string, areReplicas bool, method transport.Method, request []byte, positions stream.Range,
) ([]byte, error) {
	if !areReplicas || len(targets) != 2 {
		// A slow target goes on to cache the digests for the retry (journal/bug-closed-streams-overload.md).
		return server.callAny(targets, method, request, false)
	}
	first, second, size := targets[0], targets[1], positions.End-positions.Start
	scheduler := server.environment.Scheduler
	if now := scheduler.Uptime(); server.hedger.IsSlow(first, now) && !server.hedger.IsSlow(second, now) {
		first, second = second, first
	}
	buildCall := func(target string) hedge.Call[[]byte] {
		return func(cancellation *transport.Cancellation) ([]byte, error) {
			return server.environment.Network.CallCancelable(cancellation, target, method, fetchTimeout, request)
		}
	}
	var backupErr error
	callBackup := func(cancellation *transport.Cancellation) (response []byte, _ error) {
		response, backupErr = buildCall(second)(cancellation)
		return response, backupErr
	}
	response, err := hedge.Request[[]byte]{
		Node: first, Size: size, Primary: buildCall(first), SelectBackup: func() hedge.Call[[]byte] { return callBackup },
	}.Run(scheduler, &server.hedger)
	if err == nil {
		return response, nil
	}
	if backupErr == nil { // No backup call has run.
		response, _ = callBackup(nil)
	}
	if backupErr != nil {
		return nil, fmt.Errorf("%w; %w; %w", errNoSource, err, backupErr)
	}
	return response, nil
}

var errNoSource = errors.New("no reachable node serves it")

// callAny asks each of targets until one answers. Without continuesAfterTimeout, a timeout ends it too.
func (server *Server) callAny(targets []string, method transport.Method, request []byte, continuesAfterTimeout bool) ([]byte, error) {
	failure := errNoSource
	for _, target := range targets {
		response, err := server.environment.Network.Call(target, method, fetchTimeout, request)
		if err == nil {
			return response, nil
		}
		failure = fmt.Errorf("%w; %w", failure, err)
		if networkErr, isNetworkError := errors.AsType[net.Error](err); isNetworkError && networkErr.Timeout() && !continuesAfterTimeout {
			break
		}
	}
	return nil, failure
}

func decodeBatches(response []byte) ([]Batch, error) {
	var batches []Batch
	decoder := codec.NewDecoder(response)
	for decoder.HasMore() {
		batches = append(batches, Batch{Range: stream.DecodeRange(&decoder), Encoded: decoder.ReadBytes()})
	}
	return batches, decoder.Err()
}
