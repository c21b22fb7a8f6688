package digest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
	"github.com/spanfold/spanfold/internal/transport/hedge"
)

const (
	// cacheLifetime covers the time between the first and the last partition's request for a range.
	cacheLifetime     = 8 * time.Second
	maxChunksPerCache = 256
	maxChunksPerCall  = 16
	fetchTimeout      = 3 * time.Second
)

// chunk holds the digests of the records in [start, end), by partition.
type chunk struct {
	start, end int64
	createdAt  time.Duration
	partitions []Encoder
}

// streamCache lets all partitions share one read of a stream.
type streamCache struct {
	usedAt  time.Duration // Server.mutex protects it.
	lock    platform.Lock
	reader  *stream.Reader
	records RecordReader
	chunks  []*chunk // In creation order.
}

// Server serves the digests of any stream, and fetches them from other nodes.
type Server struct {
	environment *state.Environment
	streams     *stream.Store
	hedger      hedge.Hedger

	mutex  sync.Mutex
	caches map[state.StreamID]*streamCache
}

// NewServer returns a server that handles requests from other nodes.
func NewServer(environment *state.Environment, streams *stream.Store) *Server {
	server := &Server{environment: environment, streams: streams, caches: map[state.StreamID]*streamCache{}}
	environment.Network.Handle(transport.MethodGetDigests, server.handleRequest)
	environment.Network.Handle(transport.MethodGetHeldSpans, server.handleHeldSpans)
	return server
}

// EvictIdleCaches frees the digests of streams that no partition has asked for recently.
func (server *Server) EvictIdleCaches() {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	now := server.environment.Scheduler.Uptime()
	maps.DeleteFunc(server.caches, func(_ state.StreamID, cache *streamCache) bool { return now-cache.usedAt > cacheLifetime })
}

func (server *Server) getOrCreateCache(id state.StreamID, now time.Duration) *streamCache {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	cache := server.caches[id]
	if cache == nil {
		cache = &streamCache{lock: platform.NewLock(server.environment.Scheduler), reader: server.streams.NewReader()}
		server.caches[id] = cache
	}
	cache.usedAt = now
	return cache
}

func (cache *streamCache) getOrReadChunk(positions stream.Range, partitionCount int, now time.Duration) (*chunk, error) {
	for _, cached := range cache.chunks {
		if cached.start <= positions.Start && positions.Start < cached.end {
			return cached, nil
		}
	}
	records, err := cache.reader.Read(positions)
	if err != nil {
		return nil, err
	}
	created := &chunk{start: positions.Start, end: records.End(), createdAt: now, partitions: make([]Encoder, partitionCount)}
	for position, payload := range records.All() {
		err := cache.records.VisitDigests(payload, func(digest *Digest) {
			digest.Position = position
			created.partitions[HashTrace(&digest.TraceID).SelectPartition(partitionCount)].Add(digest)
		})
		if err != nil {
			return nil, fmt.Errorf("stream %d at position %d: %w", positions.ID, position, err)
		}
	}
	for len(cache.chunks) > 0 && (len(cache.chunks) >= maxChunksPerCache || now-cache.chunks[0].createdAt > cacheLifetime) {
		cache.chunks = slices.Delete(cache.chunks, 0, 1)
	}
	cache.chunks = append(cache.chunks, created)
	return created, nil
}

func (server *Server) handleRequest(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	positions, partition := stream.DecodeRange(&decoder), int(decoder.ReadVarint())
	partitionCount, now := server.environment.Settings.PartitionCount, server.environment.Scheduler.Uptime()
	if partition < 0 || partition >= partitionCount {
		return nil, fmt.Errorf("partition is %d, expected 0 to %d", partition, partitionCount-1)
	}
	cache := server.getOrCreateCache(positions.ID, now)
	cache.lock.Acquire()
	defer cache.lock.Release()
	var response []byte
	for count := 0; positions.Start < positions.End && count < maxChunksPerCall; count++ {
		found, err := cache.getOrReadChunk(positions, partitionCount, now)
		if err != nil {
			return nil, err
		}
		covered := stream.Range{ID: positions.ID, Start: positions.Start, End: min(found.end, positions.End)}
		response = codec.AppendBytes(covered.AppendEncoded(response), found.partitions[partition].Encoded)
		positions.Start = covered.End
	}
	return response, nil
}

// Batch holds one partition's digests of the records in Range. It may hold digests of other records too.
type Batch struct {
	stream.Range
	Encoded []byte
}

// ListSources returns the reachable nodes to ask for a stream's digests, in order. All partitions ask the same two, so
// the records are read at most twice and only digests cross the network. A replica in the caller's zone is first, which
// saves traffic between zones, and is still reachable when another zone is cut off.
func (server *Server) ListSources(snapshot *state.Snapshot, record *state.Stream) []string {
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
	var targets []string
	for _, id := range ids {
		if node := snapshot.FindNode(id); node != nil && snapshot.IsReachable(id) {
			targets = append(targets, node.FormatTarget())
		}
	}
	return targets
}

// Fetch returns consecutive batches that cover a nonempty prefix of positions, from the first of targets that answers.
// With areReplicas, a slow target is asked last, and a late call gets a backup call. Any other second target would
// read the records once more for each partition.
func (server *Server) Fetch(targets []string, areReplicas bool, positions stream.Range, partition int) ([]Batch, error) {
	request := codec.AppendVarints(positions.AppendEncoded(nil), int64(partition))
	var response []byte
	var err error
	if areReplicas && len(targets) == 2 {
		response, err = server.callReplicas(targets[0], targets[1], request, positions.End-positions.Start)
	} else {
		response, err = server.callAny(targets, transport.MethodGetDigests, request)
	}
	if err != nil {
		return nil, err
	}
	return decodeBatches(response)
}

// callReplicas asks second for digests if first is slow, late, or fails. size is that of the requested records.
func (server *Server) callReplicas(first, second string, request []byte, size int64) ([]byte, error) {
	scheduler := server.environment.Scheduler
	if now := scheduler.Uptime(); server.hedger.IsSlow(first, now) && !server.hedger.IsSlow(second, now) {
		first, second = second, first
	}
	buildCall := func(target string) hedge.Call[[]byte] {
		return func(cancellation *transport.Cancellation) ([]byte, error) {
			return server.environment.Network.CallCancelable(cancellation, target, transport.MethodGetDigests, fetchTimeout, request)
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

func (server *Server) callAny(targets []string, method transport.Method, request []byte) ([]byte, error) {
	failure := errNoSource
	for _, target := range targets {
		response, err := server.environment.Network.Call(target, method, fetchTimeout, request)
		if err == nil {
			return response, nil
		}
		failure = fmt.Errorf("%w; %w", failure, err)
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
