package traceblock

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// AttributeMapping is a Mapping for each attribute of a span. It requires PartAttributeKeys.
type AttributeMapping[Result any] struct {
	// Compute takes a KeyValue.
	Compute func(attribute []byte) Result
	// FindRareResult may give all nonempty values of a key that are not in the block's dictionary one result, which then
	// saves reading them. It is called at most once per row group and column.
	FindRareResult func(key []byte) (result Result, isShared bool)

	// columnNumbers numbers the attribute columns of all row groups from 1.
	columnNumbers map[columnIdentity]int32
	// dictionaryResults has, for each value in the dictionary, the result of the last column that referenced it.
	dictionaryResults []cachedResult[columnResult[Result]]
	// The other fields describe the row group with groupNumber, by entry and by column.
	groupNumber  int
	groupResults []cachedResult[Result]
	groupColumns []groupColumn[Result]
}

type groupColumn[Result any] struct {
	number int32 // 0 until it is needed.
	// rareResult and isShared are those of FindRareResult, if isRareKnown.
	rareResult            Result
	isShared, isRareKnown bool
}

type columnIdentity struct {
	key       string
	valueType otlp.ValueType
}

type columnResult[Result any] struct {
	value        Result
	columnNumber int32
}

// AppendResults appends the result of Compute for each attribute of the cursor's span, in their order.
func (mapping *AttributeMapping[Result]) AppendResults(results []Result, cursor *Cursor) []Result {
	reader := cursor.reader
	if cursor.IsMasked() {
		return results
	}
	if reader == nil {
		return mapping.appendUncached(results, cursor)
	}
	if mapping.groupNumber != cursor.groupNumber {
		mapping.groupNumber = cursor.groupNumber
		mapping.groupResults, mapping.groupColumns = resetTable(mapping.groupResults, len(reader.entries)), resetTable(mapping.groupColumns, len(reader.columns))
	}
	start := len(results)
	columnIndexes, entryIndexes := reader.getEntries(cursor.row)
	for position, columnIndex := range columnIndexes {
		if columnIndex == uint32(spanbatch.ColumnRawAttributes) {
			return mapping.appendUncached(results[:start], cursor)
		} else if columnIndex < uint32(spanbatch.FixedColumnCount) {
			continue
		}
		result := &mapping.groupResults[entryIndexes[position]]
		if !result.isKnown {
			result.value, result.isKnown = mapping.computeEntry(reader, columnIndex, entryIndexes[position]), true
		}
		results = append(results, result.value)
	}
	return results
}

func (mapping *AttributeMapping[Result]) appendUncached(results []Result, cursor *Cursor) []Result {
	for _, attribute := range cursor.LoadSpan().Attributes {
		results = append(results, mapping.Compute(attribute))
	}
	return results
}

func (mapping *AttributeMapping[Result]) computeEntry(reader *blockReader, columnIndex, entryIndex uint32) Result {
	var cached *cachedResult[columnResult[Result]]
	column := &mapping.groupColumns[columnIndex]
	if entry := &reader.entries[entryIndex]; !entry.isLiteral() {
		cached = findCachedResult(&mapping.dictionaryResults, entry.getDictionaryIndex())
	} else if entry.encoded>>1 > 0 {
		if !column.isRareKnown {
			column.rareResult, column.isShared = mapping.FindRareResult(reader.columns[columnIndex].attribute.Key)
		}
		if column.isRareKnown = true; column.isShared {
			return column.rareResult
		}
	}
	if cached != nil && cached.value.columnNumber == mapping.findColumnNumber(reader, columnIndex) {
		return cached.value.value
	}
	const tagBytes = 1
	attribute, _ := protowire.ConsumeBytes(reader.readField(columnIndex, entryIndex)[tagBytes:])
	value := mapping.Compute(attribute)
	if cached != nil {
		cached.value = columnResult[Result]{value: value, columnNumber: column.number}
	}
	return value
}

func (mapping *AttributeMapping[Result]) findColumnNumber(reader *blockReader, columnIndex uint32) int32 {
	number, column := &mapping.groupColumns[columnIndex].number, &reader.columns[columnIndex].attribute
	if *number == 0 {
		*number = mapping.columnNumbers[columnIdentity{string(column.Key), column.Type}]
	}
	if *number == 0 {
		if mapping.columnNumbers == nil {
			mapping.columnNumbers = map[columnIdentity]int32{}
		}
		*number = int32(len(mapping.columnNumbers) + 1)
		mapping.columnNumbers[columnIdentity{string(column.Key), column.Type}] = *number
	}
	return *number
}
