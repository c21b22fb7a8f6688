package teams

import (
	"fmt"
	"regexp"
	"strings"
	"sync"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	resourceAttributesField = 1
	matchAllText            = "{ true }"
	maxPatternBytes         = 32 << 20
	maxCachedSelectorCount  = 4 * maxTeamCount
)

// selector is a compiled filter on the string attributes of a resource. A value of any other type counts as missing, so
// an attribute has at most one value, and two selectors that require different values are disjoint.
type selector struct {
	text         string // Canonical.
	condition    condition
	keys         []string
	requirements requirements
	patternBytes int64
}

// condition tests a Resource message body.
type condition func(resource []byte) bool

// selectorCache lets the ownerships of all teams and rule versions share their selectors.
var selectorCache = struct {
	sync.Mutex
	byText map[string]*selector
}{byText: map[string]*selector{}}

// findSelector is a cached compileSelector.
func findSelector(text string) (*selector, error) {
	selectorCache.Lock()
	defer selectorCache.Unlock()
	if cached := selectorCache.byText[text]; cached != nil {
		return cached, nil
	}
	compiled, err := compileSelector(text)
	if err != nil {
		return nil, err
	}
	if len(selectorCache.byText) >= maxCachedSelectorCount {
		clear(selectorCache.byText)
	}
	selectorCache.byText[strings.Clone(text)] = compiled
	return compiled, nil
}

func compileSelector(text string) (*selector, error) {
	query, err := traceql.ParseSpanFilter(text)
	if err != nil {
		return nil, err
	}
	if query.Function != traceql.FunctionNone {
		return nil, fmt.Errorf("expected a filter only; remove `| %s(...)`", query.Function)
	}
	compiled := &selector{text: "{ " + query.Filter.String() + " }", patternBytes: query.PatternBytes}
	if compiled.condition, compiled.requirements, err = compileCondition(query.Filter); err != nil {
		return nil, err
	}
	for _, field := range query.ListFields() {
		compiled.keys = append(compiled.keys, field.Attribute)
	}
	return compiled, nil
}

func compileCondition(expression traceql.Expression) (condition, requirements, error) {
	if literal, isLiteral := expression.(traceql.Literal); isLiteral && literal.Type == traceql.TypeBool && literal.Number.Int == 1 {
		return func([]byte) bool { return true }, nil, nil
	}
	binary, isBinary := expression.(traceql.Binary)
	if !isBinary || !binary.Operator.IsLogical() {
		return compileComparison(expression)
	}
	left, leftRequirements, err := compileCondition(binary.Left)
	if err != nil {
		return nil, nil, err
	}
	right, rightRequirements, err := compileCondition(binary.Right)
	if binary.Operator == traceql.OperatorAnd {
		return func(resource []byte) bool { return left(resource) && right(resource) }, requireBoth(leftRequirements, rightRequirements), err
	}
	return func(resource []byte) bool { return left(resource) || right(resource) }, requireEither(leftRequirements, rightRequirements), err
}

func compileComparison(expression traceql.Expression) (condition, requirements, error) {
	binary, _ := expression.(traceql.Binary)
	field, _ := binary.Left.(traceql.Field)
	literal, _ := binary.Right.(traceql.Literal)
	key, operator := field.Attribute, binary.Operator
	isEquality := operator == traceql.OperatorEqual || operator == traceql.OperatorNotEqual
	isNegated := operator == traceql.OperatorNotEqual || operator == traceql.OperatorNotMatch
	var isMatching func(value []byte) bool
	var terms []term
	switch isResourceField := field.Scope == traceql.ScopeResource; {
	case isResourceField && isEquality && literal.Type == traceql.TypeNil:
		return func(resource []byte) bool {
			_, isPresent := findString(resource, key)
			return isPresent == isNegated
		}, nil, nil
	case isResourceField && isEquality && literal.Type == traceql.TypeString:
		isMatching, terms = func(value []byte) bool { return string(value) == literal.Text }, []term{{text: literal.Text, isExact: true}}
	case isResourceField && binary.Pattern != nil:
		pattern, err := regexp.Compile(binary.Pattern.String())
		if err != nil {
			return nil, nil, err
		}
		isMatching, terms = pattern.Match, listPatternTerms(literal.Text)
	default:
		return nil, nil, fmt.Errorf("`%s` is not supported; expected resource.KEY, then =, !=, =~ or !~, then a string or nil, combined with && and ||", expression)
	}
	required := requirements{key: terms}
	if isNegated {
		required = nil
	}
	return func(resource []byte) bool {
		value, isPresent := findString(resource, key)
		return isPresent && isMatching(value) != isNegated
	}, required, nil
}

// findString returns the value of the first attribute with key, if that is a string.
func findString(resource []byte, key string) (text []byte, isPresent bool) {
	for attribute := range otlp.IterateField(resource, resourceAttributesField) {
		if actualKey, anyValue := otlp.SplitAttribute(attribute); string(actualKey) == key {
			value := otlp.DecodeValue(anyValue)
			return value.Bytes, value.Type == otlp.ValueString
		}
	}
	return nil, false
}
