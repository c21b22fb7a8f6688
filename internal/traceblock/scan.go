package traceblock

import (
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	// A scan for the newest spans reads firstBatchCount row groups, and then batchGrowth times as many at a time.
	firstBatchCount, batchGrowth = 8, 4
	// maxPreloadCount bounds the row groups that are read concurrently.
	maxPreloadCount = 128
	// A scan of a block with a low latency reads up to maxSinglePageReadCount dictionary pages one by one.
	maxSinglePageReadCount = 24
)

// TimeBounds selects spans by their times. A span that starts after its end counts as starting at its end.
type TimeBounds struct{ MinEndUnixNanos, MaxStartUnixNanos uint64 }

// AllTimes selects every span.
var AllTimes = TimeBounds{MaxStartUnixNanos: math.MaxUint64}

// ScanOptions configures Selection.ScanSpans.
type ScanOptions struct {
	Projection *Projection // The scan may add fields.
	// CheckProgress is called after each row group or about as much data. Its error ends the scan.
	CheckProgress func() error
	// CompileTest returns the test of a Condition.Filter.
	CompileTest func(traceql.Expression) func(*otlp.Span) bool
	// GetTimeBounds, unless nil, returns the spans that the visitor still needs. They may only become fewer.
	// The scan then begins with the row groups that have the newest spans.
	GetTimeBounds func() TimeBounds
}

// groupScan is one call of ScanSpans.
type groupScan struct {
	*Selection
	ScanOptions
	reader *blockReader
	cursor *Cursor
	times  TimeBounds
}

// ScanSpans calls visit for each admitted span that satisfies the condition and the time bounds, and for some others.
// It stops at the first error of visit. Without options.GetTimeBounds the spans are in trace ID order.
func (selection *Selection) ScanSpans(options ScanOptions, visit func(*Cursor) error) error {
	cursor := &Cursor{span: otlp.Span{Envelope: new(otlp.Envelope)}, masker: newSpanMasker(options.Projection.reader)}
	switch {
	case selection.IsEmpty(), selection.hasIndex && options.GetTimeBounds != nil && !selection.header.mayOverlap(options.GetTimeBounds()):
		return nil
	case isLegacyBlock(selection.block):
		return selection.scanLegacyBlock(cursor, options, visit)
	}
	if selection.RestrictsResources() {
		options.Projection.AddField(Field{Part: PartResource})
	}
	scan := groupScan{Selection: selection, ScanOptions: options, reader: acquireBlockReader(selection.block), cursor: cursor, times: AllTimes}
	defer scan.reader.release()
	groups, batchCount := selection.listGroups(), math.MaxInt
	if cursor.reader = scan.reader; selection.runParallel == nil {
		scan.reader.dictionaries.singlePageReadCount = maxSinglePageReadCount
	}
	if options.GetTimeBounds != nil && len(groups) > firstBatchCount && selection.hasIndex {
		if err := selection.readExtremes(); err != nil {
			return err
		}
		batchCount = firstBatchCount
		slices.SortStableFunc(groups, func(left, right int) int {
			return cmp.Compare(selection.getExtremes(right).lastEndUnixNanos, selection.getExtremes(left).lastEndUnixNanos)
		})
	}
	for len(groups) > 0 {
		batch := groups[:min(batchCount, len(groups))]
		groups, batchCount = groups[len(batch):], len(batch)*batchGrowth
		if len(groups) < batchCount { // Adjacent row groups share their reads.
			batch, groups = batch[:len(batch)+len(groups)], nil
		}
		slices.Sort(batch)
		for chunk := range slices.Chunk(batch, maxPreloadCount) {
			if err := scan.visitGroups(chunk, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (selection *Selection) scanLegacyBlock(cursor *Cursor, options ScanOptions, visit func(*Cursor) error) error {
	uncheckedBytes := 0
	return scanLegacySpans(selection.block, func(span *otlp.Span, reason Reason, _ int64) error {
		cursor.Reason, cursor.EndUnixNanos, cursor.span, cursor.isLoaded = reason, span.EndUnixNanos, *span, true
		uncheckedBytes += len(span.Encoded)
		selection.readBytes += int64(len(span.Encoded))
		if err := visit(cursor); err != nil || uncheckedBytes < maxGroupBytes {
			return err
		}
		uncheckedBytes = 0
		return options.CheckProgress()
	})
}

// isGroupOutsideTimes updates scan.times.
func (scan *groupScan) isGroupOutsideTimes(group int) bool {
	if scan.GetTimeBounds != nil {
		scan.times = scan.GetTimeBounds()
	}
	return !scan.getExtremes(group).mayOverlap(scan.times)
}

// visitGroups scans the ascending groups, which it overwrites.
func (scan *groupScan) visitGroups(groups []int, visit func(*Cursor) error) error {
	groups = slices.DeleteFunc(groups, scan.isGroupOutsideTimes)
	block, err := scan.block.Preload(groups, scan.runParallel)
	if err != nil {
		return err
	}
	position := 0
	return block.VisitPages(groups, func(key, value []byte) error {
		if position == len(groups) { // Each row is a page.
			return wrapCorruption(errInvalidReference)
		}
		position++
		scan.readBytes += int64(len(value))
		isNeeded, err := scan.openIfNeeded(groups[position-1], key, value)
		if isNeeded && err == nil {
			err = scan.visitRows(visit)
		}
		return cmp.Or(scan.reader.findValueError(&scan.reader.dictionaries), scan.cursor.err, err, scan.CheckProgress())
	})
}

// testsRows reports whether isRowNeeded can be false.
func (scan *groupScan) testsRows() bool { return scan.times != AllTimes || !scan.root.resources.isAll }

// openIfNeeded decodes a row group in steps, and stops after the first that shows that it has no match.
func (scan *groupScan) openIfNeeded(group int, key, value []byte) (isNeeded bool, err error) {
	if scan.isGroupOutsideTimes(group) {
		return false, nil
	}
	reader, testsRows := scan.reader, scan.testsRows()
	err = reader.openFrames(value, scan.Projection)
	if err == nil && testsRows {
		if err = reader.decodeTimesAndResources(); err == nil && !scan.hasNeededRow() {
			return false, nil
		}
	}
	if err == nil {
		if err = reader.decodeColumns(); err == nil && !scan.mayMatchValues(&scan.root, uint32(group)) {
			return false, nil
		}
	}
	if err == nil && !testsRows {
		err = reader.decodeTimesAndResources()
	}
	if err = reader.finishOpening(key, err); err != nil {
		return false, err
	}
	reader.resetFields()
	return true, reader.decodeTokens(len(reader.rows))
}

func (scan *groupScan) visitRows(visit func(*Cursor) error) (err error) {
	cursor, rows := scan.cursor, scan.reader.rows
	cursor.groupNumber++
	needsAll := !scan.testsRows()
	for position := 0; position < len(rows) && err == nil; position++ {
		if row := &rows[position]; needsAll || scan.isRowNeeded(row) {
			cursor.moveToRow(row)
			err = visit(cursor)
		}
	}
	return err
}
