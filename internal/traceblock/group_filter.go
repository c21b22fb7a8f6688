package traceblock

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// This file rejects a row group by its times, resources and distinct values, before its rows are decoded.

// valueTest is the state of the tests of one condition's Filter.
type valueTest struct {
	test              func(*otlp.Span) bool
	dictionaryResults []cachedResult[bool]
	// absentIndex is that of the last of Condition.RequiredTexts that was absent, which is probably the rarest.
	absentIndex int
	span        otlp.Span
	field       []byte
}

// hasRequiredTexts requires node.values.
func (node *conditionNode) hasRequiredTexts(data []byte) bool {
	for offset := range node.RequiredTexts {
		if index := (node.values.absentIndex + offset) % len(node.RequiredTexts); !bytes.Contains(data, node.RequiredTexts[index]) {
			node.values.absentIndex = index
			return false
		}
	}
	return true
}

// fixedColumnsByNamespace and fixedColumnsByKey name the column whose bytes contain a key's strings.
var (
	fixedColumnsByNamespace = map[Namespace]spanbatch.ColumnID{
		NamespaceSpan: spanbatch.ColumnRawAttributes, NamespaceEvent: spanbatch.ColumnEvents, NamespaceLink: spanbatch.ColumnLinks,
	}
	fixedColumnsByKey = map[Key]spanbatch.ColumnID{
		KeyName: spanbatch.ColumnName, KeyStatusMessage: spanbatch.ColumnStatus, KeyEventName: spanbatch.ColumnEvents,
	}
)

// isRowNeeded requires the row's times and resource.
func (scan *groupScan) isRowNeeded(row *decodedRow) bool {
	return measureSpan(row.startUnixNanos, row.endUnixNanos).mayOverlap(scan.times) &&
		scan.root.resources.contains(row.headers[resourceDictionary])
}

// hasNeededRow requires what isRowNeeded does.
func (scan *groupScan) hasNeededRow() bool {
	for position := range scan.reader.rows {
		if scan.isRowNeeded(&scan.reader.rows[position]) {
			return true
		}
	}
	return false
}

// mayMatchValues reports false only if no span of the row group satisfies node. It requires decodeColumns.
func (scan *groupScan) mayMatchValues(node *conditionNode, group uint32) bool {
	if !node.groups.contains(group) {
		return false
	}
	if isOr := node.Operator == OperatorOr; isOr || node.Operator == OperatorAnd {
		for index := range node.operands {
			if scan.mayMatchValues(&node.operands[index], group) == isOr {
				return isOr
			}
		}
		return !isOr
	}
	fixedColumn, isStored := fixedColumnsByKey[node.Key]
	if !isStored {
		fixedColumn, isStored = fixedColumnsByNamespace[node.Key.Namespace]
	}
	if !isStored || node.Filter == nil && len(node.RequiredTexts) == 0 || scan.mayMatchColumn(node, int(fixedColumn)) {
		return true
	}
	columns := scan.reader.columns
	for index := int(spanbatch.FixedColumnCount); index < len(columns) && node.Key.Namespace == NamespaceSpan; index++ {
		if string(columns[index].attribute.Key) == node.Key.Name && scan.mayMatchColumn(node, index) {
			return true
		}
	}
	return false
}

// mayMatchColumn reports whether a distinct value of a column may satisfy node.
func (scan *groupScan) mayMatchColumn(node *conditionNode, columnIndex int) bool {
	reader, column := scan.reader, &scan.reader.columns[columnIndex]
	if !column.isSelected {
		return true
	}
	if node.values == nil {
		node.values = new(valueTest)
	}
	mayMatchLiteral := len(node.RequiredTexts) == 0 ||
		node.hasRequiredTexts(reader.frames.readStream(reader.getStreamIndex(literalStreams, columnIndex)))
	for entryIndex := column.firstEntry; entryIndex < column.endEntry; entryIndex++ {
		var result *cachedResult[bool]
		if entry := &reader.entries[entryIndex]; !entry.isLiteral() {
			result = findCachedResult(&node.values.dictionaryResults, entry.getDictionaryIndex())
		} else if !mayMatchLiteral {
			continue
		}
		// The type of a fixed column is that of no attribute column.
		valueType := column.attribute.Type
		if columnIndex < int(spanbatch.FixedColumnCount) {
			valueType = otlp.ValueBytes + 1
		}
		isTrue := result != nil && result.value
		if result == nil || !result.isKnown || result.valueType != valueType {
			isTrue = scan.mayMatchValue(node, columnIndex, reader.readValue(&reader.dictionaries, uint32(columnIndex), entryIndex))
		}
		if result != nil {
			*result = cachedResult[bool]{isKnown: true, value: isTrue, valueType: valueType}
		}
		if isTrue {
			return true
		}
	}
	return false
}

func (scan *groupScan) mayMatchValue(node *conditionNode, columnIndex int, value []byte) bool {
	state := node.values
	switch {
	case !node.hasRequiredTexts(value):
		return false
	case node.Filter == nil || columnIndex == int(spanbatch.ColumnRawAttributes):
		return true
	case state.test == nil:
		state.test, state.span.Envelope = scan.CompileTest(node.Filter), new(otlp.Envelope)
	}
	if columnIndex == int(spanbatch.ColumnName) {
		state.span.Name = value
	} else {
		const tagBytes = 1
		state.field = spanbatch.AppendAttributeField(truncateBuffer(state.field), scan.reader.columns[columnIndex].attribute, value)
		attribute, _ := protowire.ConsumeBytes(state.field[tagBytes:])
		state.span.Attributes = append(state.span.Attributes[:0], attribute)
	}
	return state.test(&state.span)
}
