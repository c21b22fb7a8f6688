package otlp

import (
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
)

const envelopeFormatVersion = 1

// lastEnvelopeSequence is the highest Envelope.Sequence assigned in this process.
var lastEnvelopeSequence atomic.Uint64

// Envelope holds the resource and scope that the spans of one ScopeSpans share.
type Envelope struct {
	// Resource and Scope are message bodies. Repeated occurrences are
	// concatenated, which is the protobuf merge operation.
	Resource, Scope                   []byte
	ResourceSchemaURL, ScopeSchemaURL []byte
	// Sequence is a cache key for per-envelope work. Scanner and DecodeEnvelope
	// assign a nonzero value that is unique in the process. It is not
	// deterministic, so it must never reach an output.
	Sequence uint64
}

// AppendEncoded appends the storage format of e to dst: a version byte, then
// Resource, Scope, ResourceSchemaURL and ScopeSchemaURL, each with a uvarint
// length prefix.
func (e *Envelope) AppendEncoded(dst []byte) []byte {
	dst = append(dst, envelopeFormatVersion)
	for _, part := range e.listParts() {
		dst = protowire.AppendBytes(dst, *part)
	}
	return dst
}

// DecodeEnvelope reverses AppendEncoded and assigns a new Sequence.
func DecodeEnvelope(encoded []byte) (Envelope, error) {
	if len(encoded) == 0 {
		return Envelope{}, errors.New("decode envelope: input is empty")
	}
	if encoded[0] != envelopeFormatVersion {
		return Envelope{}, fmt.Errorf("decode envelope: format version is %d, expected %d", encoded[0], envelopeFormatVersion)
	}
	envelope := Envelope{Sequence: lastEnvelopeSequence.Add(1)}
	remaining := encoded[1:]
	for index, part := range envelope.listParts() {
		payload, size := protowire.ConsumeBytes(remaining)
		if size < 0 {
			return Envelope{}, fmt.Errorf("decode envelope: part %d: %w", index, protowire.ParseError(size))
		}
		*part, remaining = payload, remaining[size:]
	}
	if len(remaining) > 0 {
		return Envelope{}, fmt.Errorf("decode envelope: %d trailing bytes", len(remaining))
	}
	return envelope, nil
}

// listParts returns the encoded fields of e in storage order.
func (e *Envelope) listParts() [4]*[]byte {
	return [4]*[]byte{&e.Resource, &e.Scope, &e.ResourceSchemaURL, &e.ScopeSchemaURL}
}

// FindServiceName returns the first service.name resource attribute, or nil if
// it is absent or not a string.
func (e *Envelope) FindServiceName() []byte {
	for attribute := range IterateField(e.Resource, 1) {
		if key, anyValue := SplitAttribute(attribute); string(key) == "service.name" {
			if value := DecodeValue(anyValue); value.Type == ValueString {
				return value.Bytes
			}
			break
		}
	}
	return nil
}

// FindFirstServiceName returns the service of the first resource in prefix, or nil. prefix is the start of a request
// that has not been validated.
func FindFirstServiceName(prefix []byte) []byte {
	if len(prefix) == 0 || prefix[0] != 1<<3|wireBytes {
		return nil
	}
	length, lengthBytes := protowire.ConsumeVarint(prefix[1:])
	if lengthBytes < 0 {
		return nil
	}
	resourceSpans := prefix[1+lengthBytes:]
	for resource := range IterateField(resourceSpans[:min(length, uint64(len(resourceSpans)))], 1) {
		return (&Envelope{Resource: resource}).FindServiceName()
	}
	return nil
}

// Scope is a view of an InstrumentationScope. Its attributes are field 3.
type Scope struct {
	Name, Version []byte
}

// DecodeScope decodes a validated InstrumentationScope message body.
func DecodeScope(encoded []byte) Scope {
	var scope Scope
	for tag, payload := range iterateFields(encoded) {
		switch tag {
		case 1<<3 | wireBytes:
			scope.Name = payload
		case 2<<3 | wireBytes:
			scope.Version = payload
		}
	}
	return scope
}
