package traceql

import "slices"

// AppendFields appends each occurrence of a field in expression, which may be nil, from left to right.
func AppendFields(fields []Field, expression Expression) []Field {
	return appendFields(fields, expression, true)
}

func appendFields(fields []Field, expression Expression, includesConditions bool) []Field {
	if !includesConditions && IsCondition(expression) {
		return fields
	}
	switch typed := expression.(type) {
	case Field:
		return append(fields, typed)
	case Unary:
		return appendFields(fields, typed.Operand, includesConditions)
	case Binary:
		return appendFields(appendFields(fields, typed.Left, includesConditions), typed.Right, includesConditions)
	case Call:
		for _, argument := range typed.Arguments {
			fields = appendFields(fields, argument, includesConditions)
		}
	}
	return fields
}

// IsCondition reports whether expression applies a comparison or a logical operator.
func IsCondition(expression Expression) bool {
	switch expression.(type) {
	case Unary, Binary:
		return getType(expression) == TypeBool
	default:
		return false
	}
}

// ListFields returns each occurrence of a field in the filter, the function and by().
func (q *Query) ListFields() []Field {
	fields := AppendFields(AppendFields(nil, q.Filter), q.Field)
	for _, item := range q.GroupBy {
		fields = AppendFields(fields, item.Expression)
	}
	return fields
}

// ListSelectedFields returns the fields of scope, ScopeEvent or ScopeLink, that the function and by() read from a
// matching event or link. It returns none if nothing in the query prefers one event or link to another.
func (q *Query) ListSelectedFields(scope Scope) []Field {
	fields, isInArgument, isInFilter := q.listOutputFields(scope)
	// Several fields prefer the event or link that has them all.
	if isInFilter || len(fields) > 1 && (isInArgument || !q.HasSeparateGroupFields) {
		return fields
	}
	return nil
}

// DependsOnSeparateGroupFields reports whether HasSeparateGroupFields changes the query's results.
func (q *Query) DependsOnSeparateGroupFields() bool {
	return slices.ContainsFunc([]Scope{ScopeEvent, ScopeLink}, func(scope Scope) bool {
		fields, isInArgument, isInFilter := q.listOutputFields(scope)
		return len(fields) > 1 && !isInArgument && !isInFilter
	})
}

// listOutputFields returns the fields of scope in the function and by(). If there are any, it also reports whether the
// function and the filter read that scope.
func (q *Query) listOutputFields(scope Scope) (fields []Field, isInArgument, isInFilter bool) {
	hasScope := func(field Field) bool { return field.Scope == scope }
	// A condition tests all events and links, as in a filter, unless it is the function's whole argument.
	fields = appendFields(nil, q.Field, IsCondition(q.Field))
	isInArgument = slices.ContainsFunc(fields, hasScope)
	for _, item := range q.GroupBy {
		fields = appendFields(fields, item.Expression, false)
	}
	fields = slices.DeleteFunc(fields, func(field Field) bool { return !hasScope(field) })
	if len(fields) == 0 {
		return nil, false, false
	}
	return fields, isInArgument, slices.ContainsFunc(AppendFields(nil, q.Filter), hasScope)
}
