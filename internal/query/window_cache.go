package query

import (
	"bytes"
	"strings"

	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
)

const (
	maxWindowCacheBytes  = 64 << 20
	maxCachedWindowBytes = 1 << 20
	// These are the approximate fixed sizes of a cached window and of each of its rows.
	windowOverheadBytes, rowOverheadBytes = 256, 64
)

// windowKey identifies the selected rows of one unsealed window of one partition. Runs are immutable,
// and a late span adds a run, so the rows of a key never change.
type windowKey struct {
	version              rules.Version
	windowEnd            int64
	groupsKey, inputsKey string
}

type cachedRow struct{ groupKey, value []byte }

// windowCache saves a repeated query from reading a page of every run of every unsealed window, and from merging them.
type windowCache = boundedcache.Cache[windowKey, []cachedRow]

func joinRunNames(runs []storedRun) string {
	names := make([]string, len(runs))
	for index, run := range runs {
		names[index] = run.object.Name
	}
	return strings.Join(names, "/")
}

// readThroughCache visits the rows of a window. It calls readRows unless they are cached for the same inputsKey.
func (scan *resultScan) readThroughCache(windowEnd int64, inputsKey string, readRows func(rowVisitor) error) error {
	if scan.cache == nil {
		return readRows(scan.visit)
	}
	key := windowKey{version: scan.only.Version, windowEnd: windowEnd, groupsKey: scan.groupsKey, inputsKey: inputsKey}
	rows, isCached := scan.cache.Get(key)
	if isCached {
		for _, row := range rows {
			if err := scan.visit(merge.ResultKey{Version: key.version, WindowEnd: windowEnd, GroupKey: row.groupKey}, row.value); err != nil {
				return err
			}
		}
		return nil
	}
	byteCount := windowOverheadBytes + len(key.groupsKey) + len(key.inputsKey)
	err := readRows(func(rowKey merge.ResultKey, value []byte) error {
		if byteCount += rowOverheadBytes + len(rowKey.GroupKey) + len(value); byteCount <= maxCachedWindowBytes {
			rows = append(rows, cachedRow{groupKey: bytes.Clone(rowKey.GroupKey), value: bytes.Clone(value)})
		}
		return scan.visit(rowKey, value)
	})
	if err == nil && scan.checkCanceled() == nil && byteCount <= maxCachedWindowBytes {
		scan.cache.Put(key, rows, byteCount)
	}
	return err
}
