package match

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/teams"
)

// Program is a compiled rule set. It is immutable, and Evaluators may share it.
type Program struct {
	rules         []*rules.Rule
	fields        []fieldDefinition
	spanKeys      stringTable // From a span attribute's key to a list of one index in fields.
	readsResource bool
	// projectedFields are the resource attributes that the resource trie reads.
	projectedFields []int32
	groupings       []grouping // The distinct by() lists.
	nodes           []trieNode
	// The resource trie has one path per resource condition: a distinct
	// conjunction of resource predicates. The span trie has one path per rule.
	resourceRoot, spanRoot int32
	guards                 [][]guard // By resource condition.
	temporaryCount         int32
	// owners is nil unless a rule has an Ownership. conditionOwnerships holds indexes in it, by resource condition.
	owners              *teams.Resolver
	conditionOwnerships []int32
}

// Rules returns the read-only list that was passed to Compile.
func (p *Program) Rules() []*rules.Rule { return p.rules }

// output describes how to build the Match of one rule.
type output struct {
	ruleIndex     int32    // In the resource trie: the index of the resource condition.
	classes       classSet // The classes that satisfy the rule's conditions on kind and status.
	grouping      int32    // Index in Program.groupings.
	isText        bool
	isLegacy      bool
	trimsIDs      bool        // See traceql.Query.TrimsTraceIDs.
	isRounded     bool        // See traceql.Query.RoundsWideIntegers.
	argument      *expression // The aggregated value, or nil.
	argumentID    int32       // Equal for rules whose arguments always have the same value. It is 0 without an argument.
	retainsValues bool        // The function keeps every value.
	selection     *selection  // Nil unless argument or grouping reads a matching event or link.
}

// getNumber returns the Match.Number of a numeric argument.
func (o *output) getNumber(argument *value) traceql.Number {
	if o.isRounded {
		return argument.number.RoundWide()
	}
	return argument.number
}

// argumentKey is the canonical form of an argument, with the fields of its output that affect its value.
type argumentKey struct {
	text                                  string
	isText, isLegacy, trimsIDs, isRounded bool
}

type compiler struct {
	program         *Program
	fieldIndexes    map[traceql.Field]int32
	leaves          map[string]*expression // By canonical form.
	predicates      map[string]*predicate  // By canonical form.
	groupingIndexes map[string]int32
	argumentIDs     map[argumentKey]int32
	groupItems      map[string]*expression // By canonical form.
	termCounts      map[int32]int          // By field, over distinct predicates.
	nextTemporary   int32
	// roundsWideIntegers is that of the query that is being compiled.
	roundsWideIntegers bool
	// isInOutput is true while the function's argument or an item of by() is compiled,
	// and isInOutputCondition within a condition of it.
	isInOutput, isInOutputCondition bool
}

// Compile indexes recording rules, keep rules or both. It retains ruleList.
func Compile(ruleList []*rules.Rule) *Program {
	program := &Program{rules: ruleList}
	c := &compiler{
		program:         program,
		fieldIndexes:    map[traceql.Field]int32{},
		leaves:          map[string]*expression{},
		predicates:      map[string]*predicate{},
		groupingIndexes: map[string]int32{},
		argumentIDs:     map[argumentKey]int32{},
		groupItems:      map[string]*expression{},
		termCounts:      map[int32]int{},
	}
	paths := make([]*rulePath, len(ruleList))
	for index, rule := range ruleList {
		c.roundsWideIntegers = rule.Query.RoundsWideIntegers
		paths[index] = &rulePath{output: c.compileOutput(index, rule.Query)}
		c.addConjuncts(paths[index], rule.Query.Filter)
	}
	c.compileOwnerships(paths)
	c.buildTries(paths)
	slices.Sort(program.projectedFields)
	program.projectedFields = slices.Clone(slices.Compact(program.projectedFields))
	return program
}

func (c *compiler) compileOutput(ruleIndex int, query *traceql.Query) output {
	result := output{
		ruleIndex:     int32(ruleIndex),
		classes:       allClasses,
		grouping:      c.internGrouping(query.GroupBy, query.IsLegacy),
		isLegacy:      query.IsLegacy,
		trimsIDs:      query.TrimsTraceIDs,
		isRounded:     query.RoundsWideIntegers && query.DependsOnWideIntegers(), // Otherwise it would only spoil a histogram's sum.
		selection:     c.compileSelection(query),
		isText:        query.Function == traceql.FunctionCountDistinct,
		retainsValues: query.Function == traceql.FunctionQuantile,
	}
	if query.Field != nil {
		c.nextTemporary, c.isInOutput = 0, !traceql.IsCondition(query.Field) // See Query.listOutputFields.
		result.argument, c.isInOutput = c.compileExpression(query.Field), false
		key := argumentKey{query.Field.String(), result.isText, result.isLegacy, result.trimsIDs, result.isRounded}
		if c.argumentIDs[key] == 0 {
			c.argumentIDs[key] = int32(len(c.argumentIDs) + 1)
		}
		result.argumentID = c.argumentIDs[key]
	}
	return result
}

// addConjuncts adds each operand of the top-level && of filter to path.
func (c *compiler) addConjuncts(path *rulePath, filter traceql.Expression) {
	if conjunction, isBinary := filter.(traceql.Binary); isBinary && conjunction.Operator == traceql.OperatorAnd {
		c.addConjuncts(path, conjunction.Left)
		c.addConjuncts(path, conjunction.Right)
	} else if conjunct := c.internPredicate(filter, &path.output); conjunct.readsOnly(inputClass) {
		path.output.classes &= conjunct.classes
	} else {
		path.predicates = append(path.predicates, conjunct)
	}
}

func (c *compiler) internPredicate(source traceql.Expression, rule *output) *predicate {
	text := source.String()
	if rule.isLegacy { // Its regular expressions have the same text and another meaning.
		text = "legacy " + text
	} else if rule.trimsIDs {
		text = "trimming " + text
	}
	if rule.isRounded && traceql.DependsOnWideIntegers(source) {
		text = "rounding " + text
	}
	if existing := c.predicates[text]; existing != nil {
		return existing
	}
	c.nextTemporary = 0
	created := &predicate{id: len(c.predicates), condition: c.compileCondition(source)}
	c.predicates[text] = created
	if created.readsOnly(inputClass) {
		created.classes = c.computeClasses(created.condition)
		return created
	}
	if created.readsOnly(inputResource) {
		c.program.projectedFields = created.condition.appendFields(c.program.projectedFields)
	}
	created.terms = findTerms(created.condition, false)
	for _, term := range created.terms.list {
		c.termCounts[term.field]++
	}
	return created
}

// computeClasses evaluates a condition on kind and status for every class.
func (c *compiler) computeClasses(condition *expression) classSet {
	var classes classSet
	evaluator := allocateEvaluator(c.program)
	span := &otlp.Span{}
	for span.Kind = 0; span.Kind <= undefinedKind; span.Kind++ {
		for span.StatusCode = 0; span.StatusCode <= undefinedStatus; span.StatusCode++ {
			evaluator.fields.setSpan(span)
			if evaluator.computeTruth(condition) == truthTrue {
				classes |= getClass(span.Kind, span.StatusCode)
			}
		}
	}
	return classes
}
