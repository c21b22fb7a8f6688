package promapi

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// maxJoinLabelBytes limits the labels that group_left and group_right copy in one query. The engine caches each result
// under the whole label set of its "one" side, and counts none of those bytes.
const maxJoinLabelBytes = 256 << 20

// joinSize bounds the operands of one many-to-one or one-to-many operator.
type joinSize struct {
	copyCount float64 // Of a label set of the "one" side, for each result.
	// createdBytes plus loadedBytes bounds one label set of the "one" side.
	createdBytes sizeBound
	loadedBytes  int
	// seriesCount and maxValueCount describe the "many" side, as in createdLabels.
	seriesCount   int
	maxValueCount int64
}

// joinPath lists the joins and aggregations above a selector. Unlike nodePath, it does not retain the AST.
type joinPath struct {
	join          *joinSize // Nil for an aggregation.
	isOneSide     bool
	groupingNames []string
	parent        *joinPath
}

// addJoin returns nil unless node has group_left or group_right.
func (created *createdLabels) addJoin(node parser.Node) (join *joinSize, oneSide parser.Node) {
	binary, isBinary := node.(*parser.BinaryExpr)
	if !isBinary || binary.VectorMatching == nil || binary.Op.IsSetOperator() ||
		binary.VectorMatching.Card == parser.CardOneToOne {
		return nil, nil
	}
	join = &joinSize{copyCount: float64(1 + min(len(binary.VectorMatching.Include), 1))}
	created.joins = append(created.joins, join)
	if binary.VectorMatching.Card == parser.CardOneToMany {
		return join, binary.LHS
	}
	return join, binary.RHS
}

// addOperand is addExpression, and also records in join, unless it is nil, what the operand creates.
func (created *createdLabels) addOperand(path *nodePath, join *joinSize, isOneSide bool) sizeBound {
	before := *created
	if names, isGrouping := getGroupingNames(path.parent.node); join != nil || isGrouping && before.enclosing != nil {
		created.enclosing = &joinPath{join: join, isOneSide: isOneSide, groupingNames: names, parent: before.enclosing}
	}
	created.maxValueCount = 0
	value := created.addExpression(path)
	if isOneSide {
		join.createdBytes = sizeBound{
			factor:   created.perSeries.factor - before.perSeries.factor,
			constant: created.perSeries.constant - before.perSeries.constant + created.matcherBytes - before.matcherBytes,
		}
	} else if join != nil {
		join.seriesCount, join.maxValueCount = created.seriesCount-before.seriesCount, created.maxValueCount
	}
	created.maxValueCount, created.enclosing = max(created.maxValueCount, before.maxValueCount), before.enclosing
	return value
}

// chargeJoinInput wraps source, which loads selector, so that it adds its series to each join above selector.
func (used *budget) chargeJoinInput(selector *parser.VectorSelector, source seriesSource) seriesSource {
	path := used.created.joinPaths[selector]
	delete(used.created.joinPaths, selector)
	if path == nil {
		return source
	}
	return func(ctx context.Context, loaded *seriesSet) error {
		if err := source(ctx, loaded); err != nil {
			return err
		}
		path.addSeries(loaded)
		return used.created.checkJoins(used.limits.MaxSamples)
	}
}

func (path *joinPath) addSeries(loaded *seriesSet) {
	maxBytes := loaded.measureLabels(func(labelSet labels.Labels) labels.Labels { return labelSet })
	for isGrouped := false; path != nil; path = path.parent {
		switch {
		case path.isOneSide:
			path.join.loadedBytes += maxBytes
		case path.join != nil:
			path.join.seriesCount += len(loaded.unread)
		case !isGrouped:
			isGrouped = true
			maxBytes = loaded.measureLabels(func(labelSet labels.Labels) labels.Labels {
				return labelSet.MatchLabels(true, path.groupingNames...)
			})
		}
	}
}

// getGroupingNames reports whether node is an aggregation that drops all labels but names.
func getGroupingNames(node parser.Node) (names []string, isGrouping bool) {
	aggregation, isAggregation := node.(*parser.AggregateExpr)
	if !isAggregation || aggregation.Without {
		return nil, false
	}
	operator := aggregation.Op
	return aggregation.Grouping, aggregation.Param == nil || operator == parser.QUANTILE || operator == parser.COUNT_VALUES
}

// measureLabels returns the bytes of the largest result of selectLabels.
func (set *seriesSet) measureLabels(selectLabels func(labels.Labels) labels.Labels) (maxBytes int) {
	for _, series := range set.unread {
		maxBytes = max(maxBytes, int(selectLabels(series.Labels()).ByteSize()))
	}
	return maxBytes
}

// checkJoins fails if the bound exceeds maxJoinLabelBytes. Each series has at least one of maxSampleCount samples.
func (created *createdLabels) checkJoins(maxSampleCount int) error {
	var totalBytes float64
	for _, join := range created.joins {
		resultCount := min(float64(join.seriesCount)*float64(max(join.maxValueCount, 1)), float64(maxSampleCount))
		labelBytes := join.createdBytes.computeLimit(created.maxSourceBytes) + float64(join.loadedBytes)
		totalBytes += resultCount * join.copyCount * labelBytes
	}
	if totalBytes <= maxJoinLabelBytes {
		return nil
	}
	return newExecutionError(fmt.Errorf("group_left and group_right may copy more than the limit of %d MiB of labels; "+
		"aggregate their \"one\" side by the labels that the query needs, or add label matchers", maxJoinLabelBytes>>20))
}
