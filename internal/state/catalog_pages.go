package state

import (
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/packed"
)

const (
	// PackingAge is the age at which compaction and uploads have normally finished with a catalog entry.
	PackingAge = 6 * time.Hour
	// The keys of a page differ only in that many digits of their time: 2.8 hours of trace blocks, or 11.6 days of results.
	blockPageDigitCount, resultPageDigitCount = 4, 6
	// timeFieldBytes is the length of "<scope><duration class>-<last time>".
	timeFieldBytes = 15
)

// CatalogLayout divides the keys that sort by time into pages.
var CatalogLayout packed.Layout = func(key string) string {
	suffix, isObject := strings.CutPrefix(key, ObjectPrefix)
	collection, suffix, _ := strings.Cut(suffix, ".")
	_, field, _ := strings.Cut(suffix, ".")
	fieldBytes := timeFieldBytes - blockPageDigitCount
	if Collection(collection) == CollectionResults {
		fieldBytes = timeFieldBytes - resultPageDigitCount
	} else if Collection(collection) != CollectionBlocks {
		return ""
	}
	if !isObject || len(field) < fieldBytes || field[0] > '9' || field[2] != '-' {
		return ""
	}
	return key[:len(key)-len(field)+fieldBytes]
}

// OpenCatalog returns the store through which the catalog in stored must be read and written.
func OpenCatalog(stored meta.Store) *packed.Store { return packed.NewStore(stored, CatalogLayout) }

// IsDueForPacking reports whether a catalog key has reached PackingAge at the Unix time now.
func IsDueForPacking(key string, now int64) bool {
	return parseLastTime(key) < now-ToSeconds(PackingAge)
}
