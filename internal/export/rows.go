package export

import (
	"bytes"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// maxSkippedRows is the distance above which a new scan replaces stepping through the rows. A new
// scan for each rule would decompress a page once for every small rule in it.
const maxSkippedRows = 4096

// windowRows reads the final rows of one partition and window end, one rule version at a time.
type windowRows struct {
	windowEnd      int64
	rulesByVersion map[rules.Version]*rules.Rule
	// A sealed window has results, and an unsealed one has runs.
	results, runs []*sortedtable.Reader
	// For omittedVersions, readLargeWindow takes the place of runs.
	omittedVersions []rules.Version
	readLargeWindow func(rules.Version) (sortedtable.Iterator, error)

	rows        sortedtable.Iterator
	isExhausted bool
	keyPrefix   []byte // Of the selected version.
	// holdsOneVersion is true if rows lacks rows of later versions.
	holdsOneVersion bool
	err             error
}

func (scan *windowScan) openRows(partition int, windowEnd int64) (*windowRows, error) {
	opened := &windowRows{windowEnd: windowEnd, rulesByVersion: scan.rules.rulesByVersion}
	opened.omittedVersions = merge.ListOmittedVersions(scan.snapshot, partition, windowEnd)
	opened.readLargeWindow = func(version rules.Version) (sortedtable.Iterator, error) {
		reader := merge.LargeReader{
			Window: scan.snapshot.FindLargeWindow(partition, version, windowEnd), Rule: opened.rulesByVersion[version],
			Keys: merge.SelectVersion(version), OpenTable: scan.objects.OpenTableForScan,
		}
		if reader.Window == nil { // It is abandoned.
			return sortedtable.Merge(nil), nil
		}
		return reader.ReadRows(scan.snapshot)
	}
	for _, stored := range scan.snapshot.ListObjects(state.CollectionResults.SelectPartition(partition)) {
		if stored.MinTime <= windowEnd && windowEnd <= stored.MaxTime {
			table, err := scan.objects.OpenTableForScan(stored, stored.SelectWhole())
			if err != nil {
				return nil, err
			}
			opened.results = append(opened.results, table)
		}
	}
	for _, stored := range scan.snapshot.ListObjects(state.CollectionRuns.SelectPartition(partition)) {
		for _, section := range stored.Sections {
			if section.Time == windowEnd && windowEnd > scan.snapshot.Cursors[state.KindMerge][partition].SealedBefore {
				table, err := scan.objects.OpenTableForScan(stored, section)
				if err != nil {
					return nil, err
				}
				opened.runs = append(opened.runs, table)
			}
		}
	}
	return opened, nil
}

// selectVersion moves to the first row of version. Successive calls need ascending versions.
func (window *windowRows) selectVersion(version rules.Version) {
	window.keyPrefix = merge.ResultKey{Version: version, WindowEnd: window.windowEnd}.AppendEncoded(nil)
	isOmitted := slices.Contains(window.omittedVersions, version)
	if isOmitted || window.holdsOneVersion {
		window.rows, window.holdsOneVersion = nil, isOmitted
	}
	for count := 0; window.rows != nil && count < maxSkippedRows; count++ {
		if window.isExhausted || bytes.Compare(window.rows.Key(), window.keyPrefix) >= 0 {
			return
		}
		window.advanceRow()
	}
	var inputs, runs []sortedtable.Iterator
	for _, table := range window.results {
		inputs = append(inputs, table.Scan(window.keyPrefix, nil))
	}
	for _, table := range window.runs {
		rows := table.Scan(aggregate.AppendKeyPrefix(nil, version), nil)
		runs = append(runs, merge.OmitVersions(rows, window.omittedVersions))
	}
	if isOmitted {
		var large sortedtable.Iterator
		if large, window.err = window.readLargeWindow(version); window.err != nil {
			window.isExhausted = true
			return
		}
		inputs = append(inputs, large)
	} else if len(runs) > 0 {
		inputs = append(inputs, merge.FinalizeRuns(runs, window.windowEnd, window.rulesByVersion))
	}
	window.rows = sortedtable.Merge(inputs)
	window.advanceRow()
}

func (window *windowRows) advanceRow() { window.isExhausted = !window.rows.Next() }

// hasRow reports whether the current row is of the selected version. It is false after an error.
func (window *windowRows) hasRow() bool {
	return window != nil && !window.isExhausted && bytes.HasPrefix(window.rows.Key(), window.keyPrefix)
}

func (window *windowRows) getGroupKey() []byte { return window.rows.Key()[len(window.keyPrefix):] }

func (window *windowRows) getError() error {
	if window == nil {
		return nil
	}
	if window.err != nil {
		return window.err
	}
	return window.rows.Err()
}
