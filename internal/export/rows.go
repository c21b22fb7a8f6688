package export

import (
	"bytes"
	"maps"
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
	scan           *windowScan
	partition      int
	windowEnd      int64
	rulesByVersion map[rules.Version]*rules.Rule
	// A sealed window has results, and an unsealed one has runs, and provisional results of the rules across spans.
	results, runs []*sortedtable.Reader
	// The rows of separateVersions need openSeparateRows. They are large or abandoned.
	separateVersions []rules.Version
	largeResults     map[rules.Version][]*state.Object

	rows        sortedtable.Iterator
	isExhausted bool
	keyPrefix   []byte // Of the selected version.
	// holdsOneVersion is true if rows lacks rows of later versions.
	holdsOneVersion bool
	err             error
}

func (scan *windowScan) openRows(partition int, windowEnd int64) (*windowRows, error) {
	opened := &windowRows{
		scan: scan, partition: partition, windowEnd: windowEnd, rulesByVersion: scan.rules.rulesByVersion,
		separateVersions: merge.ListOmittedVersions(scan.snapshot, partition, windowEnd),
		largeResults:     map[rules.Version][]*state.Object{},
	}
	for _, stored := range slices.Concat(scan.snapshot.ListObjects(state.CollectionResults.SelectPartition(partition)),
		scan.snapshot.ListObjects(state.CollectionProvisional.SelectPartition(partition))) {
		switch {
		case windowEnd < stored.MinTime || stored.MaxTime < windowEnd:
		case stored.RuleVersion != 0:
			opened.largeResults[stored.RuleVersion] = append(opened.largeResults[stored.RuleVersion], stored)
		default:
			table, err := scan.objects.OpenTableForScan(stored, stored.SelectWhole())
			if err != nil {
				return nil, err
			}
			opened.results = append(opened.results, table)
		}
	}
	opened.separateVersions = slices.AppendSeq(opened.separateVersions, maps.Keys(opened.largeResults))
	for _, stored := range scan.snapshot.ListObjects(state.CollectionRuns.SelectPartition(partition)) {
		for _, section := range stored.Sections {
			if section.Time == windowEnd && windowEnd > scan.snapshot.Cursors.Merge[partition].SealedBefore {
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
	isSeparate := slices.Contains(window.separateVersions, version)
	if isSeparate || window.holdsOneVersion {
		window.rows, window.holdsOneVersion = nil, isSeparate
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
		runs = append(runs, merge.OmitVersions(rows, window.separateVersions))
	}
	if isSeparate {
		var separate []sortedtable.Iterator
		if separate, window.err = window.openSeparateRows(version); window.err != nil {
			window.isExhausted = true
			return
		}
		inputs = append(inputs, separate...)
	} else if len(runs) > 0 {
		finalized := merge.FinalizeRuns(runs, window.windowEnd, window.rulesByVersion)
		inputs = append(inputs, merge.OmitLongLabels(finalized, window.scan.snapshot, window.partition, window.windowEnd))
	}
	window.rows = sortedtable.Merge(inputs)
	window.advanceRow()
}

// openSeparateRows returns a version's rows that are in no results object with other rules.
func (window *windowRows) openSeparateRows(version rules.Version) ([]sortedtable.Iterator, error) {
	snapshot, openTable := window.scan.snapshot, window.scan.objects.OpenTableForScan
	inputs := merge.ScanLargeResults(window.largeResults[version], openTable)
	reader := merge.LargeReader{
		Window: snapshot.FindLargeWindow(window.partition, version, window.windowEnd),
		Rule:   window.rulesByVersion[version], Keys: merge.SelectVersion(version), OpenTable: openTable,
	}
	if reader.Window == nil {
		return inputs, nil
	}
	unfinished, err := reader.ReadRows(snapshot)
	return append(inputs, unfinished), err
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
