package query

import (
	"fmt"
	"strings"

	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
)

const (
	maxWindowCacheBytes  = 64 << 20
	maxCachedWindowBytes = 1 << 20
	// These are the approximate fixed sizes of a cached window and of each of its rows.
	windowOverheadBytes, rowOverheadBytes = 256, 80
)

// windowKey identifies the selected rows of one unsealed window of one partition. Runs are immutable,
// and a late span adds a run, so the rows of a key never change.
type windowKey struct {
	version              rules.Version
	windowEnd            int64
	groupsKey, inputsKey string
}

type finalRow struct {
	key   merge.ResultKey
	value []byte
}

func (row finalRow) measureBytes() int {
	return rowOverheadBytes + len(row.key.GroupKey) + len(row.value)
}

// windowCache saves a repeated query from reading a page of every run of every unsealed window, and from merging them.
type windowCache = boundedcache.Cache[windowKey, []finalRow]

// formatInputsKey includes the cursor's ShortenedAfter, on which merge.OmitLongLabels depends.
func (scan *resultScan) formatInputsKey(partition int, runs []merge.StoredRun) string {
	names := []string{fmt.Sprint(scan.snapshot.Cursors.Merge[partition].ShortenedAfter)}
	for _, run := range runs {
		names = append(names, run.Object.Name)
	}
	return strings.Join(names, "/")
}

func (scan *resultScan) buildWindowKey(windowEnd int64, inputsKey string) windowKey {
	return windowKey{version: scan.only.Version, windowEnd: windowEnd, groupsKey: scan.groupsKey, inputsKey: inputsKey}
}

func (scan *resultScan) findCachedRows(windowEnd int64, inputsKey string) (rows []finalRow, isCached bool) {
	if scan.cache == nil {
		return nil, false
	}
	return scan.cache.Get(scan.buildWindowKey(windowEnd, inputsKey))
}

// addCachedRows needs all selected rows of the window.
func (scan *resultScan) addCachedRows(windowEnd int64, inputsKey string, rows []finalRow) {
	if scan.cache == nil || scan.checkCanceled() != nil {
		return
	}
	byteCount := windowOverheadBytes + len(scan.groupsKey) + len(inputsKey)
	for _, row := range rows {
		byteCount += row.measureBytes()
	}
	scan.cache.Put(scan.buildWindowKey(windowEnd, inputsKey), rows, byteCount)
}

func (scan *resultScan) visitRows(rows []finalRow) error {
	for _, row := range rows {
		if err := scan.visit(row.key, row.value); err != nil {
			return err
		}
	}
	return nil
}
