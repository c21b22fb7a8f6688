package promapi

import (
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// maxCreatedLabelBytes limits the labels that label_replace, label_join and count_values create in one query.
	// The engine counts none of them.
	maxCreatedLabelBytes = 256 << 20
	// maxFloatTextBytes bounds a float in the decimal notation of count_values.
	maxFloatTextBytes = 330
	// maxMatchSteps limits the instructions times the bytes that label_replace matches for one series.
	maxMatchSteps = 1 << 28
)

// sizeBound is an upper bound of factor*n + constant bytes, where n is createdLabels.maxSourceBytes.
// It has floats because nesting multiplies the bounds.
type sizeBound struct{ factor, constant float64 }

func (bound sizeBound) computeLimit(sourceBytes int) float64 {
	return bound.factor*float64(sourceBytes) + bound.constant
}

// createdLabels bounds the labels that a query creates, from its AST and the series that its selectors load.
// The engine loads the series of an argument before it evaluates the function.
type createdLabels struct {
	sourceNames    map[string]bool // The labels that the functions read.
	maxSourceBytes int             // The longest loaded value of those labels.
	perSeries      sizeBound
	matchSteps     sizeBound // Of all matches on one series.
	seriesCount    int       // Loaded, or created by functions such as vector.
	// maxValueCount bounds the series into which count_values divides one series.
	maxValueCount int64
	matcherBytes  float64 // Of the labels that absent may copy from selectors.
	joins         []*joinSize
	enclosing     *joinPath // Of the node in addExpression.
	joinPaths     map[*parser.VectorSelector]*joinPath
	inactiveHooks []func() // See prepareLabelReplace.
}

func getStringArgument(argument parser.Expr) string {
	if literal, isLiteral := argument.(*parser.StringLiteral); isLiteral {
		return literal.Val
	}
	return getStringArgument(parser.Children(argument)[0].(parser.Expr)) // Parentheses, or the engine's wrapper.
}

// addExpression adds the labels that the node at path and its descendants create. It returns the bound on one label
// value of the node's result.
func (created *createdLabels) addExpression(path *nodePath) sizeBound {
	value := sizeBound{factor: 1}
	join, oneSide := created.addJoin(path.node)
	for child := range parser.ChildrenIter(path.node) {
		operand := created.addOperand(&nodePath{node: child, parent: path}, join, child == oneSide)
		value = sizeBound{max(value.factor, operand.factor), max(value.constant, operand.constant)}
	}
	switch node := path.node.(type) {
	case *parser.VectorSelector:
		created.joinPaths[node] = created.enclosing
		for _, matcher := range node.LabelMatchers {
			if matcher.Type == labels.MatchEqual { // absent copies it.
				value.constant = max(value.constant, float64(len(matcher.Value)))
				created.matcherBytes += float64(len(matcher.Name) + len(matcher.Value))
			}
		}
	case *parser.AggregateExpr:
		if node.Op == parser.COUNT_VALUES {
			value.constant = max(value.constant, maxFloatTextBytes)
			created.perSeries.constant += float64(len(getStringArgument(node.Param)))
			created.maxValueCount = max(created.maxValueCount, path.findTimes().countTimes())
		}
	case *parser.Call:
		switch node.Func.Name {
		case "vector", "absent", "absent_over_time":
			created.seriesCount++
		case "label_replace":
			replacement := getStringArgument(node.Args[2])
			instructionCount := countInstructions(getStringArgument(node.Args[4]))
			created.matchSteps.factor += float64(instructionCount) * value.factor
			created.matchSteps.constant += float64(instructionCount) * value.constant
			return created.addLabel(node, node.Args[3:4], value, strings.Count(replacement, "$"), len(replacement))
		case "label_join":
			sources := node.Args[3:]
			return created.addLabel(node, sources, value, len(sources), len(sources)*len(getStringArgument(node.Args[2])))
		}
	}
	return value
}

// addLabel adds the label of function, which has textBytes and copyCount copies of the values of sources.
func (created *createdLabels) addLabel(
	function *parser.Call, sources []parser.Expr, value sizeBound, copyCount, textBytes int,
) sizeBound {
	for _, source := range sources {
		created.sourceNames[getStringArgument(source)] = true
	}
	label := sizeBound{float64(copyCount) * value.factor, float64(copyCount)*value.constant + float64(textBytes)}
	created.perSeries.factor += label.factor
	created.perSeries.constant += label.constant + float64(len(getStringArgument(function.Args[1])))
	return sizeBound{max(value.factor, label.factor), max(value.constant, label.constant)}
}

func (created *createdLabels) addSeries(labelSet labels.Labels) {
	created.seriesCount++
	for name := range created.sourceNames {
		created.maxSourceBytes = max(created.maxSourceBytes, len(labelSet.Get(name)))
	}
}

// checkSize fails if the bound exceeds maxCreatedLabelBytes. Each series has at least one of maxSampleCount samples.
func (created *createdLabels) checkSize(maxSampleCount int) error {
	if created.matchSteps.computeLimit(created.maxSourceBytes) > maxMatchSteps {
		return newExecutionError(fmt.Errorf("the instructions of the regular expressions of label_replace, times the "+
			"bytes of their source labels, may exceed the limit of %d", maxMatchSteps))
	}
	seriesCount, seriesBytes := float64(max(created.seriesCount, 1)), created.perSeries.computeLimit(created.maxSourceBytes)
	// One copy of a value of count_values only doubles what the engine has already allocated for it.
	valueCount := min(seriesCount*float64(created.maxValueCount), float64(maxSampleCount))
	totalBytes := seriesCount*seriesBytes + valueCount*max(seriesBytes-maxFloatTextBytes, 0)
	if totalBytes <= maxCreatedLabelBytes { // False for NaN, which follows an overflow.
		return nil
	}
	return newExecutionError(fmt.Errorf("label_replace, label_join and count_values may create more than the limit of "+
		"%d MiB of labels; nest fewer of them, or add label matchers", maxCreatedLabelBytes>>20))
}
