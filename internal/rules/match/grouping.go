package match

import (
	"strconv"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// grouping is a compiled by() list.
type grouping struct {
	items []*expression
	// inputs determine the labels. Each is a field, or a comparison with durationBounds.
	inputs []*expression
}

// internGrouping returns an index in Program.groupings. Label names are not part of a group key.
func (c *compiler) internGrouping(groupBy []traceql.GroupItem, isLegacy bool) int32 {
	key := strconv.AppendBool(nil, isLegacy)
	for _, item := range groupBy {
		key = appendLengthPrefixed(key, []byte(item.Expression.String()))
	}
	if index, exists := c.groupingIndexes[string(key)]; exists {
		return index
	}
	var created grouping
	isListed := map[*expression]bool{}
	for _, item := range groupBy {
		compiled := c.internGroupItem(item.Expression)
		created.items, created.inputs = append(created.items, compiled), appendInputs(created.inputs, compiled, isListed)
	}
	index := int32(len(c.program.groupings))
	c.groupingIndexes[string(key)], c.program.groupings = index, append(c.program.groupings, created)
	return index
}

func (c *compiler) internGroupItem(source traceql.Expression) *expression {
	text := source.String()
	if c.groupItems[text] == nil {
		c.nextTemporary, c.isInOutput = 0, true
		item := c.compileExpression(source)
		c.groupItems[text], c.isInOutput = item, false
		item.labelID = int32(len(c.groupItems))
	}
	return c.groupItems[text]
}

func appendInputs(inputs []*expression, x *expression, isListed map[*expression]bool) []*expression {
	switch {
	case x == nil || isListed[x]:
		return inputs
	case x.opcode == opcodeField || x.durationBounds != nil:
		isListed[x] = true
		return append(inputs, x)
	default:
		return appendInputs(appendInputs(inputs, x.left, isListed), x.right, isListed)
	}
}
