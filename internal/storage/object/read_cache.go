package object

import (
	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// extentBytes is the unit of a cached read. At this size a request's latency still exceeds its transfer time.
	extentBytes = 256 << 10
	// maxCachedRangeBytes exceeds every row group of a trace block that has several spans.
	maxCachedRangeBytes = 2 * extentBytes
	maxReadCacheBytes   = 32 << 20
)

type extentKey struct {
	name   string
	offset int64
}

// ReadCache lets the lookups of one request share their reads of the bucket, so that the number of reads depends on
// the size of the objects and not on the number of lookups. It is safe for concurrent use.
type ReadCache struct {
	client  *Client
	extents boundedcache.Cache[extentKey, []byte]
}

// NewReadCache returns an empty cache.
func (client *Client) NewReadCache() *ReadCache { return client.NewReadCacheOfSize(maxReadCacheBytes) }

// NewReadCacheOfSize returns an empty cache of up to maxBytes, which may outlast a request.
func (client *Client) NewReadCacheOfSize(maxBytes int) *ReadCache {
	return &ReadCache{client: client, extents: boundedcache.Cache[extentKey, []byte]{MaxBytes: maxBytes}}
}

// OpenTableForLookup is Client.OpenTableForLookup. The table of an uploaded object reads its pages through cache.
func (cache *ReadCache) OpenTableForLookup(object *state.Object, section state.Section) (*sortedtable.Reader, error) {
	table, err := cache.client.OpenTableForLookup(object, section)
	if err != nil || !object.IsUploaded() {
		return table, err
	}
	return table.WithSource(sectionReader{read: cache.readRange, object: object, offset: section.Offset}), nil
}

func (cache *ReadCache) readRange(object *state.Object, offset, size int64) ([]byte, error) {
	if size > maxCachedRangeBytes {
		return cache.client.Read(object, offset, size)
	}
	return cache.Read(object, offset, size)
}

// Read is Client.Read. Concurrent callers share the read of each extent.
func (cache *ReadCache) Read(object *state.Object, offset, size int64) ([]byte, error) {
	if err := checkRange(object, offset, size); err != nil {
		return nil, err
	}
	data, end := make([]byte, 0, size), offset+size
	for start := offset - offset%extentBytes; start < end; start += extentBytes {
		extent, err := cache.extents.GetOrLoad(cache.client.environment.Scheduler, extentKey{name: object.Name, offset: start}, func() ([]byte, int, error) {
			extent, err := cache.client.Read(object, start, min(extentBytes, object.Size-start))
			return extent, len(extent), err
		})
		if err != nil {
			return nil, err
		}
		data = append(data, extent[max(offset-start, 0):min(end-start, extentBytes)]...)
	}
	return data, nil
}
