package traceql

import "slices"

// AppendFields appends each occurrence of a field in expression, which may be nil, from left to right.
func AppendFields(fields []Field, expression Expression) []Field {
	switch typed := expression.(type) {
	case Field:
		return append(fields, typed)
	case Unary:
		return AppendFields(fields, typed.Operand)
	case Binary:
		return AppendFields(AppendFields(fields, typed.Left), typed.Right)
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
	fields = AppendFields(nil, q.Field)
	isInArgument = slices.ContainsFunc(fields, hasScope)
	fields = slices.DeleteFunc(append(fields, q.GroupBy...), func(field Field) bool { return !hasScope(field) })
	if len(fields) == 0 {
		return nil, false, false
	}
	return fields, isInArgument, slices.ContainsFunc(AppendFields(nil, q.Filter), hasScope)
}
