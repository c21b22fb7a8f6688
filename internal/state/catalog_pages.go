package state

import (
	"slices"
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
	// A deletion rewrites its page, and maxRewrittenPageCount full pages fit in etcd's default request of 1.5 MiB.
	maxRewrittenPageCount = 8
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

// GroupDeletions divides objects into batches of up to maxCount, sorted by name, that one transaction can delete.
func GroupDeletions(objects []*Object, maxCount int) (batches [][]*Object) {
	remaining := slices.SortedFunc(slices.Values(objects), func(left, right *Object) int { return strings.Compare(left.Key, right.Key) })
	for len(remaining) > 0 {
		count, prefixes := 0, map[string]bool{}
		for ; count < min(len(remaining), maxCount); count++ {
			if prefixes[CatalogLayout(remaining[count].Key)] = true; len(prefixes) > maxRewrittenPageCount {
				break
			}
		}
		batches, remaining = append(batches, sortObjects(remaining[:count:count])), remaining[count:]
	}
	return batches
}
