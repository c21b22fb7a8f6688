package search

import (
	"errors"
	"math"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// checkIntervalBytes is the size of the resources or scopes between two calls of blockScan.checkDeadline.
const checkIntervalBytes = 256 << 10

// Below minHeaderScanGroupCount selected row groups, reading them costs less than testing all resources.
const minHeaderScanGroupCount = 8

// errLimitReached is returned by a visitor that needs no more spans.
var errLimitReached = errors.New("result limit reached")

// TimeRange is [Start, End) in Unix seconds. It selects the spans that end in it, and the traces that overlap it.
type TimeRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

var allTimes = TimeRange{End: math.MaxInt64}

// blockScan is one pass over one block.
type blockScan struct {
	table         *sortedtable.Reader
	times         TimeRange
	checkDeadline func() error
	// projection must have the fields that the visitor reads. visitMatches adds those of the filter.
	projection traceblock.Projection
	reader     *teams.Reader // See setReader.
	// selection, unless nil, holds the row groups for the filter of visitMatches.
	selection *traceblock.Selection
	// getTimeBounds is traceblock.ScanOptions.GetTimeBounds.
	getTimeBounds func() traceblock.TimeBounds
	// testValue, unless nil, replaces the tests of the conditions of selection.
	testValue func(*otlp.Span) bool
	// isWithinTimes is true if all admitted spans of the block end in times.
	isWithinTimes bool

	// runParallel is that of traceblock.SelectGroups.
	runParallel sortedtable.ParallelRunner
	// openRelated, unless nil, opens the blocks that may have other spans of the block's traces.
	openRelated func() ([]relatedTable, error)

	related        relatedTables
	traceReadBytes int64 // Of a traceLoader.
	isTruncated    bool  // A visitor returned errLimitReached.
}

func (scan *blockScan) addFields(fields []traceql.Field) {
	for _, field := range fields {
		scan.projection.AddField(locateField(field))
	}
}

// visitMatches calls visit for each admitted span in the time range that satisfies filter. Without getTimeBounds they
// are in trace ID order.
func (scan *blockScan) visitMatches(filter traceql.Expression, visit func(*traceblock.Cursor) error) (err error) {
	if scan.selection == nil {
		if scan.selection, err = traceblock.SelectGroups(scan.table, new(planCondition(filter)), 0, nil); err != nil {
			return err
		}
	}
	if mayMatch, err := scan.hasMatchingHeaders(filter); err != nil || !mayMatch {
		return err
	}
	scan.addFields(traceql.AppendFields(nil, filter))
	isMatch := planFilter(filter, newTestCache(scan.checkDeadline))
	options := traceblock.ScanOptions{
		Projection: &scan.projection, CheckProgress: scan.checkDeadline, GetTimeBounds: scan.getTimeBounds,
		CompileTest: func(filter traceql.Expression) func(*otlp.Span) bool {
			if scan.testValue != nil {
				return scan.testValue
			}
			return compileTest(filter, scan.checkDeadline)
		},
	}
	visibility := visibilityTest{scan: scan}
	defer func() { visibility.loader.release() }()
	err = scan.selection.ScanSpans(options, func(cursor *traceblock.Cursor) error {
		if !scan.times.selectsSpan(cursor) || !isMatch(cursor) {
			return nil
		}
		if scan.reader != nil {
			if isVisible, err := visibility.isVisible(cursor); err != nil || !isVisible {
				return err
			}
		}
		return visit(cursor)
	})
	return scan.recordTruncation(err)
}

func (scan *blockScan) recordTruncation(err error) error {
	scan.isTruncated = errors.Is(err, errLimitReached)
	if scan.isTruncated {
		return nil
	}
	return err
}

// visitHeaders calls visit for each resource, or each scope, that satisfies filter. It ignores the time range.
// It cannot tell which traces a reader sees, so it fails with one.
func (scan *blockScan) visitHeaders(
	part traceblock.Part, filter traceql.Expression, visit func(*otlp.Span) error,
) error {
	if scan.reader != nil {
		return errors.New("a scan with a reader cannot visit resources or scopes without their spans")
	}
	evaluator, uncheckedBytes := compileFilter(filter), 0
	evaluator.SetDeadlineCheck(scan.checkDeadline)
	return traceblock.ScanHeaders(scan.table, part, func(span *otlp.Span) (err error) {
		uncheckedBytes += traceblock.MeasureEnvelope(span.Envelope)
		if uncheckedBytes >= checkIntervalBytes {
			uncheckedBytes, err = 0, scan.checkDeadline()
		}
		if err != nil || len(evaluator.Evaluate(span)) == 0 {
			return err
		}
		return visit(span)
	})
}

// hasMatchingHeaders reports false if the block's resources or scopes show that no span satisfies filter.
func (scan *blockScan) hasMatchingHeaders(filter traceql.Expression) (bool, error) {
	if scan.selection.CountGroups() < minHeaderScanGroupCount || scan.reader != nil {
		return true, nil
	}
	for _, condition := range splitByField(filter, traceql.OperatorAnd) {
		field, isSingle := findSingleField(traceql.AppendFields(nil, condition))
		if !isSingle || !isHeaderPart(field.Part) || field.Part == traceblock.PartResource && scan.selection.RestrictsResources() {
			continue
		}
		err := scan.visitHeaders(field.Part, condition, func(*otlp.Span) error { return errLimitReached })
		if !errors.Is(err, errLimitReached) {
			return false, err
		}
	}
	return true, nil
}

func (times TimeRange) selectsSpan(cursor *traceblock.Cursor) bool {
	end := int64(cursor.EndUnixNanos / 1e9)
	return cursor.Reason != traceblock.ReasonOutOfWindow && times.Start <= end && end < times.End
}
