package reference

import (
	"regexp"
	"slices"
	"strings"
)

const (
	functionCoalesce = "coalesce"
	functionConcat   = "concat"
	functionLower    = "lower"
	functionReplace  = "replace"
	functionUpper    = "upper"
	functionWhen     = "when"

	maxTextBytes = 32 * 1024
)

func (input *parser) parseCall() *expression {
	node := &expression{nodeType: nodeCall, text: input.readToken()}
	input.expectToken("(")
	for len(node.arguments) == 0 || input.acceptToken(",") {
		node.arguments = append(node.arguments, input.parseExpression(precedenceLogical))
	}
	input.expectToken(")")
	switch {
	case node.text == functionReplace && len(node.arguments) == 3:
		var err error
		if node.pattern, err = regexp.Compile("(?s)" + node.arguments[1].literal.text); err != nil {
			input.recordError("compile regular expression: %w", err)
		}
	case node.text == functionWhen && len(node.arguments) == 2:
	case !slices.Contains([]string{functionCoalesce, functionConcat, functionLower, functionUpper}, node.text):
		input.recordError("unknown function %q with %d arguments", node.text, len(node.arguments))
	}
	return node
}

func (node *expression) isParentCode() bool {
	return node.text == "parent:kind" || node.text == "parent:status" || node.text == functionWhen && node.nodeType == nodeCall && node.arguments[1].isParentCode()
}

// listAlternatives returns the arguments whose value a call can return unchanged.
func (node *expression) listAlternatives() []*expression {
	switch {
	case node.nodeType == nodeCall && node.text == functionCoalesce:
		return node.arguments
	case node.nodeType == nodeCall && node.text == functionWhen:
		return node.arguments[1:]
	}
	return nil
}

// hasMixedArguments reports whether an argument of a call is neither a kind nor a status.
func (node *expression) hasMixedArguments() bool {
	return slices.ContainsFunc(node.arguments, func(argument *expression) bool {
		isCodeLiteral := argument.literal.valueType == typeKind || argument.literal.valueType == typeStatus
		isCodeField := slices.Contains([]string{"kind", "span:kind", "status", "span:status"}, argument.text)
		return !isCodeLiteral && !isCodeField && !argument.isParentCode()
	})
}

func (node *expression) evaluateCall(span *Span) value {
	if node.text == functionWhen {
		if condition := node.arguments[0].evaluate(span).selectFirst(); condition.valueType != typeBoolean || condition.text != "true" {
			return value{}
		}
		return node.arguments[1].evaluate(span).selectFirst()
	}
	var texts []string
	for _, argument := range node.arguments {
		operand := argument.evaluate(span).selectFirst()
		switch isMissing := operand.valueType == typeMissing; {
		case node.text == functionCoalesce && isMissing:
		case node.text == functionCoalesce && argument.isParentCode() && node.hasMixedArguments():
			return makeString(operand.formatLabel())
		case node.text == functionCoalesce || isMissing:
			return operand
		case operand.valueType == typeString && len(operand.text) <= maxTextBytes:
			texts = append(texts, operand.formatLabel())
		default:
			texts = append(texts, shortenLabel(operand.formatLabel()))
		}
	}
	var text string
	switch node.text {
	case functionCoalesce:
		return value{}
	case functionConcat:
		text = strings.Join(texts, "")
	case functionLower:
		text = strings.ToLower(texts[0])
	case functionUpper:
		text = strings.ToUpper(texts[0])
	default:
		text = node.pattern.ReplaceAllString(texts[0], strings.ToValidUTF8(node.arguments[2].literal.text, "\uFFFD"))
	}
	if len(text) > maxTextBytes {
		return value{}
	}
	return makeString(text)
}
