package traceblock

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/teams"
)

// Part is a part of a span that a scan can read without the others.
type Part uint8

// The parts that are fixed columns have those columns' IDs.
const (
	PartResource = Part(spanbatch.ColumnResource)
	PartScope    = Part(spanbatch.ColumnScope)
	PartName     = Part(spanbatch.ColumnName)
	// PartStatus is the code and the message.
	PartStatus = Part(spanbatch.ColumnStatus)
	// PartEvents lacks the events' times, which PartEventTimes adds.
	PartEvents     = Part(spanbatch.ColumnEvents)
	PartEventTimes = Part(spanbatch.ColumnEventTimes)
	PartLinks      = Part(spanbatch.ColumnLinks)
)

// The other parts.
const (
	// PartAttribute is the span attribute Field.Key.
	PartAttribute = Part(spanbatch.FixedColumnCount) + iota
	// PartAttributeOrResource is that attribute, or the resource of a span that has no value for it.
	PartAttributeOrResource
	// PartAttributeKeys is the set of the span's attribute keys.
	PartAttributeKeys
	// PartSpanIDs is the span ID and the parent ID.
	PartSpanIDs
	// Every scan reads PartKindAndStatusCode and PartTraceIDAndTimes.
	PartKindAndStatusCode
	PartTraceIDAndTimes
	partCount
)

// Field is a Part, with the key of an attribute.
type Field struct {
	Part Part
	Key  string
}

// Projection selects the fields that a scan decodes. The zero value has only those that every scan reads.
type Projection struct {
	parts  [partCount]bool
	keys   map[string]bool
	reader *teams.Reader // See SetReader.
}

var fullProjection = &Projection{parts: [partCount]bool(slices.Repeat([]bool{true}, int(partCount)))}

// AddField selects field.
func (projection *Projection) AddField(field Field) {
	projection.parts[field.Part] = true
	switch field.Part {
	case PartEventTimes:
		projection.parts[PartEvents] = true
	case PartAttributeOrResource:
		projection.parts[PartResource] = true
		projection.AddField(Field{Part: PartAttribute, Key: field.Key})
	case PartAttribute, PartAttributeKeys:
		if projection.keys == nil {
			projection.keys = map[string]bool{}
		}
		projection.keys[field.Key], projection.parts[spanbatch.ColumnRawAttributes] = true, true
	default:
	}
}

func (projection *Projection) hasAttribute(key []byte) bool {
	return projection.parts[PartAttributeKeys] || projection.keys[string(key)]
}
