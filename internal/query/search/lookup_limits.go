package search

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// The limits of a lookup that holds a whole trace in memory. docs/reference/limits.md states them.
const (
	maxTraceSpanCount, maxTraceBytes           = 1_000_000, 256 << 20
	maxSmallTraceSpanCount, maxSmallTraceBytes = 50_000, 8 << 20
	maxSmallLookupCount, maxLargeLookupCount   = 16, 1
	lookupQueueTimeout                         = 30 * time.Second
)

// NewTraceBudget returns the budget of the largest trace that a lookup returns.
func NewTraceBudget() *traceblock.Budget {
	return &traceblock.Budget{MaxSpanCount: maxTraceSpanCount, MaxBytes: maxTraceBytes}
}

func newSmallTraceBudget() *traceblock.Budget {
	return &traceblock.Budget{MaxSpanCount: maxSmallTraceSpanCount, MaxBytes: maxSmallTraceBytes}
}

// lookupClass limits the concurrent lookups of the traces that fit one budget.
type lookupClass struct {
	description string
	newBudget   func() *traceblock.Budget
	slots       *semaphore
}

// newLookupClasses returns the classes in ascending order of size.
func newLookupClasses(scheduler platform.Scheduler) []lookupClass {
	return []lookupClass{
		{fmt.Sprint(maxSmallLookupCount, " trace lookups"), newSmallTraceBudget, newSemaphore(scheduler, maxSmallLookupCount)},
		{fmt.Sprint(maxLargeLookupCount, " lookup of a large trace"), NewTraceBudget, newSemaphore(scheduler, maxLargeLookupCount)},
	}
}

// traceReadError is a failure to read a trace from blocks.
type traceReadError struct {
	error
	blocks []*state.Object
}

func (failure *traceReadError) Unwrap() error { return failure.error }

// LoadTrace calls process with the result of FindSpans, and holds a slot until it returns. It fails
// with an *api.Error if the trace is too large or no slot becomes free.
func (searcher *Searcher) LoadTrace(snapshot *state.Snapshot, id otlp.TraceID, summary *decide.Summary, process func([]traceblock.StoredSpan) error) error {
	loadInClass := func(class lookupClass) error {
		if !class.slots.acquire(lookupQueueTimeout) {
			return &api.Error{StatusCode: http.StatusServiceUnavailable, Message: "this node is running its limit of " + class.description + "; retry later"}
		}
		defer class.slots.release()
		spans, err := searcher.FindSpans(snapshot, id, summary, class.newBudget())
		if err != nil {
			return err
		}
		return process(spans)
	}
	for _, class := range searcher.lookups {
		if err := loadInClass(class); !errors.Is(err, traceblock.ErrBudgetExceeded) {
			return err
		}
		if searcher.reader == nil {
			continue
		}
		// No limit may show that a trace of other teams exists.
		if isVisible, err := searcher.HasVisibleSpan(snapshot, id, summary); err != nil {
			return err
		} else if !isVisible {
			return process(nil)
		}
	}
	return &api.Error{StatusCode: http.StatusUnprocessableEntity, Message: fmt.Sprintf(
		"trace %s exceeds the limit of %d stored spans or %d MiB; read it with `spanfold trace --stream` or GET /spanfold/v1/traces/%[1]s/spans",
		id, maxTraceSpanCount, maxTraceBytes>>20)}
}

// StreamSpans passes every stored copy of the spans of a trace of any size to visit, in batches of
// bounded size. The blocks of a large trace are read newest first.
func (searcher *Searcher) StreamSpans(snapshot *state.Snapshot, id otlp.TraceID, summary *decide.Summary, visit func([]traceblock.StoredSpan) error) error {
	spans, err := searcher.FindSpans(snapshot, id, summary, newSmallTraceBudget())
	return searcher.streamFoundSpans(id, spans, err, visit)
}

// streamFoundSpans is StreamSpans after its call of FindSpans, which returned spans and err.
func (searcher *Searcher) streamFoundSpans(
	id otlp.TraceID, spans []traceblock.StoredSpan, err error, visit func([]traceblock.StoredSpan) error,
) error {
	if len(spans) > 0 {
		return visit(spans)
	}
	failure, hasBlocks := errors.AsType[*traceReadError](err)
	if !hasBlocks || !errors.Is(err, traceblock.ErrBudgetExceeded) {
		return err
	}
	compareBlocks := func(left, right *state.Object) int { return cmp.Compare(right.MaxTime, left.MaxTime) }
	for _, block := range slices.SortedStableFunc(slices.Values(failure.blocks), compareBlocks) {
		table, err := searcher.openTable(block, block.SelectWhole())
		if err == nil {
			finder := traceblock.TraceFinder{Block: table, Reader: searcher.reader}
			err = finder.VisitTrace(id, visit)
			finder.Release()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
