package otlp

import (
	"fmt"
	"slices"
	"strings"
)

// MaxValueDepth limits the nesting of AnyValue messages in an attribute; a scalar
// has depth 1. A map adds three message levels, so a request at this limit stays
// within the 100 levels that common protobuf decoders accept.
const MaxValueDepth = 32

// maxPathLength limits the field names that an error message lists.
const maxPathLength = 12

// fieldError locates the cause of a malformed message. It wraps ErrMalformed.
type fieldError struct {
	reversedPath []string // Innermost field first.
	cause        string
}

func newFieldError(format string, arguments ...any) *fieldError {
	return &fieldError{cause: fmt.Sprintf(format, arguments...)}
}

func newDepthError() *fieldError {
	return newFieldError("attribute value is nested more than %d levels deep", MaxValueDepth)
}

// prependField records that the error is inside occurrence index of field.
func (e *fieldError) prependField(field *fieldSchema, index int) *fieldError {
	name := field.name
	if field.isRepeated {
		name = fmt.Sprintf("%s[%d]", name, index)
	}
	e.reversedPath = append(e.reversedPath, name)
	return e
}

func (e *fieldError) Error() string { return fmt.Sprintf("%v: %s", ErrMalformed, e.formatCause()) }

// formatCause returns the field path and the cause.
func (e *fieldError) formatCause() string {
	if len(e.reversedPath) == 0 {
		return e.cause
	}
	path := slices.Clone(e.reversedPath)
	slices.Reverse(path)
	if len(path) > maxPathLength {
		path = append(path[:maxPathLength], "(truncated)")
	}
	return strings.Join(path, ".") + ": " + e.cause
}

func (*fieldError) Unwrap() error { return ErrMalformed }

// describeMalformed returns the error for a message that a fast path has
// refused. Fast paths return only a bool, and track no field path.
func describeMalformed(schema *messageSchema, message []byte) error {
	if err := schema.checkMessage(message, 0); err != nil {
		return err
	}
	return ErrMalformed
}

// checkMessage recursively validates message, which is inside valueDepth
// AnyValue messages. It is the definition of "well-formed" for this package.
func (m *messageSchema) checkMessage(message []byte, valueDepth int) *fieldError {
	if m == anyValueSchema {
		if valueDepth++; valueDepth > MaxValueDepth {
			return newDepthError()
		}
	}
	for offset := 0; offset < len(message); {
		tag, start, end := readField(message, offset)
		field := m.findField(tag)
		var err *fieldError
		switch {
		case end < 0:
			err = describeReadFailure(tag, end)
		case tag == invalidValueTag:
			err = decodeInvalidValue(message[start:end])
		case field == nil:
		case field.tag != tag:
			err = newFieldError("wire type is %d, expected %d", tag&7, field.tag&7)
		case field.message == keyValueSchema && valueDepth < MaxValueDepth && isScalarAttribute(message[start:end]):
		case field.message != nil:
			err = field.message.checkMessage(message[start:end], valueDepth)
		}
		if err != nil {
			if field == nil {
				return err
			}
			return err.prependField(field, countOccurrences(message[:offset], field.tag))
		}
		offset = end
	}
	return nil
}

func describeReadFailure(tag uint64, end int) *fieldError {
	switch end {
	case endTruncated:
		return newFieldError("field %d is truncated: it extends past the end of its message", tag>>3)
	case endInvalidFieldNumber:
		return newFieldError("field number %d is invalid", tag>>3)
	case endInvalidWireType:
		return newFieldError("field %d has unsupported wire type %d", tag>>3, tag&7)
	default:
		return newFieldError("varint is truncated or overflows 64 bits")
	}
}

func countOccurrences(message []byte, expectedTag uint64) int {
	count := 0
	for tag := range iterateFields(message) {
		if tag == expectedTag {
			count++
		}
	}
	return count
}

// isScalarAttribute is the fast path of attribute validation. If it returns true,
// keyValue is well-formed; if it returns false, checkMessage decides.
func isScalarAttribute(keyValue []byte) bool {
	second := findSecondField(keyValue)
	if second == 0 {
		return false
	}
	anyValue := keyValue[second+2:]
	if keyValue[0] == tagValue {
		anyValue = keyValue[2:second]
	}
	if isShortString(anyValue) || len(anyValue) == 0 {
		return true
	}
	tag, _, end := readField(anyValue, 0)
	return end == len(anyValue) && (tag == tagIntValue || tag == tagBoolValue || tag == tagFloatValue)
}

// IsValidAttribute reports whether the KeyValue body of a span's attribute is well-formed.
func IsValidAttribute(keyValue []byte) bool {
	return isScalarAttribute(keyValue) || keyValueSchema.checkMessage(keyValue, 0) == nil
}

// AreValidAttributes is IsValidAttribute for all of attributes.
func AreValidAttributes(attributes [][]byte) bool {
	return !slices.ContainsFunc(attributes, func(attribute []byte) bool { return !IsValidAttribute(attribute) })
}

// hasValidChildren validates the messages that Span.decodeFields only locates.
func hasValidChildren(span *Span, skipsAttributes bool) bool {
	if !skipsAttributes && !AreValidAttributes(span.Attributes) {
		return false
	}
	for _, event := range span.Events {
		if eventSchema.checkMessage(event, 0) != nil {
			return false
		}
	}
	for _, link := range span.Links {
		if linkSchema.checkMessage(link, 0) != nil {
			return false
		}
	}
	return true
}
