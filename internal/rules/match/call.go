package match

import (
	"unicode"
	"unicode/utf8"

	"github.com/spanfold/spanfold/internal/rules/replace"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// maxTextBytes bounds the cost of a text function: it reads a longer string as its label text, and a longer result is
// missing. It is part of the language. Replacing invalid UTF-8 can double a text, within replace.MaxTextBytes.
const maxTextBytes = 32 << 10

// functionState is an Evaluator's working memory for scalar functions.
type functionState struct {
	buffers    [][]byte   // By temporary: the result of a text function.
	labelArena fieldArena // Holds the last label that computeLabel has formatted.
	matcher    replace.Matcher
}

// compileCall nests a call with more than two arguments. Both functions that take so many are associative.
func (c *compiler) compileCall(source traceql.Call) *expression {
	newCall := func(left, right *expression) *expression {
		call := c.newOperation(opcodeCall, 0, left, right)
		call.function, call.replacer = source.Function, source.Replacer
		if call.inputs&inputClass != 0 { // The undefined kinds and statuses share a class, but differ as text.
			call.inputs |= inputSpan
		}
		return call
	}
	first := c.compileExpression(source.Arguments[0])
	if source.Function == traceql.ScalarWhen {
		return newCall(first, c.compileExpression(source.Arguments[1]))
	}
	if source.Function != traceql.ScalarCoalesce && source.Function != traceql.ScalarConcat {
		return newCall(first, nil)
	}
	if len(source.Arguments) == 1 { // Unlike the field of all events, the call is the first of its values.
		return newCall(first, first)
	}
	for _, argument := range source.Arguments[1:] {
		first = newCall(first, c.compileExpression(argument))
	}
	return first
}

// computeAlternative returns the first value of x, and the argument of coalesce or when that has supplied it, or else x.
func (e *Evaluator) computeAlternative(x *expression) (*value, *expression) {
	if x.opcode == opcodeCall && x.function == traceql.ScalarWhen {
		if condition := e.computeValue(x.left).getFirst(); condition.valueType == typeBool && condition.number.Int != 0 {
			return e.computeAlternative(x.right)
		}
		e.temporaries[x.temporary].setMissing()
		return &e.temporaries[x.temporary], x
	}
	if x.opcode != opcodeCall || x.function != traceql.ScalarCoalesce {
		return e.computeValue(x).getFirst(), x
	}
	if result, source := e.computeAlternative(x.left); result.valueType != typeMissing || x.left == x.right {
		return result, source
	}
	return e.computeAlternative(x.right)
}

// computeLabel returns the label text of x, which is valid until another expression is evaluated.
func (e *Evaluator) computeLabel(x *expression) []byte { return e.formatValue(e.computeAlternative(x)) }

func (e *Evaluator) formatValue(result *value, source *expression) []byte {
	if source.opcode == opcodeField { // That label is cached.
		return e.fields.getLabel(source.field)
	}
	e.functions.labelArena.reset()
	return e.functions.labelArena.formatLabel(result, false)
}

// computeText is computeLabel for the argument of a text function. It reports false if x is missing.
func (e *Evaluator) computeText(x *expression) (text []byte, isPresent bool) {
	result, source := e.computeAlternative(x)
	if result.valueType == typeString && len(result.data) <= maxTextBytes {
		return replaceInvalidUTF8(result.data), true
	}
	return e.formatValue(result, source), result.valueType != typeMissing
}

func (e *Evaluator) computeCall(x *expression) *value {
	if x.function == traceql.ScalarCoalesce || x.function == traceql.ScalarWhen {
		result, _ := e.computeAlternative(x)
		return result
	}
	state, result := &e.functions, &e.temporaries[x.temporary]
	if len(state.buffers) < len(e.temporaries) {
		state.buffers = make([][]byte, len(e.temporaries))
	}
	buffer := &state.buffers[x.temporary]
	truncateBuffer(buffer)
	text, isValid := e.computeText(x.left)
	switch {
	case !isValid || !e.patterns.ChargeSteps(len(text)):
	case x.function == traceql.ScalarReplace:
		*buffer, isValid = state.matcher.AppendReplaced(*buffer, x.replacer, text, maxTextBytes)
	case x.function == traceql.ScalarConcat:
		*buffer = append(*buffer, text...)
		text, isValid = e.computeText(x.right)
		*buffer = append(*buffer, text...)
	case x.function == traceql.ScalarUpper:
		*buffer = appendInCase(*buffer, text, unicode.UpperCase)
	default:
		*buffer = appendInCase(*buffer, text, unicode.LowerCase)
	}
	if rows := e.fields.rows; rows != nil {
		rows.yielder.AddWork(len(*buffer) + rowStepNanos*state.matcher.StepCount)
	}
	e.patterns.ChargeSteps(state.matcher.StepCount)
	state.matcher.StepCount = 0
	if result.setMissing(); isValid && len(*buffer) <= maxTextBytes {
		result.setString(*buffer)
	}
	return result
}

// appendInCase is bytes.ToUpper or bytes.ToLower without an allocation.
func appendInCase(dst, text []byte, letterCase int) []byte {
	for _, character := range string(text) {
		if letterCase == unicode.UpperCase {
			dst = utf8.AppendRune(dst, unicode.ToUpper(character))
		} else {
			dst = utf8.AppendRune(dst, unicode.ToLower(character))
		}
	}
	return dst
}
