package match

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"unicode/utf8"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Every matching rule copies a span's labels, so their length is bounded. These values are part of the residual format.
const (
	// MaxLabelBytes is the length of the longest label text that is not shortened.
	MaxLabelBytes = 4096
	// MinLabelPrefixBytes is how much of a longer text its shortened form keeps at least.
	MinLabelPrefixBytes = labelPrefixBytes - (utf8.UTFMax - 1)

	labelPrefixBytes = 256
	digestMarker     = "...sha256:"
	labelSuffixBytes = len(digestMarker) + 2*sha256.Size
)

// ShortenLabel returns the prefix and digest of a text above MaxLabelBytes, and any other text unchanged. It also
// shortens a text that ends like such a result, so that different texts never have the same one.
func ShortenLabel(text []byte) []byte {
	if len(text) <= MaxLabelBytes && !IsShortenedLabel(text) {
		return text
	}
	prefixBytes := min(len(text), labelPrefixBytes)
	for 0 < prefixBytes && prefixBytes < len(text) && !utf8.RuneStart(text[prefixBytes]) {
		prefixBytes--
	}
	digest := sha256.Sum256(text)
	return hex.AppendEncode(append(slices.Clip(text[:prefixBytes]), digestMarker...), digest[:])
}

// IsShortenedLabel reports whether text ends like one that ShortenLabel has changed.
func IsShortenedLabel(text []byte) bool {
	return len(text) >= labelSuffixBytes && bytes.HasPrefix(text[len(text)-labelSuffixBytes:], []byte(digestMarker))
}

// envelopeLabelKey identifies a label of a resource or scope. value is absentKey unless the reader reads rows.
type envelopeLabelKey struct {
	field    int32
	value    valueKey
	isLegacy bool
}

// formatFieldLabel is formatLabel for a loaded field. A request holds a resource or scope once for any number of spans,
// so a long value in one is hashed once for all of them.
func (r *fieldReader) formatFieldLabel(arena *fieldArena, field int32, isLegacy bool) []byte {
	first := r.states[field].value.getFirst()
	if len(first.data) <= MaxLabelBytes || !r.readsEnvelope(field) {
		return arena.formatLabel(first, isLegacy)
	}
	key := envelopeLabelKey{field: field, isLegacy: isLegacy}
	if r.rows != nil {
		key.value = r.rows.getKey(field, r.position)
	}
	if r.envelopeLabels == nil {
		r.envelopeLabels = map[envelopeLabelKey][]byte{}
		r.labeledEnvelope.Resource = bytes.Clone(r.span.Envelope.Resource)
		r.labeledEnvelope.Scope = bytes.Clone(r.span.Envelope.Scope)
	}
	if r.envelopeLabels[key] == nil {
		r.envelopeLabels[key] = bytes.Clone(arena.formatLabel(first, isLegacy))
	}
	return r.envelopeLabels[key]
}

func (r *fieldReader) invalidateEnvelopeLabels(next *otlp.Envelope) {
	labeled := &r.labeledEnvelope
	if r.envelopeLabels != nil && (!bytes.Equal(next.Resource, labeled.Resource) || !bytes.Equal(next.Scope, labeled.Scope)) {
		r.envelopeLabels, *labeled = nil, otlp.Envelope{}
	}
}

// readsEnvelope reports whether the current span's value of field comes from its resource or scope.
func (r *fieldReader) readsEnvelope(field int32) bool {
	definition := &r.program.fields[field]
	if definition.scope == traceql.ScopeSpanOrResource {
		return r.getState(definition.spanField).value.valueType == typeMissing
	}
	return definition.scope == traceql.ScopeResource || definition.scope == traceql.ScopeInstrumentation
}
