package match

import "github.com/spanfold/spanfold/internal/rules/traceql"

var (
	trueLiteral     = traceql.Literal{Type: traceql.TypeBool, Number: traceql.Number{Int: 1}}
	minusOneLiteral = traceql.Literal{Type: traceql.TypeNumber, Number: traceql.Number{Int: -1}}

	// positiveOperators maps each negated comparison to the one that it negates.
	positiveOperators = map[traceql.Operator]traceql.Operator{
		traceql.OperatorNotEqual: traceql.OperatorEqual,
		traceql.OperatorNotMatch: traceql.OperatorMatch,
	}
	// mirroredOperators maps each comparison to its equivalent with swapped operands.
	mirroredOperators = map[traceql.Operator]traceql.Operator{
		traceql.OperatorEqual:          traceql.OperatorEqual,
		traceql.OperatorLess:           traceql.OperatorGreater,
		traceql.OperatorLessOrEqual:    traceql.OperatorGreaterOrEqual,
		traceql.OperatorGreater:        traceql.OperatorLess,
		traceql.OperatorGreaterOrEqual: traceql.OperatorLessOrEqual,
	}
)

// internField returns the index of field in Program.fields.
func (c *compiler) internField(field traceql.Field) int32 {
	field.Text = ""
	if c.isInOutputCondition && (field.Scope == traceql.ScopeEvent || field.Scope == traceql.ScopeLink) {
		field.Text = "all messages" // A separate field, which no selection restricts to one message.
	}
	if index, exists := c.fieldIndexes[field]; exists {
		return index
	}
	definition := fieldDefinition{scope: field.Scope, intrinsic: field.Intrinsic, key: field.Attribute, keyHash: hashAttributeKey([]byte(field.Attribute))}
	definition.keySource, definition.fixedColumn = findKeySource(field)
	if field.Scope == traceql.ScopeSpanOrResource {
		definition.spanField = c.internField(traceql.Field{Scope: traceql.ScopeSpan, Attribute: field.Attribute})
		definition.resourceField = c.internField(traceql.Field{Scope: traceql.ScopeResource, Attribute: field.Attribute})
	}
	index := int32(len(c.program.fields))
	c.fieldIndexes[field] = index
	c.program.fields = append(c.program.fields, definition)
	if definition.isSpanAttribute() {
		c.program.spanKeys.insertList([]byte(field.Attribute), []int32{index})
	} else if field.Scope == traceql.ScopeResource {
		c.program.readsResource = true
	}
	return index
}

// compileCondition compiles source to an expression that produces a truth value.
func (c *compiler) compileCondition(source traceql.Expression) *expression {
	compiled := c.compileExpression(source)
	if compiled.opcode < opcodeCompare {
		return c.newOperation(opcodeCompare, traceql.OperatorEqual, compiled, c.compileExpression(trueLiteral))
	}
	return compiled
}

func (c *compiler) compileExpression(source traceql.Expression) *expression {
	if c.isInOutput && !c.isInOutputCondition && traceql.IsCondition(source) {
		c.isInOutputCondition = true
		defer func() { c.isInOutputCondition = false }()
	}
	switch typed := source.(type) {
	case traceql.Call:
		return c.compileCall(typed)
	case traceql.Unary:
		if typed.Operator == traceql.OperatorNegate {
			return c.compileBinary(traceql.Binary{Operator: traceql.OperatorMultiply, Left: typed.Operand, Right: minusOneLiteral})
		}
		return c.newOperation(opcodeNot, 0, c.compileCondition(typed.Operand), nil)
	case traceql.Binary:
		return c.compileBinary(typed)
	default:
		return c.compileLeaf(source)
	}
}

// compileLeaf returns the one node of a literal or field.
func (c *compiler) compileLeaf(source traceql.Expression) *expression {
	text := source.String()
	if c.isInOutputCondition {
		text = "condition " + text
	}
	if leaf := c.leaves[text]; leaf != nil {
		return leaf
	}
	leaf := &expression{}
	switch typed := source.(type) {
	case traceql.Literal:
		leaf.opcode, leaf.constant = opcodeConstant, &value{}
		leaf.constant.setLiteral(typed)
	case traceql.Field:
		leaf.opcode, leaf.field, leaf.inputs = opcodeField, c.internField(typed), inputSpan
		if typed.Scope == traceql.ScopeResource {
			leaf.inputs = inputResource
		} else if typed.Intrinsic == traceql.IntrinsicKind || typed.Intrinsic == traceql.IntrinsicStatus {
			leaf.inputs = inputClass
		}
	}
	c.leaves[text] = leaf
	return leaf
}

func (c *compiler) compileBinary(source traceql.Binary) *expression {
	switch operator := source.Operator; {
	case operator == traceql.OperatorAnd:
		return c.newOperation(opcodeAnd, 0, c.compileCondition(source.Left), c.compileCondition(source.Right))
	case operator == traceql.OperatorOr:
		return c.newOperation(opcodeOr, 0, c.compileCondition(source.Left), c.compileCondition(source.Right))
	case operator.IsArithmetic():
		return c.compileArithmetic(source)
	case positiveOperators[operator] != 0:
		source.Operator = positiveOperators[operator]
		return c.newOperation(opcodeNot, 0, c.compileComparison(source), nil)
	default:
		return c.compileComparison(source)
	}
}

func (c *compiler) compileComparison(source traceql.Binary) *expression {
	operator, left, right := source.Operator, c.compileExpression(source.Left), c.compileExpression(source.Right)
	if left.opcode == opcodeConstant && operator != traceql.OperatorMatch {
		operator, left, right = mirroredOperators[operator], right, left
	}
	if right.opcode == opcodeConstant && right.constant.valueType == typeMissing {
		return c.newOperation(opcodeIsMissing, 0, left, nil)
	}
	comparison := c.newOperation(opcodeCompare, operator, left, right)
	comparison.roundsOperands = c.roundsWideIntegers && source.ReadsWideOperand()
	for order := -1; order <= 1; order++ {
		comparison.orderMask |= uint8(toInteger(satisfiesOrder(operator, order))) << (order + 1)
	}
	if operator == traceql.OperatorMatch {
		comparison.pattern, _ = source.Pattern.Compile()
		comparison.trimsZeros = source.Pattern.TrimsLeadingZeros
	}
	comparison.durationBounds = c.findDurationBounds(comparison)
	return comparison
}

// compileArithmetic folds arithmetic on constants, so that `duration > 2 * 1s` can be indexed.
func (c *compiler) compileArithmetic(source traceql.Binary) *expression {
	left, right := c.compileExpression(source.Left), c.compileExpression(source.Right)
	operation := c.newOperation(opcodeArithmetic, source.Operator, left, right)
	operation.roundsOperands = c.roundsWideIntegers && source.ReadsWideOperand()
	if left.opcode == opcodeConstant && right.opcode == opcodeConstant {
		folded := &value{}
		if folded.setArithmetic(operation, left.constant, right.constant); folded.valueType != typeMissing {
			return &expression{opcode: opcodeConstant, constant: folded}
		}
	}
	return operation
}

// newOperation creates an inner node.
func (c *compiler) newOperation(code opcode, operator traceql.Operator, left, right *expression) *expression {
	operation := &expression{opcode: code, operator: operator, temporary: c.nextTemporary, left: left, right: right}
	for _, operand := range [...]*expression{left, right} {
		if operand == nil || operand.inputs == 0 {
			continue
		}
		readsOtherField := operation.inputs != 0 && operation.field != operand.field
		operation.readsManyFields = operation.readsManyFields || operand.readsManyFields || readsOtherField
		operation.field, operation.inputs = operand.field, operation.inputs|operand.inputs
	}
	c.nextTemporary++
	c.program.temporaryCount = max(c.program.temporaryCount, c.nextTemporary)
	return operation
}

// appendFields appends the fields that x reads.
func (x *expression) appendFields(fields []int32) []int32 {
	switch {
	case x == nil:
		return fields
	case x.opcode == opcodeField:
		return append(fields, x.field)
	default:
		return x.right.appendFields(x.left.appendFields(fields))
	}
}
