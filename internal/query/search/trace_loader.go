package search

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// maxOpenBlockCount bounds the blocks whose row groups and dictionaries a traceLoader holds.
const maxOpenBlockCount = 16

// relatedTable is a block, with the runner of its concurrent reads if it is uploaded.
type relatedTable struct {
	table       *sortedtable.Reader
	runParallel sortedtable.ParallelRunner
}

// relatedTables is the state of blockScan.listHolders.
type relatedTables struct {
	opened []relatedTable // Nil until the first trace.
	// holders is the result for id.
	id      otlp.TraceID
	holders []*sortedtable.Reader
}

// listHolders returns the related blocks that may have spans of a trace. They are valid until a call with another id.
func (scan *blockScan) listHolders(id otlp.TraceID) (_ []*sortedtable.Reader, err error) {
	related := &scan.related
	if scan.openRelated != nil {
		if related.opened, err = scan.openRelated(); err != nil {
			return nil, err
		}
		scan.openRelated = nil
	}
	if id != related.id && len(related.opened) > 0 {
		related.id, related.holders = id, related.holders[:0]
		for _, other := range related.opened {
			related.holders = append(related.holders, other.table)
		}
		related.holders = traceblock.SelectTraceBlocks(related.holders, id)
	}
	return related.holders, nil
}

// findRunner returns the runner of the concurrent reads of the scanned block or a related one.
func (scan *blockScan) findRunner(table *sortedtable.Reader) sortedtable.ParallelRunner {
	for _, other := range scan.related.opened {
		if other.table == table {
			return other.runParallel
		}
	}
	return scan.runParallel
}

// traceLoader evaluates a plan on the traces of one scanned block, with their spans in the related blocks.
type traceLoader struct {
	*spanset.Evaluator
	scan       *blockScan
	plan       *spanset.Plan
	projection traceblock.Projection
	tests      testCache
	open       []*blockSpans // The scanned block is first, and then the most recently used is last.

	// id is the current trace, and holders are the related blocks that may have it.
	id      otlp.TraceID
	holders []*sortedtable.Reader
	trace   spanset.Trace
}

// blockSpans is the spanset.Span of one block.
type blockSpans struct {
	*traceblock.Cursor
	table  *sortedtable.Reader
	reader *traceblock.TraceReader
	tests  []func(*traceblock.Cursor) bool // For Plan.OwnConditions.
}

func (spans *blockSpans) ReadNode(node *spanset.Node) {
	node.ID, node.ParentID = spans.GetSpanIDs()
	node.Kind, node.StatusCode = spans.GetKindAndStatusCode()
	node.StartUnixNanos, node.EndUnixNanos = spans.GetStartUnixNanos(), spans.EndUnixNanos
	for index, test := range spans.tests {
		if test(spans.Cursor) {
			node.Filters |= 1 << index
		}
	}
}

// newTraceLoader returns a loader, which the caller must release.
func newTraceLoader(scan *blockScan, plan *spanset.Plan) *traceLoader {
	loader := newSpanLoader(scan)
	loader.Evaluator, loader.plan, loader.tests = spanset.NewEvaluator(plan, scan.checkDeadline), plan, newTestCache(scan.checkDeadline)
	for _, field := range plan.Fields {
		loader.projection.AddField(locateField(field))
	}
	loader.trace = loader.visitSpans
	return loader
}

// newSpanLoader is newTraceLoader for a caller that only visits spans, and evaluates nothing.
func newSpanLoader(scan *blockScan) *traceLoader {
	loader := &traceLoader{scan: scan, plan: new(spanset.Plan)}
	loader.projection.SetReader(scan.reader)
	return loader
}

// release accepts a nil loader.
func (loader *traceLoader) release() {
	for loader != nil && len(loader.open) > 0 {
		loader.closeBlock(0)
	}
}

func (loader *traceLoader) closeBlock(index int) {
	loader.scan.traceReadBytes += loader.open[index].reader.ReadBytes
	loader.open[index].reader.Release()
	loader.open = slices.Delete(loader.open, index, index+1)
}

// evaluateTrace takes a trace of the scanned block. That block's spans have the lowest indexes in the result.
func (loader *traceLoader) evaluateTrace(id otlp.TraceID) ([]spanset.Spanset, error) {
	holders, err := loader.scan.listHolders(id)
	if err != nil {
		return nil, err
	}
	loader.id, loader.holders = id, holders
	return loader.Evaluate(loader.trace)
}

func (loader *traceLoader) visitSpans(visit func(spanset.Span) error) error {
	err := loader.visitBlock(loader.scan.table, visit)
	for index := 0; index < len(loader.holders) && err == nil; index++ {
		err = loader.visitBlock(loader.holders[index], visit)
	}
	return err
}

// visitBlock visits the admitted spans that one block has of the current trace.
func (loader *traceLoader) visitBlock(table *sortedtable.Reader, visit func(spanset.Span) error) error {
	spans := loader.openBlock(table)
	readBytes := spans.reader.ReadBytes
	return spans.reader.VisitTrace(loader.id, func(cursor *traceblock.Cursor) error {
		if spans.reader.ReadBytes != readBytes {
			if readBytes = spans.reader.ReadBytes; loader.scan.checkDeadline() != nil {
				return loader.scan.checkDeadline()
			}
		}
		if spans.Cursor = cursor; cursor.Reason == traceblock.ReasonOutOfWindow {
			return nil
		}
		return visit(spans)
	})
}

func (loader *traceLoader) openBlock(table *sortedtable.Reader) (spans *blockSpans) {
	if index := slices.IndexFunc(loader.open, func(open *blockSpans) bool { return open.table == table }); index == 0 {
		return loader.open[0]
	} else if index > 0 {
		spans = loader.open[index]
		loader.open = slices.Delete(loader.open, index, index+1)
	} else {
		if len(loader.open) == maxOpenBlockCount {
			loader.closeBlock(1)
		}
		spans = &blockSpans{table: table, reader: traceblock.NewTraceReader(table, &loader.projection, loader.scan.findRunner(table))}
		for _, condition := range loader.plan.OwnConditions {
			spans.tests = append(spans.tests, planFilter(condition, loader.tests))
		}
	}
	loader.open = append(loader.open, spans)
	return spans
}
