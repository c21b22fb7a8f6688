package search

import (
	"bytes"
	"math"
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// maxAlternativeCount is the most strings of a regular expression that are looked up one by one.
	maxAlternativeCount = 64
	// maxLeafCount bounds the time and memory that the index of one block takes.
	maxLeafCount = 2048
)

var (
	namespacesByScope = map[traceql.Scope]traceblock.Namespace{
		traceql.ScopeSpan: traceblock.NamespaceSpan, traceql.ScopeResource: traceblock.NamespaceResource,
		traceql.ScopeEvent: traceblock.NamespaceEvent, traceql.ScopeLink: traceblock.NamespaceLink,
	}
	keysByIntrinsic = map[traceql.Intrinsic]traceblock.Key{
		traceql.IntrinsicName: traceblock.KeyName, traceql.IntrinsicStatus: traceblock.KeyStatus,
		traceql.IntrinsicStatusMessage: traceblock.KeyStatusMessage, traceql.IntrinsicKind: traceblock.KeyKind,
		traceql.IntrinsicEventName: traceblock.KeyEventName,
	}
	mirroredOperators = map[traceql.Operator]traceql.Operator{
		traceql.OperatorEqual: traceql.OperatorEqual, traceql.OperatorNotEqual: traceql.OperatorNotEqual,
		traceql.OperatorLess: traceql.OperatorGreater, traceql.OperatorLessOrEqual: traceql.OperatorGreaterOrEqual,
		traceql.OperatorGreater: traceql.OperatorLess, traceql.OperatorGreaterOrEqual: traceql.OperatorLessOrEqual,
	}
)

// planCondition returns a condition that every span that satisfies filter also satisfies.
func planCondition(filter traceql.Expression) traceblock.Condition {
	if condition := planExpression(filter); countLeaves(&condition) <= maxLeafCount {
		return condition
	}
	return traceblock.Condition{}
}

func countLeaves(condition *traceblock.Condition) (leafCount int) {
	for index := range condition.Operands {
		leafCount += countLeaves(&condition.Operands[index])
	}
	return max(leafCount, 1)
}

func planExpression(filter traceql.Expression) traceblock.Condition {
	if field, isField := filter.(traceql.Field); isField {
		filter = traceql.Binary{Operator: traceql.OperatorEqual, Left: field, Right: trueLiteral}
	}
	binary, _ := filter.(traceql.Binary)
	switch {
	case binary.Operator == traceql.OperatorAnd:
		return combineConditions(traceblock.OperatorAnd, planExpression(binary.Left), planExpression(binary.Right))
	case binary.Operator == traceql.OperatorOr:
		return combineConditions(traceblock.OperatorOr, planExpression(binary.Left), planExpression(binary.Right))
	case !binary.Operator.IsComparison():
		return traceblock.Condition{}
	}
	if _, isLiteral := binary.Left.(traceql.Literal); isLiteral && mirroredOperators[binary.Operator] != 0 {
		binary.Operator, binary.Left, binary.Right = mirroredOperators[binary.Operator], binary.Right, binary.Left
	}
	field, isField := binary.Left.(traceql.Field)
	literal, isLiteral := binary.Right.(traceql.Literal)
	if !isField || !isLiteral {
		return traceblock.Condition{}
	}
	return planComparison(binary, field, literal)
}

// combineConditions flattens the operands that have the same operator.
func combineConditions(operator traceblock.Operator, operands ...traceblock.Condition) traceblock.Condition {
	combined := traceblock.Condition{Operator: operator}
	for _, operand := range operands {
		switch {
		case operand.Operator == operator:
			combined.Operands = append(combined.Operands, operand.Operands...)
		case operand.Operator != traceblock.OperatorTrue:
			combined.Operands = append(combined.Operands, operand)
		case operator == traceblock.OperatorOr:
			return operand
		}
	}
	return combined
}

// planComparison plans the comparison of field, its left operand, with literal.
func planComparison(comparison traceql.Binary, field traceql.Field, literal traceql.Literal) traceblock.Condition {
	key, isIndexed := keysByIntrinsic[field.Intrinsic]
	switch {
	case field.Intrinsic == traceql.IntrinsicDuration:
		return planDuration(comparison.Operator, literal)
	case field.Intrinsic == traceql.IntrinsicTraceID && comparison.Operator == traceql.OperatorEqual:
		if id, err := otlp.ParseTraceID(literal.Text); err == nil {
			return traceblock.Condition{Operator: traceblock.OperatorTraceID, TraceID: id}
		}
	case field.Intrinsic != traceql.IntrinsicNone:
	case field.Scope == traceql.ScopeSpanOrResource:
		var operands []traceblock.Condition
		for _, field.Scope = range [...]traceql.Scope{traceql.ScopeSpan, traceql.ScopeResource} {
			comparison.Left = field
			operands = append(operands, planComparison(comparison, field, literal))
		}
		return combineConditions(traceblock.OperatorOr, operands...)
	default:
		key.Name = field.Attribute
		key.Namespace, isIndexed = namespacesByScope[field.Scope]
	}
	// A block stores nothing for an absent attribute, or for an empty name or status message.
	isAlwaysStored := key == traceblock.KeyStatus || key == traceblock.KeyKind
	if !isIndexed || !isAlwaysStored && compileTest(comparison, nil)(&otlp.Span{Envelope: new(otlp.Envelope)}) {
		return traceblock.Condition{}
	}
	return planKeyComparison(comparison, key, literal)
}

// planKeyComparison requires that no span without a stored value of key satisfies comparison.
func planKeyComparison(comparison traceql.Binary, key traceblock.Key, literal traceql.Literal) traceblock.Condition {
	condition := traceblock.Condition{Operator: traceblock.OperatorPresent, Key: key}
	if key.Namespace == traceblock.NamespaceSpan || key == traceblock.KeyName {
		condition.Filter = comparison
	}
	switch isEqual := comparison.Operator == traceql.OperatorEqual; {
	case isEqual && literal.Type == traceql.TypeString:
		condition.Operator, condition.Value = traceblock.OperatorEqual, traceblock.HashText([]byte(literal.Text))
		if _, isDecimal := traceql.ParseDecimal([]byte(literal.Text)); !isDecimal {
			condition.RequiredTexts = [][]byte{[]byte(literal.Text)}
		}
	case isEqual && literal.Type != traceql.TypeNil:
		condition.Operator, condition.Value = traceblock.OperatorEqual, traceblock.HashNumber(literal.Number)
	case comparison.Operator == traceql.OperatorMatch:
		compiled, prefix := comparison.Pattern.Compile()
		tree, err := syntax.Parse(comparison.Pattern.String(), syntax.Perl)
		if err != nil {
			break
		}
		condition.RequiredTexts = selectRequiredTexts(append(listRequiredTexts(tree), string(compiled.RequiredText()), prefix))
		var alternatives []traceblock.Condition
		for _, text := range listAlternatives(tree) {
			value := traceblock.HashText([]byte(text))
			alternatives = append(alternatives, traceblock.Condition{Operator: traceblock.OperatorEqual, Key: key, Value: value})
		}
		if len(alternatives) > 0 {
			return combineConditions(traceblock.OperatorAnd, combineConditions(traceblock.OperatorOr, alternatives...), condition)
		}
	}
	return condition
}

func planDuration(operator traceql.Operator, literal traceql.Literal) traceblock.Condition {
	isLowerBound := slices.Contains(
		[]traceql.Operator{traceql.OperatorEqual, traceql.OperatorGreater, traceql.OperatorGreaterOrEqual}, operator)
	// The factor makes up for the rounding of a large integer.
	if nanos := literal.Number.ToFloat() * (1 - 1e-15); isLowerBound && literal.Type == traceql.TypeNumber && nanos > 0 {
		return traceblock.Condition{Operator: traceblock.OperatorDuration, MinDurationNanos: uint64(min(nanos, math.MaxInt64/2))}
	}
	return traceblock.Condition{}
}

// listRequiredTexts returns texts that occur in every string that tree matches.
func listRequiredTexts(tree *syntax.Regexp) (texts []string) {
	switch tree.Op {
	case syntax.OpLiteral:
		return listAlternatives(tree)
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, subtree := range tree.Sub {
			texts = append(texts, listRequiredTexts(subtree)...)
		}
	default:
	}
	return texts
}

// selectRequiredTexts returns the longest few of texts that are not part of another. It overwrites texts.
func selectRequiredTexts(texts []string) (selected [][]byte) {
	const maxCount = 4
	slices.SortStableFunc(texts, func(left, right string) int { return len(right) - len(left) })
	for _, text := range texts {
		containsText := func(longer []byte) bool { return bytes.Contains(longer, []byte(text)) }
		if text != "" && len(selected) < maxCount && !slices.ContainsFunc(selected, containsText) {
			selected = append(selected, []byte(text))
		}
	}
	return selected
}

// listAlternatives returns a superset of the strings that tree matches, or nil above maxAlternativeCount.
func listAlternatives(tree *syntax.Regexp) (texts []string) {
	// U+FFFD also matches any invalid byte.
	isIrregular := func(character rune) bool { return character == utf8.RuneError || !utf8.ValidRune(character) }
	switch tree.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		return []string{""}
	case syntax.OpLiteral:
		if tree.Flags&syntax.FoldCase == 0 && !slices.ContainsFunc(tree.Rune, isIrregular) {
			return []string{string(tree.Rune)}
		}
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(tree.Rune, 2) {
			for character := bounds[0]; character <= bounds[1]; character++ {
				if texts = append(texts, string(character)); isIrregular(character) || len(texts) > maxAlternativeCount {
					return nil
				}
			}
		}
	case syntax.OpQuest, syntax.OpAlternate, syntax.OpCapture:
		if tree.Op == syntax.OpQuest {
			texts = []string{""}
		}
		for _, subtree := range tree.Sub {
			added := listAlternatives(subtree)
			if texts = append(texts, added...); added == nil || len(texts) > maxAlternativeCount {
				return nil
			}
		}
	case syntax.OpConcat:
		return listConcatenations(tree.Sub)
	default:
	}
	return texts
}

func listConcatenations(parts []*syntax.Regexp) []string {
	texts := []string{""}
	for _, part := range parts {
		prefixes, suffixes := texts, listAlternatives(part)
		if texts = nil; suffixes == nil || len(prefixes)*len(suffixes) > maxAlternativeCount {
			return nil
		}
		for _, prefix := range prefixes {
			for _, suffix := range suffixes {
				texts = append(texts, prefix+suffix)
			}
		}
	}
	return texts
}
