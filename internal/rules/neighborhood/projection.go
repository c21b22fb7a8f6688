package neighborhood

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Protobuf field numbers of the attributes of a Resource, an InstrumentationScope and a Span.
const resourceAttributesField, scopeAttributesField, spanAttributesField = 1, 3, 9

const (
	// missing is the index of a value or column that a row lacks.
	missing = math.MaxUint32
	// maxProjectedRowCount rows are projected together, which bounds the memory of their slot sets.
	maxProjectedRowCount = 16 << 10
	lookupCacheBits      = 13
)

// Row selects a row of a batch.
type Row struct {
	Index uint32
	// IsTraceKept is passed to the visitor of Plan.Join.
	IsTraceKept bool
}

// lookup caches what one slot has for one code or shape of the current batch.
type lookup struct {
	key               uint64
	generation, index uint32
}

// projection turns the rows of a batch into the tuples of one plan.
type projection struct {
	plan           *Plan
	batchEvaluator *match.BatchEvaluator
	spanEvaluator  *match.Evaluator
	lookups        [1 << lookupCacheBits]lookup
	generation     uint32

	// The state of one call of AddRows.
	builder     *Builder
	batch       *spanbatch.Batch
	slotIndexes []uint32 // In the builder, by index in plan.slots.
	// By position in the rows: the flags, and wordCount words of the set of needed slots.
	flags     []uint8
	slotWords []uint64
	wordCount int
	buffer    []byte
}

// AddRows adds what plan needs of the spans of one window. It retains nothing of batch.
func (builder *Builder) AddRows(plan *Plan, batch *spanbatch.Batch, window int64, rows []Row) error {
	if builder.projection == nil || builder.projection.plan != plan {
		builder.projection = &projection{
			plan: plan, batchEvaluator: match.NewBatchEvaluator(plan.localFilters), spanEvaluator: match.NewEvaluator(plan.localFilters),
			wordCount: (len(plan.slots) + 63) / 64,
		}
	}
	current := builder.projection
	if current.generation++; current.generation == 0 {
		current.generation = 1
		clear(current.lookups[:])
	}
	current.builder, current.batch, current.slotIndexes = builder, batch, current.slotIndexes[:0]
	defer func() { current.batch = nil }()
	for index := range plan.slots {
		current.slotIndexes = append(current.slotIndexes, builder.internSlot(plan.slots[index].name))
	}
	for part := range slices.Chunk(rows, maxProjectedRowCount) {
		if err := current.evaluateFilters(part); err != nil {
			return err
		}
		for position, row := range part {
			current.addRow(position, row, window)
		}
		builder.yielder.AddWork(tupleNanos * len(part))
	}
	return nil
}

// evaluateFilters sets flags and slotWords from the demands of the local filters that each row satisfies.
func (p *projection) evaluateFilters(rows []Row) error {
	p.flags = append(p.flags[:0], make([]uint8, len(rows))...)
	p.slotWords = append(p.slotWords[:0], make([]uint64, len(rows)*p.wordCount)...)
	rowIndexes, positions := make([]uint32, 0, len(rows)), make([]int, 0, len(rows))
	var reader spanbatch.SpanReader
	for position, selected := range rows {
		row := &p.batch.Rows[selected.Index]
		if !p.batch.HasRawAttributes(row) {
			rowIndexes, positions = append(rowIndexes, selected.Index), append(positions, position)
			continue
		}
		span, err := reader.ReadSpan(p.batch, row)
		if err != nil {
			return err
		}
		for _, found := range p.spanEvaluator.Evaluate(span) {
			p.addDemand(rows, position, p.plan.demands[found.RuleIndex])
		}
	}
	for len(rowIndexes) > 0 {
		matches, rowCount := p.batchEvaluator.Evaluate(p.batch, rowIndexes)
		for index := range matches {
			found := &matches[index]
			for groupIndex := range found.Groups {
				for _, position := range found.GetPositions(&found.Groups[groupIndex]) {
					p.addDemand(rows, positions[position], p.plan.demands[found.RuleIndex])
				}
			}
		}
		rowIndexes, positions = rowIndexes[rowCount:], positions[rowCount:]
	}
	return nil
}

func (p *projection) addDemand(rows []Row, position int, added *demand) {
	switch {
	case added.needsParentID:
		p.flags[position] |= flagCandidate | flagHasParentID
	case !added.isOfRelative:
		p.flags[position] |= flagCandidate
	case p.batch.Rows[rows[position].Index].ParentSpanID == otlp.SpanID{}:
		added.rootSlots.addTo(p.slotWords[position*p.wordCount:])
	}
	added.slots.addTo(p.slotWords[position*p.wordCount:])
}

func (p *projection) addRow(position int, selected Row, window int64) {
	plan, set, row := p.plan, &p.builder.set, &p.batch.Rows[selected.Index]
	span := tuple{
		spanID: binary.BigEndian.Uint64(row.SpanID[:]), parentID: binary.BigEndian.Uint64(row.ParentSpanID[:]),
		startNanos: row.StartUnixNanos, endNanos: row.EndUnixNanos, kind: row.Kind, status: p.batch.GetShape(row.Shape).StatusCode,
		flags: p.flags[position], firstValue: uint32(len(set.valueIndexes)),
	}
	words := p.slotWords[position*p.wordCount:][:p.wordCount]
	if span.parentID == 0 {
		span.flags = span.flags&^flagHasParentID | flagRoot
		plan.rootSlots.addTo(words)
	}
	if span.flags&flagCandidate == 0 && !plan.readsParent && (!plan.readsRoot || span.parentID != 0) {
		if plan.readsTotals {
			p.builder.selectGroup(&row.TraceID, window).omitted.add(span.summarize())
		}
		return
	}
	if selected.IsTraceKept {
		span.flags |= flagTraceKept
	}
	plan.parentSlots.addTo(words)
	for wordIndex, word := range words {
		for ; word != 0; word &= word - 1 {
			if index := p.findValue(wordIndex*64+bits.TrailingZeros64(word), row); index != missing {
				set.valueIndexes = append(set.valueIndexes, index)
			}
		}
	}
	span.valueCount = uint32(len(set.valueIndexes)) - span.firstValue
	p.builder.selectGroup(&row.TraceID, window).tupleCount++
	set.tuples = append(set.tuples, span)
}

// findLookup returns the cache entry of a slot and a code or shape. Unless isCached, the caller must set its index.
func (p *projection) findLookup(slotIndex int, isShape bool, number uint32) (entry *lookup, isCached bool) {
	key := uint64(slotIndex)<<33 | uint64(number)<<1
	if isShape {
		key++
	}
	entry = &p.lookups[key*0x9e3779b97f4a7c15>>(64-lookupCacheBits)]
	isCached = entry.key == key && entry.generation == p.generation
	entry.key, entry.generation = key, p.generation
	return entry, isCached
}

// findValue returns the index in the builder of a row's value of a slot, or missing.
func (p *projection) findValue(slotIndex int, row *spanbatch.Row) uint32 {
	switch read := &p.plan.slots[slotIndex]; {
	case read.isFlag:
		return p.findCodedValue(slotIndex, missing)
	case read.source.Scope == traceql.ScopeResource:
		return p.findCodedValue(slotIndex, row.Resource)
	case read.source.Scope == traceql.ScopeInstrumentation:
		return p.findCodedValue(slotIndex, p.batch.GetScope(row))
	default:
		entry, isCached := p.findLookup(slotIndex, true, uint32(row.Shape))
		if !isCached {
			entry.index = p.findColumn(read, p.batch.GetShape(row.Shape))
		}
		index := uint32(missing)
		if entry.index != missing {
			index = p.findCodedValue(slotIndex, p.batch.GetCodes(row)[entry.index])
		} else if read.source.Intrinsic != traceql.IntrinsicNone {
			index = p.findCodedValue(slotIndex, missing)
		}
		if index == missing && read.column == 0 && read.source.Scope == traceql.ScopeSpanOrResource {
			return p.findCodedValue(slotIndex, row.Resource)
		}
		return index
	}
}

// findColumn returns the index in shape.Columns of the column that has a slot of the span, or missing.
func (p *projection) findColumn(read *slot, shape *spanbatch.Shape) uint32 {
	field := &read.source
	return uint32(slices.IndexFunc(shape.Columns, func(column spanbatch.ColumnID) bool {
		switch {
		case read.column != 0:
			return column == read.column
		case field.Intrinsic == traceql.IntrinsicName:
			return column == spanbatch.ColumnName
		case field.Intrinsic == traceql.IntrinsicStatusMessage:
			return column == spanbatch.ColumnStatus
		case column < spanbatch.FixedColumnCount:
			return column == spanbatch.ColumnRawAttributes
		default:
			return bytes.Equal(p.batch.GetColumn(column).Key, []byte(field.Attribute))
		}
	}))
}

// findCodedValue is findValue for the code from which the value follows. That is missing for a flag or an empty text.
func (p *projection) findCodedValue(slotIndex int, code spanbatch.Code) uint32 {
	entry, isCached := p.findLookup(slotIndex, false, uint32(code))
	switch read := &p.plan.slots[slotIndex]; {
	case isCached:
	case read.column != 0:
		entry.index = p.builder.internValue(p.slotIndexes[slotIndex], p.batch.GetValue(code))
	default:
		entry.index = missing
		anyValue := p.readAnyValue(read, code)
		if valueType, _, _ := otlp.DecodeValueParts(anyValue); valueType != otlp.ValueEmpty {
			entry.index = p.builder.internValue(p.slotIndexes[slotIndex], anyValue)
		}
	}
	return entry.index
}

// readAnyValue returns nil for a missing value. The result is valid until the next call.
func (p *projection) readAnyValue(read *slot, code spanbatch.Code) []byte {
	const statusMessageField = 2
	if read.isFlag {
		return []byte{tagBool, 1}
	}
	var text []byte
	if code != missing {
		data, field := p.batch.GetValue(code), &read.source
		switch column := p.batch.GetColumnID(code); column {
		case spanbatch.ColumnName:
			text = data
		case spanbatch.ColumnStatus:
			for text = range otlp.IterateField(data, statusMessageField) {
				continue // The last one counts.
			}
		case spanbatch.ColumnResource:
			body, _ := spanbatch.SplitHeader(data)
			return findAttribute(body, resourceAttributesField, field.Attribute)
		case spanbatch.ColumnScope:
			body, _ := spanbatch.SplitHeader(data)
			if field.Intrinsic == traceql.IntrinsicNone {
				return findAttribute(body, scopeAttributesField, field.Attribute)
			} else if text = otlp.DecodeScope(body).Name; field.Intrinsic == traceql.IntrinsicInstrumentationVersion {
				text = otlp.DecodeScope(body).Version
			}
		case spanbatch.ColumnRawAttributes:
			return findAttribute(data, spanAttributesField, field.Attribute)
		default:
			p.buffer = spanbatch.AppendAttributeField(p.buffer[:0], p.batch.GetColumn(column), data)
			return findAttribute(p.buffer, spanAttributesField, field.Attribute)
		}
	}
	p.buffer = codec.AppendBytes(append(p.buffer[:0], tagString), text)
	return p.buffer
}

// findAttribute returns the AnyValue of the first attribute with key in a repeated field of message, or nil.
func findAttribute(message []byte, fieldNumber int, key string) []byte {
	for attribute := range otlp.IterateField(message, fieldNumber) {
		if actualKey, anyValue := otlp.SplitAttribute(attribute); string(actualKey) == key {
			return anyValue
		}
	}
	return nil
}
