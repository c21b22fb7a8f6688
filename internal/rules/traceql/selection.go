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
	hasScope := func(field Field) bool { return field.Scope == scope }
	fields := AppendFields(nil, q.Field)
	isInArgument := slices.ContainsFunc(fields, hasScope)
	fields = slices.DeleteFunc(append(fields, q.GroupBy...), func(field Field) bool { return !hasScope(field) })
	if len(fields) == 0 {
		return nil
	}
	// A span without the argument is left out, so the argument is a condition too.
	if (isInArgument && len(fields) > 1) || slices.ContainsFunc(AppendFields(nil, q.Filter), hasScope) {
		return fields
	}
	return nil
}
