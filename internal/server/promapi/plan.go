package promapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// The engine assumes scraped samples that are available at once. Results are windows that settle later. So a
// query's AST is rewritten between its preparation and its execution:
//
//  1. A counter function of a subquery becomes one of a range selector where that is equivalent (counter_subquery.go).
//  2. An evaluation at the current or an unsettled time moves back to complete, settled windows (unsettled.go).
//  3. Each range becomes a period of whole windows, the same for all selectors with that range (range_group.go).
//  4. A window function is replaced by a lookup of the values that the querier computes (window_function.go).
//  5. The argument of a function that compares a histogram's count with its buckets is recounted (histogram_sum.go).
//  6. Binary operators, count_values and label_replace get hooks that bound their cost (hooks.go).
//  7. A sum of counts is computed during the scan (sum_pushdown.go).
//
// Each selector then ends with a matcher of sourceLabel, whose value is the index of its seriesSource.
const sourceLabel = "__spanfold_source__"

// seriesSource adds the series of one selector to output.
type seriesSource func(ctx context.Context, output *seriesSet) error

// timeGrid is the times first, first+step and so on up to last, in Unix milliseconds. step is positive.
type timeGrid struct{ first, last, step int64 }

func (grid timeGrid) countTimes() int64 {
	if grid.last < grid.first {
		return 0
	}
	return (grid.last-grid.first)/grid.step + 1
}

// findFirstFrom returns the first time at or after millis. It exceeds last if there is none.
func (grid timeGrid) findFirstFrom(millis int64) int64 {
	return grid.first + (max(millis-grid.first, 0)+grid.step-1)/grid.step*grid.step
}

// alignLast lowers last to the grid's last time.
func (grid timeGrid) alignLast() timeGrid {
	grid.last = grid.first + (grid.countTimes()-1)*grid.step
	return grid
}

// applyModifiers applies @, unless timestamp is nil, and then offset.
func (grid timeGrid) applyModifiers(timestamp *int64, offset time.Duration) timeGrid {
	if timestamp != nil {
		grid.first, grid.last = *timestamp, *timestamp
	}
	return timeGrid{first: grid.first - offset.Milliseconds(), last: grid.last - offset.Milliseconds(), step: grid.step}
}

// nodePath is a node of the AST with its ancestors. The root is the statement.
type nodePath struct {
	node   parser.Node
	parent *nodePath
}

// appendPaths appends the path of node and of each descendant, parents first.
func appendPaths(paths []*nodePath, node parser.Node, parent *nodePath) []*nodePath {
	path := &nodePath{node: node, parent: parent}
	paths = append(paths, path)
	for child := range parser.ChildrenIter(node) {
		paths = appendPaths(paths, child, path)
	}
	return paths
}

// findTimes returns the times at which the engine reads a selector, or evaluates the children of any other node.
func (path *nodePath) findTimes() timeGrid {
	for ; ; path = path.parent {
		switch node := path.node.(type) {
		case *parser.EvalStmt:
			step := max(node.Interval.Milliseconds(), 1)
			return timeGrid{first: node.Start.UnixMilli(), last: node.End.UnixMilli(), step: step}.alignLast()
		case *parser.StepInvariantExpr:
			grid := path.parent.findTimes()
			return grid.applyModifiers(&grid.first, 0)
		case *parser.SubqueryExpr:
			// The steps are the multiples of Step in the ranges, which exclude their start.
			ends := path.parent.findTimes().applyModifiers(node.Timestamp, node.OriginalOffset)
			step := node.Step.Milliseconds()
			start := ends.first - node.Range.Milliseconds()
			return timeGrid{first: start - (start%step+step)%step + step, last: ends.last, step: step}.alignLast()
		case *parser.VectorSelector:
			return path.parent.findTimes().applyModifiers(node.Timestamp, node.OriginalOffset)
		}
	}
}

// selectorPlan says how a query uses one selector.
type selectorPlan struct {
	families    []*family
	times       timeGrid
	rangeMillis int64 // 0 for an instant selector.
	loaders     []*seriesLoader
	// function is the enclosing function, or nil if there is none or it reads samples by their times.
	function *windowFunction
	// isComputed says that the querier evaluates function instead of the engine.
	isComputed bool
	// combinesWindows says that the selector has a range, or is in a subquery.
	combinesWindows bool
	// operandSet is positive, and equal, for selectors whose values the query combines. Otherwise it is 0.
	operandSet int
	// repeatsNewest says that an unsettled step gets the value of the newest settled window.
	repeatsNewest bool
	// isAbsenceVisible says that a missing sample can add or change a point of the response, not only remove one.
	isAbsenceVisible bool
	// summedBy, unless nil, makes the scan add up the series as the enclosing sum would.
	summedBy *grouping
}

// plannedSelector connects a plan with the AST until the rewrite ends.
type plannedSelector struct {
	*selectorPlan
	path *nodePath
	node *parser.VectorSelector
	call *parser.Call          // The function of a range selector, or nil.
	sum  *parser.AggregateExpr // That of summedBy, or nil.
}

// rewriteStatement prepares the statement, and the querier, for the execution.
func (call *request) rewriteStatement(ctx context.Context, statement *parser.EvalStmt) error {
	var selectors []plannedSelector
	call.rewriteCounterSubqueries(ctx, &statement.Expr)
	paths := appendPaths(nil, statement, nil)
	for _, path := range paths {
		switch node := path.node.(type) {
		case *parser.SubqueryExpr:
			if node.Step.Milliseconds() == 0 {
				node.Step = call.defaultStep
			}
		case *parser.VectorSelector:
			families, err := call.resolveSharedNames(ctx, call.listFamilies(newSelector(ctx, node.LabelMatchers)), path)
			if err != nil {
				return err
			}
			plan := &selectorPlan{families: families}
			if err := call.chargeFamilies(ctx, plan.families); err != nil {
				return err
			}
			selectors = append(selectors, plannedSelector{selectorPlan: plan, path: path, node: node})
		}
	}
	if err := call.budget.chargeStatement(paths); err != nil {
		return err
	}
	if err := call.moveToSettledWindows(ctx, selectors); err != nil {
		return err
	}
	markOperands(selectors)
	for index := range selectors {
		call.planSelector(&selectors[index])
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	if err := buildRangeGroups(ctx, selectors); err != nil {
		return err
	}
	for _, selected := range selectors {
		needsPeriods := func(loader *seriesLoader) bool { return !loader.group.isUniform() }
		selected.isComputed = selected.function != nil && (selected.function.aggregate == nil || selected.summedBy != nil ||
			selected.operandSet != 0 && selected.repeatsNewest || slices.ContainsFunc(selected.loaders, needsPeriods))
		for _, loader := range selected.loaders {
			if err := cmp.Or(ctx.Err(), loader.planWindows(ctx)); err != nil {
				return err
			}
		}
		if err := call.markWithheldSteps(ctx, selected); err != nil {
			return err
		}
		if selected.isComputed && selected.summedBy != nil {
			selected.sum.Expr = selected.node // The sum drops the metric's name, so the function need not.
		} else if selected.isComputed {
			selected.rewriteWindowFunction()
		}
		plan := selected.selectorPlan // The source must not retain the AST, which will hold the samples.
		call.bindSource(selected.node, call.budget.chargeJoinInput(selected.node, plan.loadSeries))
	}
	call.rewriteHistogramFunctions(selectors)
	for _, path := range paths {
		switch node := path.node.(type) {
		case *parser.BinaryExpr:
			call.limitJoinPairs(node, path)
		case *parser.AggregateExpr:
			call.limitCountValues(node, path)
		case *parser.Call:
			if node.Func.Name == "label_replace" {
				call.prepareLabelReplace(ctx, node)
			}
		}
	}
	return nil
}

// buildRangeGroups gives each loader of a window function its group.
func buildRangeGroups(ctx context.Context, selectors []plannedSelector) error {
	var groups [][]*seriesLoader
	indexes, sparseSets := map[rangeKey]int{}, findSparseOperandSets(selectors)
	for _, selected := range selectors {
		for _, loader := range selected.loaders {
			key := rangeKey{selected.times, selected.rangeMillis, loader.family.isSealedOnly(), sparseSets[selected.operandSet]}
			switch index, exists := indexes[key]; {
			case selected.function == nil:
			case selected.function.isPresence: // Another rule's interval must not delay an alert on absence.
				groups = append(groups, []*seriesLoader{loader})
			case exists:
				groups[index] = append(groups[index], loader)
			default:
				indexes[key], groups = len(groups), append(groups, []*seriesLoader{loader})
			}
		}
	}
	for _, members := range groups {
		if err := cmp.Or(ctx.Err(), buildRangeGroup(ctx, members)); err != nil {
			return err
		}
	}
	return nil
}

// chargeFamilies accounts for the memory of families, which stay resolved until the query ends.
func (call *request) chargeFamilies(ctx context.Context, families []*family) error {
	const metricBytes = 512
	for _, selected := range families {
		if err := call.budget.chargeBytes(len(selected.metrics) * metricBytes); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// planSelector completes the plan from the selector's ancestors.
func (call *request) planSelector(selected *plannedSelector) {
	selected.times = selected.path.findTimes()
	if matrix, isMatrix := selected.path.parent.node.(*parser.MatrixSelector); isMatrix {
		selected.rangeMillis, selected.combinesWindows = matrix.Range.Milliseconds(), true
		if function, isCall := selected.path.parent.parent.node.(*parser.Call); isCall {
			selected.call, selected.function = function, findWindowFunction(function, selected.families)
		}
	}
	if function := selected.function; function != nil && function.aggregate == nil {
		hasDisjointRanges := selected.times.countTimes() > 1 && selected.rangeMillis <= selected.times.step
		selected.repeatsNewest = !function.isAdditive() || !hasDisjointRanges
	}
	if selected.sum = selected.findEnclosingSum(); selected.sum != nil {
		selected.summedBy = &grouping{names: selected.sum.Grouping, isWithout: selected.sum.Without}
	}
	call.addLoaders(selected)
	for ancestor := selected.path.parent; ancestor != nil; ancestor = ancestor.parent {
		switch node := ancestor.node.(type) {
		case *parser.SubqueryExpr:
			selected.isAbsenceVisible, selected.combinesWindows = true, true
		case *parser.BinaryExpr:
			selected.isAbsenceVisible = selected.isAbsenceVisible || node.Op == parser.LOR || node.Op == parser.LUNLESS
		case *parser.Call:
			if name := node.Func.Name; name == "absent" || name == "absent_over_time" {
				selected.isAbsenceVisible = true
				selected.repeatsNewest = selected.rangeMillis == 0 || selected.function != nil
			}
			if selected.function == nil {
				call.reportInexactFunction(node.Func.Name, selected.families)
			}
		}
	}
}

// addLoaders adds a loader for each family, with the windows in the reach of the selector's times.
func (call *request) addLoaders(selected *plannedSelector) {
	if selected.times.countTimes() == 0 {
		return
	}
	startMillis, endMillis := selected.times.first-selected.rangeMillis+1, selected.times.last
	if selected.function == nil && (selected.rangeMillis == 0 || selected.node.Anchored || selected.node.Smoothed) {
		startMillis -= call.lookback.Milliseconds()
	}
	if selected.function == nil && selected.node.Smoothed {
		endMillis += call.lookback.Milliseconds()
	}
	for _, overlapping := range selected.families {
		for _, disjoint := range overlapping.splitOverlappingVersions() {
			windows := selectWindows(startMillis, endMillis)
			if selected.rangeMillis == 0 {
				// Of the windows in the lookback before the first step, only the newest can be visible.
				firstStep := min(selected.times.first/1000, call.SettledBoundary)
				windows.first = max(windows.first, firstStep-disjoint.maxIntervalSeconds+1)
			}
			selected.loaders = append(selected.loaders,
				&seriesLoader{querier: &call.querier, plan: selected.selectorPlan, family: disjoint, windows: windows})
		}
	}
}

// bindSource makes source provide the series of node. absent() copies no label from a matcher of this type.
func (call *request) bindSource(node *parser.VectorSelector, source seriesSource) {
	matcher := labels.MustNewMatcher(labels.MatchNotEqual, sourceLabel, strconv.Itoa(len(call.sources)))
	node.LabelMatchers = append(slices.Clip(node.LabelMatchers), matcher)
	call.sources = append(call.sources, source)
}
