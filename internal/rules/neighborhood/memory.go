package neighborhood

import (
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

const maxBatchBytes = 4 << 20

// SpanSet joins spans that fit in memory together. It does not remove the copies of a span.
type SpanSet struct {
	plan          *Plan
	windowSeconds int64
	builder       Builder
	batch         *spanbatch.Batch
	rows          []Row
	window        int64 // Of rows.
}

// NewSpanSet returns an empty set.
func NewSpanSet(plan *Plan, windowSeconds int64) *SpanSet {
	return &SpanSet{plan: plan, windowSeconds: windowSeconds, batch: spanbatch.NewBatch()}
}

// Size returns the memory that the spans occupy, in bytes.
func (set *SpanSet) Size() int { return set.builder.Size() + set.batch.Size() }

// AddSpan copies what it retains of a validated span. window is the start of its window, and not negative.
func (set *SpanSet) AddSpan(span *otlp.Span, window int64, isTraceKept bool) error {
	if window != set.window || set.batch.Size() > maxBatchBytes {
		if err := set.projectRows(); err != nil {
			return err
		}
	}
	set.window, set.rows = window, append(set.rows, Row{Index: uint32(len(set.rows)), IsTraceKept: isTraceKept})
	set.batch.AppendSpan(span)
	return nil
}

func (set *SpanSet) projectRows() error {
	defer set.batch.Reset()
	rows := set.rows
	set.rows = set.rows[:0]
	return set.builder.AddRows(set.plan, set.batch, set.window, rows)
}

// Join is Plan.Join for all windows. It empties the set. span is valid until visit returns.
func (set *SpanSet) Join(visit func(span *otlp.Span, window int64, isTraceKept bool) error) error {
	if err := set.projectRows(); err != nil {
		return err
	}
	output, reader := set.plan.NewOutput(), spanbatch.SpanReader{}
	request := Request{WindowSeconds: set.windowSeconds, SelectOutput: func(int64) *Output { return output }}
	request.Visit = func(window int64, isTraceKept bool) error {
		span, err := reader.ReadSpan(output.Batch, &output.Batch.Rows[len(output.Batch.Rows)-1])
		if err != nil {
			return err
		}
		if err = visit(span, window, isTraceKept); output.Batch.Size() > maxBatchBytes {
			output.Reset()
		}
		return err
	}
	for _, table := range set.builder.Finish(1) {
		opened, err := sortedtable.OpenBytes(table.Data)
		if err != nil {
			return err
		}
		request.Inputs, request.End = append(request.Inputs, Input{Window: table.Window, Table: opened}), table.Window+1
	}
	return set.plan.Join(request)
}
