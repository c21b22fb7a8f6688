package sortedtable

import "github.com/spanfold/spanfold/internal/base/boundedcache"

const (
	// A scan of over maxCachingPageCount pages reads from a PageCache, but adds nothing to it.
	maxCachingPageCount = 4
	maxCachedPageBytes  = 256 << 10
	pageOverheadBytes   = 128
)

// PageKey identifies a page.
type PageKey struct {
	table  TableKey
	offset int64
}

// TableKey identifies a table by the immutable object that holds it.
type TableKey struct {
	Name   string
	Offset int64
}

// PageCache holds decompressed pages, which lookups of neighboring keys then share.
type PageCache = boundedcache.Cache[PageKey, []byte]

// WithPageCache returns a Reader whose scans use cache.
func (reader *Reader) WithPageCache(cache *PageCache, key TableKey) *Reader {
	copied := *reader
	copied.pageCache, copied.key = cache, key
	return &copied
}
