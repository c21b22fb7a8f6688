package traceql

import "slices"

// IsJoined reports whether the field is read from other spans of the trace.
func (f Field) IsJoined() bool { return f.Scope >= ScopeParentSpan }

// IsOfParent reports whether the field is read from the span's parent.
func (f Field) IsOfParent() bool { return f.Scope == ScopeParentSpan || f.Scope == ScopeParentResource }

// IsOfRoot reports whether the field is read from the trace's root span.
func (f Field) IsOfRoot() bool { return f.Scope == ScopeRootSpan || f.Scope == ScopeRootResource }

var sourceFields = map[Intrinsic]Field{
	IntrinsicParentName:     {Scope: ScopeSpan, Intrinsic: IntrinsicName},
	IntrinsicParentKind:     {Scope: ScopeSpan, Intrinsic: IntrinsicKind},
	IntrinsicParentStatus:   {Scope: ScopeSpan, Intrinsic: IntrinsicStatus},
	IntrinsicParentDuration: {Scope: ScopeSpan, Intrinsic: IntrinsicDuration},
	IntrinsicRootName:       {Scope: ScopeSpan, Intrinsic: IntrinsicName},
	IntrinsicRootService:    {Scope: ScopeResource, Attribute: "service.name"},
}

// FindSource returns the field as the span that has its value names it: span.a for parent.span.a, and for span.a.
func (f Field) FindSource() Field {
	if source, isListed := sourceFields[f.Intrinsic]; isListed {
		return source
	}
	switch f.Text = ""; f.Scope {
	case ScopeParentSpan, ScopeRootSpan:
		f.Scope = ScopeSpan
	case ScopeParentResource, ScopeRootResource:
		f.Scope = ScopeResource
	default:
	}
	return f
}

// ConvertToAttribute returns the span attribute key, with the unit of f.
func (f Field) ConvertToAttribute(key string) Field {
	return Field{Scope: ScopeSpan, Attribute: key, isDuration: isDurationIntrinsic(f)}
}

// HasJoinedField reports whether expression, which may be nil, reads other spans of the trace.
func HasJoinedField(expression Expression) bool {
	return slices.ContainsFunc(AppendFields(nil, expression), Field.IsJoined)
}

// FindJoinedField returns the first field of the query that is read from other spans of the trace.
func (q *Query) FindJoinedField() (field Field, isFound bool) {
	fields := q.ListFields()
	if index := slices.IndexFunc(fields, Field.IsJoined); index >= 0 {
		return fields[index], true
	}
	return Field{}, false
}

// ReplaceFields returns expression, which may be nil, with the result of replace for each field. A replacement of
// parent:kind or parent:status must have the label text as its value.
func ReplaceFields(expression Expression, replace func(Field) Field) Expression {
	switch typed := expression.(type) {
	case Field:
		return replace(typed)
	case Unary:
		typed.Operand = ReplaceFields(typed.Operand, replace)
		return typed
	case Binary:
		if operandType := getType(typed.Left); (operandType == TypeKind || operandType == TypeStatus) && HasJoinedField(typed) {
			typed.Left, typed.Right = convertCodeToText(typed.Left), convertCodeToText(typed.Right)
		}
		typed.Left, typed.Right = ReplaceFields(typed.Left, replace), ReplaceFields(typed.Right, replace)
		return typed
	case Call:
		typed.Arguments = slices.Clone(typed.Arguments)
		for index, argument := range typed.Arguments {
			typed.Arguments[index] = ReplaceFields(argument, replace)
		}
		return typed
	default:
		return expression
	}
}

// convertCodeToText returns the label text of a kind or status. It returns nil unchanged.
func convertCodeToText(operand Expression) Expression {
	switch typed := operand.(type) {
	case Literal:
		if typed.Type == TypeNil {
			return typed
		}
		return Literal{Type: TypeString, Text: typed.String()}
	case Field:
		if typed.IsJoined() {
			return typed
		}
	}
	return Call{Function: ScalarLower, Arguments: []Expression{operand}, resultType: TypeString}
}
