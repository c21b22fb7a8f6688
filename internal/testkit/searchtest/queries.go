package searchtest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// Query is a search, or a part of one.
type Query struct {
	Text string
	// apply maps spansets, which are ascending indexes in Trace.Spans, to spansets. Some may be empty.
	apply func(trace *Trace, sets [][]int) [][]int
}

var (
	ownConditions = []string{
		`true`, `true`, `name = "get"`, `name != "put"`, `status = error`, `kind = server`, `kind = client`, `span.tier = "gold"`,
		`.tier = nil`, `span.size > 6`, `resource.service.name = "db"`, `.service.name =~ "shop|cart"`, `duration > 50ms`,
		`event.type = "io"`, `span:parentID = nil`, `nestedSetParent < 0`,
	}
	joinedConditions = []string{
		`root.span.tier = "gold"`, `root.span.tier = nil`, `root.resource.service.name != "db"`, `rootName = "get"`,
		`trace:rootService = "shop"`, `parent.span.size > span.size`, `parent.span.size < 3`, `parent:name = "list"`, `parent:kind = client`,
		`parent:status = error`, `parent:kind != kind`, `parent:duration < duration`, `parent.resource.service.name = "cart"`,
		`traceDuration > 900ms`, `trace:spanCount > 6`, `trace:errorCount = 0`, `trace:errorCount > 1`, `childCount = 0`, `childCount > 1`,
		`nestedSetLeft = 2`, `nestedSetRight - nestedSetLeft > 3`, `nestedSetParent = 1`, `nestedSetParent = 0`,
	}
	// groupByFields and numberFields are the arguments of by() and of aggregates.
	groupByFields = []string{"name", "kind", "span.tier", "resource.service.name", "span:parentID", "parent:name", "rootServiceName", "event.type"}
	numberFields  = []string{"duration", "span.size", "childCount", "parent.span.size"}

	treeFieldPattern = regexp.MustCompile(`nestedSet|childCount`)
)

// compileRule returns the matches of a span under a rule.
func compileRule(text string) func(reference.Span) []reference.Match {
	rule, err := reference.ParseRule(treeFieldPattern.ReplaceAllString(text, "span.$0"))
	if err != nil {
		panic(err)
	}
	return reference.NewEvaluator([]*reference.Rule{rule}).Evaluate
}

// compileLabel returns the label text of field, which is empty if it is missing.
func compileLabel(field string) func(reference.Span) string {
	evaluate := compileRule("{} | rate() by (" + field + " as label)")
	return func(span reference.Span) string {
		text, _ := strconv.Unquote(strings.TrimPrefix(evaluate(span)[0].Group, "label=")) // An empty group gives "".
		return text
	}
}

// Evaluate returns the nonempty spansets of trace.
func (query Query) Evaluate(trace *Trace) [][]int {
	all := make([]int, len(trace.Spans))
	for index := range all {
		all[index] = index
	}
	return query.applyToSets(trace, all)
}

func (query Query) applyToSets(trace *Trace, sets ...[]int) [][]int {
	return slices.DeleteFunc(query.apply(trace, sets), func(set []int) bool { return len(set) == 0 })
}

func uniteSets(sets ...[]int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(sets...))))
}

func selectSpans(set []int, isSelected func(int) bool) []int {
	return slices.DeleteFunc(slices.Clone(set), func(index int) bool { return !isSelected(index) })
}

// newStage applies transform to each spanset.
func newStage(text string, transform func(trace *Trace, set []int) [][]int) Query {
	return Query{Text: text, apply: func(trace *Trace, sets [][]int) (outputs [][]int) {
		for _, set := range sets {
			outputs = append(outputs, transform(trace, set)...)
		}
		return outputs
	}}
}

// newFilter returns the query of one filter.
func newFilter(condition string) Query {
	evaluate := compileRule("{ " + condition + " }")
	return newStage("{ "+condition+" }", func(trace *Trace, set []int) [][]int {
		return [][]int{selectSpans(set, func(index int) bool { return len(evaluate(trace.Spans[index])) > 0 })}
	})
}

// generateFilter returns one filter.
func generateFilter(random *rand.Rand) Query {
	drawCondition := func() string {
		return drawElement(random, drawElement(random, ownConditions, ownConditions, joinedConditions)...)
	}
	condition := drawCondition()
	if random.IntN(3) == 0 {
		condition += drawElement(random, " && ", " || ") + drawCondition()
	}
	return newFilter(condition)
}

// GenerateQuery returns a pipeline with up to depth levels of operators between filters.
func GenerateQuery(random *rand.Rand, depth int) Query {
	stages := []Query{generateSpansets(random, depth)}
	for range drawElement(random, 0, 0, 0, 1, 2, 3) {
		stages = append(stages, generateStage(random, depth))
	}
	var texts []string
	for _, stage := range stages {
		texts = append(texts, stage.Text)
	}
	return Query{Text: strings.Join(texts, " | "), apply: func(trace *Trace, sets [][]int) [][]int {
		for _, stage := range stages {
			sets = stage.applyToSets(trace, sets...)
		}
		return sets
	}}
}

func generateStage(random *rand.Rand, depth int) Query {
	switch random.IntN(8) {
	case 0, 1:
		field := drawElement(random, groupByFields...)
		readLabel := compileLabel(field)
		return newStage("by("+field+")", func(trace *Trace, set []int) [][]int {
			groups := map[string][]int{}
			for _, index := range set {
				groups[readLabel(trace.Spans[index])] = append(groups[readLabel(trace.Spans[index])], index)
			}
			return slices.Collect(maps.Values(groups))
		})
	case 2:
		return Query{Text: "coalesce()", apply: func(_ *Trace, sets [][]int) [][]int { return [][]int{uniteSets(sets...)} }}
	case 3:
		return newStage("select("+drawElement(random, groupByFields...)+")", func(_ *Trace, set []int) [][]int { return [][]int{set} })
	case 4:
		return generateSpansets(random, max(depth-1, 0))
	}
	return generateAggregate(random)
}

func generateAggregate(random *rand.Rand) Query {
	function, field := drawElement(random, "count", "count", "sum", "avg", "min", "max"), drawElement(random, numberFields...)
	readLabel, bound, operator := compileLabel(field), float64(1+random.IntN(4)), drawElement(random, "<", ">", "=")
	if function == "count" {
		field, readLabel = "", func(reference.Span) string { return "1" }
	} else if field == "duration" {
		bound *= 20e6
	}
	return newStage(fmt.Sprintf("%s(%s) %s %.0f", function, field, operator, bound), func(trace *Trace, set []int) [][]int {
		var values []float64
		var sum float64
		for _, index := range set {
			if value, err := strconv.ParseFloat(readLabel(trace.Spans[index]), 64); err == nil {
				values, sum = append(values, value), sum+value
			}
		}
		if len(values) == 0 {
			return nil
		}
		result := map[string]float64{
			"count": sum, "sum": sum, "avg": sum / float64(len(values)), "min": slices.Min(values), "max": slices.Max(values),
		}[function]
		if !map[string]bool{"<": result < bound, ">": result > bound, "=": result == bound}[operator] {
			return nil
		}
		return [][]int{set}
	})
}

// relations says whether the span right stands in each relation to the span left.
var relations = map[string]func(trace *Trace, left, right int) bool{
	">>": func(trace *Trace, left, right int) bool { return trace.isAncestor(left, right) },
	"<<": func(trace *Trace, left, right int) bool { return trace.isAncestor(right, left) },
	">":  func(trace *Trace, left, right int) bool { return trace.parents[right] == left },
	"<":  func(trace *Trace, left, right int) bool { return trace.parents[left] == right },
	"~": func(trace *Trace, left, right int) bool {
		return left != right && trace.parents[left] >= 0 && trace.parents[left] == trace.parents[right]
	},
}

func generateSpansets(random *rand.Rand, depth int) Query {
	if depth == 0 || random.IntN(6) == 0 {
		return generateFilter(random)
	}
	leftQuery, rightQuery := GenerateQuery(random, random.IntN(depth)), GenerateQuery(random, random.IntN(depth))
	symbol, prefix := drawElement(random, ">>", "<<", ">", "<", "~", "&&", "||"), drawElement(random, "", "", "!", "&")
	isRelated := relations[symbol]
	if isRelated == nil {
		prefix = ""
	}
	return newStage(fmt.Sprintf("(%s) %s%s (%s)", leftQuery.Text, prefix, symbol, rightQuery.Text), func(trace *Trace, set []int) [][]int {
		left, right := uniteSets(leftQuery.applyToSets(trace, set)...), uniteSets(rightQuery.applyToSets(trace, set)...)
		if isRelated == nil {
			if symbol == "&&" && (len(left) == 0 || len(right) == 0) {
				return nil
			}
			return [][]int{uniteSets(left, right)}
		}
		return [][]int{uniteSets(selectSpans(right, func(index int) bool {
			return slices.ContainsFunc(left, func(other int) bool { return isRelated(trace, other, index) }) != (prefix == "!")
		}), selectSpans(left, func(index int) bool {
			return prefix == "&" && slices.ContainsFunc(right, func(other int) bool { return isRelated(trace, index, other) })
		}))}
	})
}

// FormatSpansets returns a canonical text of spansets, each of which lists the durations of its spans.
func FormatSpansets(durations [][]uint64) string {
	var texts []string
	for _, set := range durations {
		texts = append(texts, fmt.Sprint(slices.Sorted(slices.Values(set))))
	}
	return strings.Join(slices.Sorted(slices.Values(texts)), " ")
}

// ListResults returns the result of FormatSpansets for each matching trace, by its ID in hexadecimal.
func (query Query) ListResults(traces []*Trace) map[string]string {
	results := map[string]string{}
	for _, trace := range traces {
		var durations [][]uint64
		for position, set := range query.Evaluate(trace) {
			durations = append(durations, nil)
			for _, index := range set {
				span := trace.Spans[index]
				durations[position] = append(durations[position], uint64(span.EndTimestamp()-span.StartTimestamp()))
			}
		}
		if len(durations) > 0 {
			results[trace.Spans[0].TraceID().String()] = FormatSpansets(durations)
		}
	}
	return results
}
