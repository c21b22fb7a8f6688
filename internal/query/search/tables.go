package search

import (
	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const (
	maxTableCacheBytes = 128 << 20
	// An uploaded block of up to maxWholeReadBytes is read with one request.
	maxWholeReadBytes = 1 << 20
	// The page index and the Bloom filter are about 0.4% of a block with 10 spans per trace.
	metadataDivisor = 160
)

type tableKey struct {
	name     string
	revision meta.Revision // Changes with the holders.
}

// tableOpener caches the page indexes of the blocks that a worker scans. The cache of object.Client is left to the
// pipeline, because one search can open thousands of blocks.
type tableOpener struct {
	objects *object.Client
	tables  boundedcache.Cache[tableKey, *sortedtable.Reader]
}

func newTableOpener(objects *object.Client) *tableOpener {
	return &tableOpener{objects: objects, tables: boundedcache.Cache[tableKey, *sortedtable.Reader]{MaxBytes: maxTableCacheBytes}}
}

type blockSource struct {
	objects *object.Client
	block   state.Object
}

func (source *blockSource) ReadAt(buffer []byte, offset int64) (int, error) {
	return source.objects.ReadInto(buffer, &source.block, offset)
}

func (opener *tableOpener) openTable(block *state.Object) (*sortedtable.Reader, error) {
	if block.IsUploaded() && block.Size <= maxWholeReadBytes {
		return opener.objects.OpenTableForScan(block, block.SelectWhole())
	}
	return opener.openPageIndex(block)
}

// openPageIndex reads no page.
func (opener *tableOpener) openPageIndex(block *state.Object) (*sortedtable.Reader, error) {
	const entryBytes = 1 << 10
	key := tableKey{name: block.Name, revision: block.Revision}
	if table, isCached := opener.tables.Get(key); isCached {
		return table, nil
	}
	var estimatedBytes int64
	if block.IsUploaded() {
		estimatedBytes = block.Size / metadataDivisor
	}
	table, err := sortedtable.OpenWithEstimate(&blockSource{objects: opener.objects, block: *block}, block.Size, estimatedBytes)
	if err == nil {
		opener.tables.Put(key, table, entryBytes+table.MemoryBytes())
	}
	return table, err
}
