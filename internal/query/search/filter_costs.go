package search

import (
	"cmp"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// A search of whole traces finds its candidates with one condition. All blocks must use the same, because the spans of a
// trace can be in several. So a first round estimates the cost of each condition from a few blocks.
const (
	// The sample is the largest sampledBlockCount of the first firstBlockCount blocks, and up to sampledGroupCount row groups of each.
	sampledBlockCount, firstBlockCount, sampledGroupCount = 2, 64, 4
	// The unit of cost is the scan of one row group. Reading the traces of a row group costs evaluatedGroupCost.
	evaluatedGroupCost, evaluatedTraceCost, minCost = 3, 0.05, 0.1
	// indirectCostFactor prefers a condition on the spans of the result, because it also orders the traces.
	indirectCostFactor = 2
	// Below minNearRatio, the near blocks of a single indirect condition cost too little to justify an estimate.
	minNearRatio = 1
)

// listTraceConditions returns the conditions among which selectTraceCondition chooses.
func listTraceConditions(search *traceql.Search) (conditions []traceql.Expression) {
	spanset.SelectTraceCondition(search.Pipeline, 1, func(condition traceql.Expression) float64 {
		conditions = append(conditions, condition)
		return 0
	})
	if hasOnlyIndirectConditions(search) {
		conditions = append(conditions, spanset.True)
	}
	return conditions
}

// hasOnlyIndirectConditions reports whether only a scan of all spans of the range can avoid scanNearBlocks.
func hasOnlyIndirectConditions(search *traceql.Search) bool {
	const prohibitiveFactor = 1e9
	return spanset.SelectTraceCondition(search.Pipeline, prohibitiveFactor, func(traceql.Expression) float64 { return 1 }).IsIndirect
}

// selectTraceCondition takes the costs of listTraceConditions, or none, and the result of measureNearRatio, or 0.
func selectTraceCondition(search *traceql.Search, costs []float64, nearRatio float64) spanset.TraceCondition {
	selected := spanset.SelectTraceCondition(search.Pipeline, indirectCostFactor*(1+nearRatio), func(traceql.Expression) (cost float64) {
		if len(costs) > 0 {
			cost, costs = costs[0], costs[1:]
		}
		return cost + minCost
	})
	// The remaining cost is that of spanset.True. It has the factor too, so that only the near blocks make it cheaper.
	if len(costs) > 0 && indirectCostFactor*(costs[0]+minCost) < selected.Cost {
		return spanset.TraceCondition{Expression: spanset.True, Cost: costs[0] + minCost}
	}
	return selected
}

// estimateCosts returns nil if there is no choice that matters. blocks are in the order of the scan.
func (current *operation) estimateCosts(query TraceQuery, blocks []*state.Object) (costs []float64, err error) {
	conditionCount := len(listTraceConditions(query.search))
	hasSingleFilter := conditionCount == 2 && hasOnlyIndirectConditions(query.search)
	if conditionCount < 2 || len(blocks) == 0 || hasSingleFilter && current.measureNearRatio(query.Times) < minNearRatio {
		return nil, nil
	}
	sample := slices.DeleteFunc(slices.Clone(blocks[:min(len(blocks), firstBlockCount)]), func(block *state.Object) bool {
		return block.IsUploaded() != blocks[0].IsUploaded()
	})
	slices.SortStableFunc(sample, func(left, right *state.Object) int {
		if current.reader != nil { // A block's size depends on hidden values.
			return cmp.Compare(right.SpanCount, left.SpanCount)
		}
		return cmp.Compare(right.Size, left.Size)
	})
	defer func(coverage Coverage) { current.coverage = coverage }(current.coverage)
	costs = make([]float64, conditionCount)
	_, err = scanBlocks(current, scanRequest[string, []float64]{
		method: transport.MethodEstimateFilters, times: query.Times, getParameters: func() string { return query.Filter },
		addResult: func(added []float64) {
			for index := range min(len(added), len(costs)) {
				costs[index] += added[index]
			}
		},
	}, sample[:min(len(sample), sampledBlockCount)])
	return costs, err
}

// costScanner sums the costs of one job.
type costScanner struct {
	conditions []traceql.Expression
	mutex      sync.Mutex
	costs      []float64
}

func newCostScanner(text string, _ TimeRange) (jobScanner[[]float64], error) {
	search, err := ParseSearch(text)
	if err != nil {
		return nil, err
	}
	conditions := listTraceConditions(search)
	return &costScanner{conditions: conditions, costs: make([]float64, len(conditions))}, nil
}

func (*costScanner) getCondition() *traceblock.Condition { return new(traceblock.Condition) }

func (*costScanner) getMinEnd() uint64 { return 0 }

func (*costScanner) isFull() bool { return false }

func (scanner *costScanner) getResult() []float64 { return scanner.costs }

func (scanner *costScanner) scanBlock(scan *blockScan) error {
	for index, condition := range scanner.conditions {
		cost, err := estimateCost(scan, condition)
		if err != nil {
			return err
		}
		scanner.mutex.Lock()
		scanner.costs[index] += cost
		scanner.mutex.Unlock()
	}
	return nil
}

func estimateCost(scan *blockScan, condition traceql.Expression) (float64, error) {
	selection, err := traceblock.SelectGroups(scan.table, new(restrictCondition(scan.reader, planCondition(condition))), 0, scan.runParallel)
	if err != nil || selection.IsEmpty() {
		return 0, err
	}
	groupCount := selection.CountGroups()
	selection.ThinGroups(0, groupCount/sampledGroupCount+1)
	sample := blockScan{table: scan.table, times: allTimes, checkDeadline: scan.checkDeadline, selection: selection}
	sample.setReader(scan.reader)
	var lastID otlp.TraceID
	traceCount := 0.0
	err = sample.visitMatches(condition, func(cursor *traceblock.Cursor) error {
		if id, _ := cursor.GetIdentity(); id != lastID {
			lastID, traceCount = id, traceCount+1
		}
		return nil
	})
	tracesPerGroup := traceCount / float64(max(selection.CountGroups(), 1))
	return float64(max(groupCount, 1)) * (1 + evaluatedGroupCost*min(tracesPerGroup, 1) + evaluatedTraceCost*tracesPerGroup), err
}
