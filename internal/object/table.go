package object

import (
	"sync"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/state"
	"github.com/spanfold/spanfold/internal/sortedtable"
)

const (
	maxCacheGenerationBytes = 128 << 20
	maxCacheGenerationCount = 8192
	// maxPreloadBytes is the size up to which a table that will be scanned is read in one call.
	maxPreloadBytes = 1 << 20
)

type tableKey struct {
	name     string
	revision meta.Revision // Changes with the holders.
	offset   int64
}

// tableCache keeps the indexes of recently used tables, in two generations.
type tableCache struct {
	mutex             sync.Mutex
	current, previous map[tableKey]*sortedtable.Reader
	currentBytes      int
}

// getOrAdd returns the cached table of key. If there is none, it adds and returns table, which may be nil.
func (cache *tableCache) getOrAdd(key tableKey, table *sortedtable.Reader) *sortedtable.Reader {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached := cache.current[key]; cached != nil {
		return cached
	}
	if table == nil {
		if table = cache.previous[key]; table == nil {
			return nil
		}
	}
	if cache.current == nil || cache.currentBytes > maxCacheGenerationBytes || len(cache.current) > maxCacheGenerationCount {
		cache.previous, cache.current, cache.currentBytes = cache.current, map[tableKey]*sortedtable.Reader{}, 0
	}
	cache.current[key] = table
	cache.currentBytes += table.MemoryBytes()
	return table
}

type sectionReader struct {
	client *Client
	object *state.Object
	offset int64
}

func (reader sectionReader) ReadAt(buffer []byte, offset int64) (int, error) {
	data, err := reader.client.Read(reader.object, reader.offset+offset, int64(len(buffer)))
	return copy(buffer, data), err
}

// OpenTableForLookup returns the sorted table in a section of an object, and caches its index.
func (client *Client) OpenTableForLookup(object *state.Object, section state.Section) (*sortedtable.Reader, error) {
	key := tableKey{name: object.Name, revision: object.Revision, offset: section.Offset}
	if table := client.tables.getOrAdd(key, nil); table != nil {
		return table, nil
	}
	table, err := sortedtable.Open(sectionReader{client: client, object: object, offset: section.Offset}, section.Size)
	if err != nil {
		return nil, err
	}
	return client.tables.getOrAdd(key, table), nil
}

// OpenTableForScan returns the sorted table in a section of an object, for one pass over all rows.
func (client *Client) OpenTableForScan(object *state.Object, section state.Section) (*sortedtable.Reader, error) {
	if section.Size > maxPreloadBytes {
		return sortedtable.Open(sectionReader{client: client, object: object, offset: section.Offset}, section.Size)
	}
	data, err := client.Read(object, section.Offset, section.Size)
	if err != nil {
		return nil, err
	}
	return sortedtable.OpenBytes(data)
}
