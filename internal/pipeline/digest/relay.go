package digest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
)

// A relay is the combiner of some collectors. It fetches all partitions' digests from each of them once, and answers each
// partition for all their streams in one call. It holds only a cache, and any stream that it omits is fetched directly.
// See journal/relay.md.

const (
	// relayWaitTimeout is how long a relay waits for its slowest stream. It is below the caller's fetchTimeout.
	relayWaitTimeout = 2 * time.Second
	// maxRelayCacheBytes of one stream's digests are over 2 minutes of a collector of the reference cluster.
	maxRelayCacheBytes = 8 << 20
)

// handleChunkRequest returns the digests of all partitions for the start of a range.
func (server *Server) handleChunkRequest(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	positions, now := stream.DecodeRange(&decoder), server.environment.Scheduler.Uptime()
	hashes, err := decodeHashRange(&decoder)
	if err != nil {
		return nil, err
	}
	cache := server.getOrCreateCache(cacheKey{id: positions.ID, rangeCount: hashes.Count}, now)
	if err := cache.acquireLock(); err != nil {
		return nil, err
	}
	defer cache.lock.Release()
	found, err := cache.getOrLoadChunk(positions, now, cache.buildReadLoader(hashes.Count))
	if err != nil {
		return nil, err
	}
	return found.encodeResponse(), nil
}

func (chunk *chunk) encodeResponse() []byte {
	const maxLengthBytes, maxPositionBytes = 5, 10
	size := 2 * maxPositionBytes
	for index := range chunk.partitions {
		size += maxLengthBytes + len(chunk.partitions[index])
	}
	response := codec.AppendVarints(make([]byte, 0, size), chunk.start, chunk.end)
	for index := range chunk.partitions {
		response = codec.AppendBytes(response, chunk.partitions[index])
	}
	return response
}

// retainUnevaluatedChunks drops the chunks that every partition has decided, and fails if the others fill the cache. In an
// overload the partitions are far apart, and each would otherwise make the relay fetch all partitions' digests again.
// It needs the cache's lock.
func (cache *streamCache) retainUnevaluatedChunks(record *state.Stream) error {
	cache.chunks = slices.DeleteFunc(cache.chunks, func(cached *chunk) bool { return cached.end <= record.EvaluatedPosition })
	size := 0
	for _, cached := range cache.chunks {
		size += cached.responseBytes
	}
	if size >= maxRelayCacheBytes || len(cache.chunks) >= maxChunksPerCache {
		return fmt.Errorf("the relay holds %d chunks with %d bytes of stream %d", len(cache.chunks), size, record.ID)
	}
	return nil
}

// fetchChunk is the chunkLoader of a relay. Like any caller, it prefers the replica in its zone, and hedges a late call.
func (server *Server) fetchChunk(snapshot *state.Snapshot, cache *streamCache, positions stream.Range, hashes state.HashRange) (*chunk, error) {
	record := snapshot.FindStream(positions.ID)
	if record == nil || record.IsClosed() {
		return nil, fmt.Errorf("stream %d has no replicas at revision %d", positions.ID, snapshot.Revision)
	}
	if err := cache.retainUnevaluatedChunks(record); err != nil {
		return nil, err
	}
	response, err := server.callSources(
		server.ListSources(snapshot, record), true, transport.MethodGetDigestChunk, appendHashRange(positions.AppendEncoded(nil), hashes), positions)
	if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(response)
	fetched := &chunk{start: decoder.ReadVarint(), end: decoder.ReadVarint(), responseBytes: len(response)}
	for decoder.HasMore() {
		fetched.partitions = append(fetched.partitions, decoder.ReadBytes())
	}
	if fetched.start > positions.Start || fetched.end <= positions.Start {
		return nil, fmt.Errorf("the chunk covers [%d, %d), expected position %d", fetched.start, fetched.end, positions.Start)
	}
	return fetched, decoder.Err()
}

var errRelayExpired = errors.New("the relay has answered without this stream")

// handleRelayRequest returns the batches of each requested range. They are empty for a stream that has failed or is late.
func (server *Server) handleRelayRequest(request []byte) ([]byte, error) {
	var snapshot *state.Snapshot
	if follower := server.environment.Follower; follower != nil {
		snapshot, _ = follower.GetLatest()
	}
	if snapshot == nil {
		return nil, errors.New("this node does not follow the metadata, so it relays no digests")
	}
	return server.relayDigests(snapshot, request)
}

func (server *Server) relayDigests(snapshot *state.Snapshot, request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	hashes, err := decodeHashRange(&decoder)
	var ranges []stream.Range
	for decoder.HasMore() {
		ranges = append(ranges, stream.DecodeRange(&decoder))
	}
	if err := cmp.Or(err, decoder.Err()); err != nil {
		return nil, err
	}
	scheduler := server.environment.Scheduler
	results, finished, startTime := make([]atomic.Pointer[[]byte], len(ranges)), scheduler.NewEvent(), scheduler.Uptime()
	scheduler.Go(func() {
		defer finished.Set()
		_ = platform.RunParallel(scheduler, len(ranges), len(ranges), func(index int) error {
			cache := server.getOrCreateCache(cacheKey{id: ranges[index].ID, isRelayed: true, rangeCount: hashes.Count}, startTime)
			encoded, err := cache.encodeBatches(ranges[index], hashes.Index, startTime, func(positions stream.Range) (*chunk, error) {
				if scheduler.Uptime() >= startTime+relayWaitTimeout { // Otherwise each partition would repeat a call that times out.
					return nil, errRelayExpired
				}
				return server.fetchChunk(snapshot, cache, positions, hashes)
			})
			results[index].Store(&encoded)
			return err
		})
	})
	finished.Wait(relayWaitTimeout)
	var response []byte
	for index := range results {
		var encoded []byte
		if result := results[index].Load(); result != nil {
			encoded = *result
		}
		response = codec.AppendBytes(response, encoded)
	}
	return response, nil
}
