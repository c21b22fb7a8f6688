package traceql

import "slices"

// GroupItem is one item of by().
type GroupItem struct {
	Expression Expression // A Field, unless HasLabel is set.
	// Key identifies the item in results: the label after `as`, or else the field as written.
	Key      string
	HasLabel bool
}

// GroupByFields returns the items of a by() that lists fields without `as`.
func GroupByFields(fields ...Field) (items []GroupItem) {
	for _, field := range fields {
		items = append(items, GroupItem{Expression: field, Key: field.Text})
	}
	return items
}

// ListGroupKeys returns the Key of each item of by(), in order.
func (q *Query) ListGroupKeys() (keys []string) {
	for _, item := range q.GroupBy {
		keys = append(keys, item.Key)
	}
	return keys
}

func (p *parser) parseGroupBy() ([]GroupItem, error) {
	if err := p.expectToken("("); err != nil {
		return nil, err
	}
	var items []GroupItem
	for len(items) == 0 || p.acceptToken(",") {
		start := p.peekToken()
		item, err := p.parseGroupItem()
		switch {
		case err != nil:
			return nil, err
		case slices.ContainsFunc(items, func(previous GroupItem) bool { return previous.Key == item.Key }):
			return nil, p.newErrorf(start, "duplicate field or label `%s` in by()", item.Key)
		case len(items) == maxListLength:
			return nil, p.newErrorf(start, "by() has more than %d fields", maxListLength)
		}
		items = append(items, item)
	}
	return items, p.expectToken(")")
}

func (p *parser) parseGroupItem() (GroupItem, error) {
	start := p.peekToken()
	expression, err := p.parseValue()
	if err != nil {
		return GroupItem{}, err
	}
	if p.acceptToken("as") {
		label := p.consumeToken()
		if label.kind != tokenIdentifier {
			return GroupItem{}, p.newErrorf(label, "expected a label name such as `span_name` after `as`, found %s", label)
		}
		return GroupItem{Expression: expression, Key: label.text, HasLabel: true}, nil
	}
	field, isField := expression.(Field)
	if !isField && p.isSearch {
		return GroupItem{Expression: expression, Key: p.source[start.offset:p.consumedEnd], HasLabel: true}, nil
	}
	if !isField {
		return GroupItem{}, p.newErrorf(start,
			"an expression in by() needs a label name: write `%s as NAME`", p.source[start.offset:p.consumedEnd])
	}
	return GroupItem{Expression: field, Key: field.Text}, nil
}
