package digest

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

const (
	// cacheLifetime covers the time between the first and the last partition's request for a range.
	cacheLifetime = 8 * time.Second
	// relayCacheLifetime only frees the cache of a relay to which no partition has come. See retainUnevaluatedChunks.
	relayCacheLifetime = 2 * time.Minute
	// heldSpanReaderLifetime covers the lookups of a client that waits for a trace.
	heldSpanReaderLifetime = 2 * time.Second
	maxChunksPerCache      = 256
	maxChunksPerCall       = 16
	// After partialAnswerDelay a call loads no further chunk, and returns a prefix before its caller times out.
	partialAnswerDelay = fetchTimeout / 2
)

// chunk holds the digests of the records in [start, end), by the index of their state.HashRange.
type chunk struct {
	start, end int64
	createdAt  time.Duration
	partitions [][]byte
	// responseBytes is the size of a relay's chunk.
	responseBytes int
}

// chunkLoader returns a chunk that includes the start of positions.
type chunkLoader func(positions stream.Range) (*chunk, error)

// cacheKey separates the chunks that this node reads from those that it relays, so that no read waits for a call.
type cacheKey struct {
	id        state.StreamID
	isRelayed bool
	// rangeCount is the Count of the hash ranges. During a split, two are in use.
	rangeCount int
}

// streamCache lets all partitions share one read of a stream.
type streamCache struct {
	usedAt    time.Duration // Server.mutex protects it.
	lifetime  time.Duration
	scheduler platform.Scheduler
	lock      platform.Lock
	reader    *stream.Reader
	records   RecordReader
	// encoders is reused for each chunk, by hash range. Growing new ones would allocate five times the digests' size.
	encoders []Encoder
	chunks   []*chunk // In creation order.
}

// EvictIdleCaches frees the digests of streams that no partition has asked for recently, and an idle heldSpanReader.
func (server *Server) EvictIdleCaches() {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	now := server.environment.Scheduler.Uptime()
	maps.DeleteFunc(server.caches, func(_ cacheKey, cache *streamCache) bool { return now-cache.usedAt > cache.lifetime })
	if now-server.heldSpanReaderUsedAt > heldSpanReaderLifetime {
		server.heldSpanReader = nil
	}
}

func (server *Server) getOrCreateCache(key cacheKey, now time.Duration) *streamCache {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	cache := server.caches[key]
	if cache == nil {
		cache = &streamCache{scheduler: server.environment.Scheduler, lock: platform.NewLock(server.environment.Scheduler), reader: server.streams.NewReader(), lifetime: cacheLifetime}
		if key.isRelayed {
			cache.lifetime = relayCacheLifetime
		}
		server.caches[key] = cache
	}
	cache.usedAt = now
	return cache
}

// buildReadLoader returns the loader that derives digests from the stream's records.
func (cache *streamCache) buildReadLoader(rangeCount int) chunkLoader {
	return func(positions stream.Range) (*chunk, error) {
		records, err := cache.reader.Read(positions)
		if err != nil {
			return nil, err
		}
		if cache.encoders == nil {
			cache.encoders = make([]Encoder, rangeCount)
		}
		for index := range cache.encoders {
			cache.encoders[index].Reset()
		}
		for position, payload := range records.All() {
			err := cache.records.VisitDigests(payload, func(digest *Digest) {
				digest.Position = position
				cache.encoders[HashTrace(&digest.TraceID).SelectRange(rangeCount)].Add(digest)
			})
			if err != nil {
				return nil, fmt.Errorf("stream %d at position %d: %w", positions.ID, position, err)
			}
		}
		created := &chunk{start: positions.Start, end: records.End(), partitions: make([][]byte, rangeCount)}
		for index := range cache.encoders {
			created.partitions[index] = slices.Clone(cache.encoders[index].Encoded)
		}
		return created, nil
	}
}

// acquireLock fails once the caller has timed out, so a slow load does not accumulate the calls of its retries.
func (cache *streamCache) acquireLock() error {
	if !cache.lock.AcquireWithin(fetchTimeout) {
		return fmt.Errorf("other calls have been loading the stream for %s", fetchTimeout)
	}
	return nil
}

// findChunk returns the cached chunk with position, or nil. It needs the cache's lock.
func (cache *streamCache) findChunk(position int64) *chunk {
	for _, cached := range cache.chunks {
		if cached.start <= position && position < cached.end {
			return cached
		}
	}
	return nil
}

// getOrLoadChunk needs the cache's lock.
func (cache *streamCache) getOrLoadChunk(positions stream.Range, now time.Duration, loadChunk chunkLoader) (*chunk, error) {
	if cached := cache.findChunk(positions.Start); cached != nil {
		return cached, nil
	}
	created, err := loadChunk(positions)
	if err != nil {
		return nil, err
	}
	for len(cache.chunks) > 0 && (len(cache.chunks) >= maxChunksPerCache || now-cache.chunks[0].createdAt > cache.lifetime) {
		cache.chunks = slices.Delete(cache.chunks, 0, 1)
	}
	created.createdAt, cache.chunks = now, append(cache.chunks, created)
	return created, nil
}

// encodeBatches returns one partition's batches for a prefix of positions, in the form that decodeBatches reads.
func (cache *streamCache) encodeBatches(
	positions stream.Range, rangeIndex int, now time.Duration, loadChunk chunkLoader,
) (encoded []byte, _ error) {
	if err := cache.acquireLock(); err != nil {
		return nil, err
	}
	defer cache.lock.Release()
	for count := 0; positions.Start < positions.End && count < maxChunksPerCall; count++ {
		if count > 0 && cache.scheduler.Uptime() >= now+partialAnswerDelay && cache.findChunk(positions.Start) == nil {
			break
		}
		found, err := cache.getOrLoadChunk(positions, now, loadChunk)
		if err != nil {
			return nil, err
		}
		if rangeIndex < 0 || rangeIndex >= len(found.partitions) {
			return nil, fmt.Errorf("the index of the hash range is %d, expected 0 to %d", rangeIndex, len(found.partitions)-1)
		}
		covered := stream.Range{ID: positions.ID, Start: positions.Start, End: min(found.end, positions.End)}
		encoded = codec.AppendBytes(covered.AppendEncoded(encoded), found.partitions[rangeIndex])
		positions.Start = covered.End
	}
	return encoded, nil
}
