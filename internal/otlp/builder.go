package otlp

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// RequestBuilder assembles an ExportTraceServiceRequest from encoded spans.
// Consecutive spans share a ResourceSpans if their resources are equal, and a
// ScopeSpans if their envelopes are equal. The zero value is usable.
type RequestBuilder struct {
	request       []byte           // Completed ResourceSpans fields.
	resourceSpans containerBuilder // Open if spanCount > 0.
	scopeSpans    containerBuilder // Open if spanCount > 0.
	spanCount     int
}

// Add copies a Span message body, and envelope if necessary, into the request.
func (b *RequestBuilder) Add(envelope *Envelope, encodedSpan []byte) {
	if !b.resourceSpans.hasHeader(envelope.Resource, envelope.ResourceSchemaURL) {
		b.closeResourceSpans()
		b.resourceSpans.setHeader(envelope.Resource, envelope.ResourceSchemaURL)
	}
	if !b.scopeSpans.hasHeader(envelope.Scope, envelope.ScopeSchemaURL) {
		b.closeScopeSpans()
		b.scopeSpans.setHeader(envelope.Scope, envelope.ScopeSchemaURL)
	}
	b.scopeSpans.children = appendBytesField(b.scopeSpans.children, containerChildField, encodedSpan)
	b.spanCount++
}

// SpanCount returns the number of spans added since the last Finish.
func (b *RequestBuilder) SpanCount() int { return b.spanCount }

// Size returns the length of the request that Finish would return.
func (b *RequestBuilder) Size() int {
	scopeSpansBytes := computeFieldSize(b.scopeSpans.computeBodySize(0))
	return len(b.request) + computeFieldSize(b.resourceSpans.computeBodySize(scopeSpansBytes))
}

// Finish returns the request, which the caller owns, and resets the builder.
func (b *RequestBuilder) Finish() []byte {
	b.closeResourceSpans()
	request := b.request
	b.request, b.spanCount = nil, 0
	return request
}

func (b *RequestBuilder) closeScopeSpans() {
	b.resourceSpans.children = b.scopeSpans.flushAsField(b.resourceSpans.children, containerChildField)
}

func (b *RequestBuilder) closeResourceSpans() {
	b.closeScopeSpans()
	b.request = b.resourceSpans.flushAsField(b.request, 1)
}

// containerBuilder buffers a ResourceSpans or ScopeSpans until its length is
// known. A container without children is omitted.
type containerBuilder struct {
	header, schemaURL []byte
	children          []byte // Encoded fields, with tags and lengths.
}

func (c *containerBuilder) hasHeader(header, schemaURL []byte) bool {
	return bytes.Equal(c.header, header) && bytes.Equal(c.schemaURL, schemaURL)
}

func (c *containerBuilder) setHeader(header, schemaURL []byte) {
	c.header = append(c.header[:0], header...)
	c.schemaURL = append(c.schemaURL[:0], schemaURL...)
}

// computeBodySize returns the message size with pendingBytes more of children.
func (c *containerBuilder) computeBodySize(pendingBytes int) int {
	childBytes := len(c.children) + pendingBytes
	if childBytes == 0 {
		return 0
	}
	return computeFieldSize(len(c.header)) + childBytes + computeFieldSize(len(c.schemaURL))
}

// flushAsField appends the container to dst and removes its children.
func (c *containerBuilder) flushAsField(dst []byte, fieldNumber uint64) []byte {
	bodySize := c.computeBodySize(0)
	if bodySize == 0 {
		return dst
	}
	dst = slices.Grow(dst, computeFieldSize(bodySize))
	dst = binary.AppendUvarint(dst, fieldNumber<<3|wireBytes)
	dst = binary.AppendUvarint(dst, uint64(bodySize))
	dst = appendNonemptyField(dst, containerHeaderField, c.header)
	dst = append(dst, c.children...)
	c.children = c.children[:0]
	return appendNonemptyField(dst, containerSchemaURLField, c.schemaURL)
}

// computeFieldSize returns the bytes that appendNonemptyField writes for a
// payload of payloadBytes and a field number below 16.
func computeFieldSize(payloadBytes int) int {
	if payloadBytes == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(payloadBytes)
}
