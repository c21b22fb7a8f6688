package search

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// minThinnedGroupCount is the number of a block's selected row groups that are read with any stride. A selective query
// thus keeps its precision.
const minThinnedGroupCount = 32

type metricsParameters struct {
	Query      string            `json:"query"` // One traceql.Aggregation.
	Grid       tracemetrics.Grid `json:"grid"`
	MayBeExact bool              `json:"exact"`
	// LegacyRatio is that of traceblock.Reason.ComputeWeight.
	LegacyRatio float64 `json:"legacy_ratio"`
	// The scan may read only one of every Stride row groups. Each is a range of trace IDs, and so a sample of the traces.
	Stride int `json:"stride"`
}

// compiledAggregation is immutable.
type compiledAggregation struct {
	*traceql.Aggregation
	// spanCondition selects the spans that count, or unless plan is nil, those among which plan selects.
	spanCondition traceql.Expression
	plan          *spanset.Plan
	// outputs are the argument, the items of by() and the selection of compare().
	outputs      []traceql.Expression
	selectsRoots bool
}

func compileAggregation(aggregation *traceql.Aggregation) *compiledAggregation {
	compiled := &compiledAggregation{Aggregation: aggregation}
	if aggregation.Query.Field != nil {
		compiled.outputs = append(compiled.outputs, aggregation.Query.Field)
	}
	for _, item := range aggregation.Query.GroupBy {
		compiled.outputs = append(compiled.outputs, item.Expression)
	}
	if aggregation.Comparison != nil {
		compiled.outputs = append(compiled.outputs, aggregation.Comparison.Selection)
	}
	condition, isExact := spanset.FindSpanCondition(aggregation.Pipeline)
	if compiled.spanCondition = condition; !isExact || slices.ContainsFunc(compiled.outputs, traceql.HasJoinedField) {
		compiled.plan = spanset.Compile(aggregation.Pipeline, compiled.outputs...)
	}
	compiled.selectsRoots = slices.ContainsFunc(splitByField(condition, traceql.OperatorAnd), isRootCondition)
	return compiled
}

// metricsScanner adds up the tallies of one job.
type metricsScanner struct {
	metricsParameters
	*compiledAggregation
	condition traceblock.Condition
	mutex     sync.Mutex
	tally     *tracemetrics.Tally
}

func newMetricsScanner(parameters metricsParameters, _ TimeRange) (jobScanner[[]byte], error) {
	expression, err := ParseMetrics(parameters.Query)
	if err != nil {
		return nil, err
	}
	if grid := parameters.Grid; grid.StepMillis <= 0 || grid.CountSteps() > tracemetrics.MaxStepCount+1 {
		return nil, fmt.Errorf("invalid grid %+v", grid)
	}
	compiled := compileAggregation(traceql.ListAggregations(expression)[0])
	return &metricsScanner{
		metricsParameters: parameters, compiledAggregation: compiled, condition: planCondition(compiled.spanCondition),
		tally: tracemetrics.NewTally(compiled.Aggregation, parameters.MayBeExact),
	}, nil
}

func (scanner *metricsScanner) getCondition() *traceblock.Condition { return &scanner.condition }

func (*metricsScanner) getMinEnd() uint64 { return 0 }

func (scanner *metricsScanner) isFull() bool {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	return scanner.tally.IsOverflowed
}

func (scanner *metricsScanner) getResult() []byte { return scanner.tally.Encode() }

// scanBlock adds nothing after an error, because another worker then counts the block.
func (scanner *metricsScanner) scanBlock(scan *blockScan) error {
	counter := &spanCounter{metricsScanner: scanner, scan: scan, tally: tracemetrics.NewTally(scanner.Aggregation, scanner.MayBeExact), stride: 1}
	if stride := min(scanner.Stride, scan.selection.CountGroups()/minThinnedGroupCount); stride > 1 {
		scan.selection.ThinGroups(int(xxh3.Hash(scan.table.GetPageKey(0))%uint64(stride)), stride)
		counter.stride, counter.tally.IsThinned = float64(stride), true
	}
	err := counter.countSpans()
	if err == nil {
		err = scan.checkDeadline() // An interrupted evaluator returns no error itself.
	}
	if err == nil {
		scanner.mutex.Lock()
		defer scanner.mutex.Unlock()
		scanner.tally.AddTally(counter.tally)
	}
	return err
}

// spanCounter fills the tally of one block.
type spanCounter struct {
	*metricsScanner
	scan   *blockScan
	tally  *tracemetrics.Tally
	stride float64
	span   tracemetrics.Span
	// weights has that of the last span with each reason.
	weights [traceblock.ReasonCount]cachedWeight
	// span.Step has the spans that end in [stepStartUnixNanos, stepStartUnixNanos + stepNanos).
	stepStartUnixNanos, stepNanos uint64
}

type cachedWeight struct {
	isKnown     bool
	sampleRatio float32
	weight      float64
}

func (counter *spanCounter) countSpans() error {
	if counter.plan != nil {
		return counter.countInWholeTraces()
	}
	addSpan := counter.newSpanAdder(&counter.scan.projection, nil)
	return counter.scan.visitMatches(counter.spanCondition, func(cursor *traceblock.Cursor) error {
		return counter.countSpan(cursor, addSpan)
	})
}

// countInWholeTraces counts the results that are in the scanned block. The scans of the related blocks count the others.
func (counter *spanCounter) countInWholeTraces() error {
	loader := newTraceLoader(counter.scan, counter.plan)
	defer loader.release()
	var lastID otlp.TraceID
	var index int32
	var results []int32
	addSpan := counter.newSpanAdder(&loader.projection, func(span *otlp.Span) *otlp.Span { return loader.JoinSpan(index, span) })
	visitSpan := func(span spanset.Span) (err error) {
		if cursor := span.(*blockSpans).Cursor; len(results) > 0 && results[0] == index {
			if results = results[1:]; counter.scan.times.selectsSpan(cursor) {
				err = counter.countSpan(cursor, addSpan)
			}
		}
		index++
		return err
	}
	return counter.scan.visitMatches(counter.spanCondition, func(cursor *traceblock.Cursor) error {
		id, _ := cursor.GetIdentity()
		if id == lastID {
			return nil
		}
		sets, err := loader.evaluateTrace(id)
		if lastID = id; errors.Is(err, spanset.ErrTraceTooLarge) {
			counter.tally.HasUnevaluatedTrace = true
			return nil
		}
		counter.tally.HasLongTrace = counter.tally.HasLongTrace || loader.MeasureTrace() > relatedSeconds*1e9
		if index, results = 0, loader.UniteSpansets(sets); err != nil || len(results) == 0 {
			return err
		}
		return loader.visitBlock(counter.scan.table, visitSpan)
	})
}

// weighSpan returns 0 for a span that the sample represents. Every error span is stored, whatever its reason.
func (counter *spanCounter) weighSpan(cursor *traceblock.Cursor) float64 {
	if cursor.Reason == traceblock.ReasonError {
		return 1
	}
	if _, statusCode := cursor.GetKindAndStatusCode(); statusCode == otlp.StatusCodeError {
		return 1
	}
	cached := &counter.weights[cursor.Reason]
	if !cached.isKnown || cached.sampleRatio != cursor.SampleRatio {
		*cached = cachedWeight{isKnown: true, sampleRatio: cursor.SampleRatio, weight: cursor.Reason.ComputeWeight(cursor.SampleRatio, counter.LegacyRatio)}
	}
	return cached.weight
}

// countSpan describes the cursor's span in counter.span, and calls addSpan.
func (counter *spanCounter) countSpan(cursor *traceblock.Cursor, addSpan func(*traceblock.Cursor)) error {
	span := &counter.span
	if counter.scan.reader.SelectsOwnSpans() && cursor.IsMasked() {
		return nil
	}
	if span.Weight = counter.weighSpan(cursor) * counter.stride; span.Weight == 0 {
		return nil
	}
	id, startUnixNanos := cursor.GetIdentity()
	if id != span.TraceID {
		span.TraceID, span.TraceNumber, span.PartCount = id, span.TraceNumber+1, 0
	}
	if span.PartCount == 0 && span.Weight > 1 {
		holders, err := counter.scan.listHolders(id)
		if err != nil {
			return err
		}
		span.PartCount = 1 + len(holders)
	}
	if span.EndUnixNanos = cursor.EndUnixNanos; span.EndUnixNanos-counter.stepStartUnixNanos >= counter.stepNanos {
		span.Step = counter.Grid.FindStep(span.EndUnixNanos)
		counter.stepStartUnixNanos, counter.stepNanos = uint64(counter.Grid.FindTimestamp(span.Step-1))*1e6, uint64(counter.Grid.StepMillis)*1e6
	}
	span.Value = traceql.Number{Int: computeDuration(startUnixNanos, cursor.EndUnixNanos)}
	if addSpan(cursor); counter.tally.IsOverflowed {
		return errLimitReached
	}
	return nil
}
