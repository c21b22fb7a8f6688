package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// ConvertJSONToProto transcodes an OTLP/JSON request to protobuf. It ignores
// unknown keys and null values, and also accepts snake_case keys and enum names.
// A value without a protobuf form costs only its own spans, as in RejectInvalidSpans.
// The result does not alias json. An error wraps ErrMalformed and names the
// field path.
func ConvertJSONToProto(json []byte) ([]byte, error) {
	json = bytes.TrimPrefix(json, []byte("\uFEFF"))
	transcoder := newJSONTranscoder(json)
	err := transcoder.transcodeDocument(requestSchema)
	if err != nil && (bytes.Contains(json, []byte("NaN")) || bytes.Contains(json, []byte("Infinity"))) {
		// Only a failed request pays for this pass.
		decoder := NewJSONDecoder(QuoteNonFiniteNumbers(bytes.NewReader(json)))
		transcoder = &jsonTranscoder{decoder: decoder, output: transcoder.output[:0]}
		err = transcoder.transcodeDocument(requestSchema)
	}
	if err != nil {
		return nil, err
	}
	if transcoder.invalidValueCount > 0 {
		return RejectInvalidSpans(transcoder.output)
	}
	return transcoder.output, nil
}

// NewJSONDecoder returns a decoder with the syntax rules of OTLP/JSON input, in
// which duplicate keys and invalid UTF-8 are not errors.
func NewJSONDecoder(reader io.Reader) *jsontext.Decoder {
	return jsontext.NewDecoder(reader, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// maxDescribedValueCount limits the invalid values of a request that get a cause,
// which can be far longer than the value.
const maxDescribedValueCount = 100

// jsonTranscoder appends protobuf to output as it consumes JSON tokens. It replaces a value that it cannot convert
// with a field of invalidValueTag. Its methods return only the errors after which the spans cannot be counted.
type jsonTranscoder struct {
	decoder           *jsontext.Decoder
	output            []byte
	scratch           []byte // Backs the result of unquoteString.
	invalidValueCount int
}

func newJSONTranscoder(json []byte) *jsonTranscoder {
	return &jsonTranscoder{decoder: NewJSONDecoder(bytes.NewBuffer(json)), output: make([]byte, 0, len(json)/2)}
}

func (t *jsonTranscoder) transcodeDocument(schema *messageSchema) *fieldError {
	if err := t.transcodeMessage(schema, 0); err != nil {
		return err
	}
	endOffset := t.decoder.InputOffset()
	if _, err := t.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return newFieldError("unexpected data after the JSON object that ends at byte %d", endOffset)
	}
	return nil
}

func (t *jsonTranscoder) transcodeMessage(schema *messageSchema, valueDepth int) *fieldError {
	if schema == anyValueSchema {
		if valueDepth++; valueDepth > MaxValueDepth {
			return t.skipNestedValue()
		}
	}
	if err := t.readDelimiter('{'); err != nil {
		return err
	}
	for t.decoder.PeekKind() != '}' {
		key, err := t.decoder.ReadValue()
		if err != nil {
			return newSyntaxError(err)
		}
		field := schema.findFieldByName(t.unquoteString(key))
		if field == nil || t.decoder.PeekKind() == 'n' {
			if err := t.decoder.SkipValue(); err != nil {
				return newSyntaxError(err)
			}
		} else if err := t.transcodeField(field, valueDepth); err != nil {
			return err
		}
	}
	return t.readDelimiter('}')
}

func (t *jsonTranscoder) transcodeField(field *fieldSchema, valueDepth int) *fieldError {
	if !field.isRepeated {
		if err := t.transcodeOccurrence(field, valueDepth); err != nil {
			return err.prependField(field, 0)
		}
		return nil
	}
	if t.decoder.PeekKind() != '[' && field.message != spanSchema && !field.isContainer() {
		return t.skipInvalidValue(field, "an array")
	}
	if err := t.readDelimiter('['); err != nil {
		err.reversedPath = append(err.reversedPath, field.name)
		return err
	}
	for index := 0; t.decoder.PeekKind() != ']'; index++ {
		if err := t.transcodeOccurrence(field, valueDepth); err != nil {
			return err.prependField(field, index)
		}
		if t.invalidValueCount > MaxInvalidValueCount {
			return newFieldError("more than %d values are invalid", MaxInvalidValueCount)
		}
	}
	return t.readDelimiter(']')
}

// isContainer reports whether the field holds ResourceSpans or ScopeSpans, and so any number of spans.
func (field *fieldSchema) isContainer() bool {
	return field.message == resourceSpansSchema || field.message == scopeSpansSchema
}

func (t *jsonTranscoder) transcodeOccurrence(field *fieldSchema, valueDepth int) (err *fieldError) {
	kind := t.decoder.PeekKind()
	if kind == 'n' && field.message != anyValueSchema {
		return t.readDelimiter('n')
	}
	if field.kind != kindMessage {
		return t.transcodeScalar(field)
	}
	t.output = beginBytesField(t.output, field.tag)
	start := len(t.output)
	switch {
	case kind == '{' || field.isContainer():
		err = t.transcodeMessage(field.message, valueDepth)
	case kind == 'n': // An empty value keeps the positions of the other array elements.
		err = t.readDelimiter('n')
	default:
		err = t.skipInvalidValue(nil, "an object")
	}
	t.output = finishBytesField(t.output, start)
	return err
}

// skipNestedValue consumes an AnyValue beyond MaxValueDepth.
// The empty one that remains is still too deep for checkMessage.
func (t *jsonTranscoder) skipNestedValue() *fieldError {
	if err := t.decoder.SkipValue(); err != nil {
		return newDepthError()
	}
	t.invalidValueCount++
	return nil
}

// skipInvalidValue consumes the next value, and passes it to appendInvalidValue.
func (t *jsonTranscoder) skipInvalidValue(field *fieldSchema, expected string) *fieldError {
	value, err := t.decoder.ReadValue()
	if err != nil {
		return newSyntaxError(err)
	}
	t.appendInvalidValue(field, value, expected)
	return nil
}

// appendInvalidValue marks the current message as malformed. field is nil if value stands for that message itself.
func (t *jsonTranscoder) appendInvalidValue(field *fieldSchema, value []byte, expected string) {
	var payload []byte
	if t.invalidValueCount < maxDescribedValueCount {
		if field != nil {
			payload = []byte(field.name)
		}
		payload = fmt.Appendf(payload, ":value is %.64s, expected %s", value, expected)
	}
	t.invalidValueCount++
	t.output = appendBytesField(t.output, invalidValueTag>>3, payload)
}

// decodeInvalidValue returns the error for the payload that appendInvalidValue wrote.
func decodeInvalidValue(payload []byte) *fieldError {
	fieldName, cause, isDescribed := strings.Cut(string(payload[:min(len(payload), maxCauseBytes)]), ":")
	if !isDescribed {
		return &fieldError{cause: "a value is invalid"}
	}
	return &fieldError{reversedPath: strings.Fields(fieldName), cause: cause}
}

var descriptionByKind = [...]string{
	kindString: "a string", kindBytes: "a base64 string", kindID: "a hexadecimal string with an even number of digits",
	kindBool: "true or false", kindInt32: "a 32-bit integer", kindUint32: "an unsigned 32-bit integer",
	kindInt64: "a 64-bit integer", kindFixed32: "an unsigned 32-bit integer",
	kindFixed64: "an unsigned 64-bit integer", kindDouble: "a number",
}

func (t *jsonTranscoder) transcodeScalar(field *fieldSchema) *fieldError {
	value, err := t.decoder.ReadValue()
	if err != nil {
		return newSyntaxError(err)
	}
	text, kind := []byte(value), value.Kind()
	if kind == '"' {
		text = t.unquoteString(value)
	}
	// JavaScript does not check types, so a span's name can be a number. Its text loses nothing.
	isLiteralString := field.kind == kindString && kind != '{' && kind != '['
	isConverted := false
	if kind == '"' || field.tag&7 != wireBytes || isLiteralString {
		t.output, isConverted = appendScalarField(t.output, field, text)
	}
	if !isConverted && (field.name == "int_value" || field.name == "double_value") {
		t.output, isConverted = appendWideNumber(t.output, text)
	}
	if !isConverted {
		t.appendInvalidValue(field, value, descriptionByKind[field.kind])
	}
	return nil
}

// appendScalarField appends field with the value of its unquoted JSON text, or nothing if the text is not valid.
func appendScalarField(dst []byte, field *fieldSchema, text []byte) (extended []byte, isValid bool) {
	hasLength := field.tag&7 == wireBytes
	if hasLength {
		extended = beginBytesField(dst, field.tag)
	} else {
		extended = binary.AppendUvarint(dst, field.tag)
	}
	start := len(extended)
	extended, err := appendScalarPayload(extended, field, text)
	if err != nil {
		return extended[:len(dst)], false
	}
	if hasLength {
		extended = finishBytesField(extended, start)
	}
	return extended, true
}

// appendScalarPayload appends the wire payload for the unquoted JSON text of field.
func appendScalarPayload(dst []byte, field *fieldSchema, text []byte) ([]byte, error) {
	switch field.kind {
	case kindString:
		return append(dst, text...), nil
	case kindID:
		return hex.AppendDecode(dst, text)
	case kindBytes:
		// The protobuf JSON mapping allows both alphabets, with or without padding.
		encoding := base64.RawStdEncoding
		if bytes.ContainsAny(text, "-_") {
			encoding = base64.RawURLEncoding
		}
		return encoding.AppendDecode(dst, bytes.TrimRight(text, "="))
	case kindBool:
		index := slices.Index([]string{"false", "true"}, string(text))
		if index < 0 {
			return dst, strconv.ErrSyntax
		}
		return append(dst, byte(index)), nil
	case kindDouble:
		number, err := strconv.ParseFloat(string(text), 64)
		return binary.LittleEndian.AppendUint64(dst, math.Float64bits(number)), err
	case kindFixed32:
		number, err := strconv.ParseUint(string(normalizeInteger(text)), 10, 32)
		return binary.LittleEndian.AppendUint32(dst, uint32(number)), err
	case kindFixed64:
		number, err := strconv.ParseUint(string(normalizeInteger(text)), 10, 64)
		return binary.LittleEndian.AppendUint64(dst, number), err
	case kindUint32:
		number, err := strconv.ParseUint(string(normalizeInteger(text)), 10, 32)
		return binary.AppendUvarint(dst, number), err
	case kindInt32:
		if index := slices.Index(field.enumNames, string(text)); index >= 0 {
			return append(dst, byte(index)), nil
		}
		number, err := strconv.ParseInt(string(normalizeInteger(text)), 10, 32)
		return binary.AppendUvarint(dst, uint64(number)), err
	default:
		number, err := strconv.ParseInt(string(normalizeInteger(text)), 10, 64)
		return binary.AppendUvarint(dst, uint64(number)), err
	}
}

// unquoteString returns the text of a JSON string that the decoder has
// validated. The result is valid until the next use of t.
func (t *jsonTranscoder) unquoteString(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	// The only possible error is invalid UTF-8, for which the result has U+FFFD.
	t.scratch, _ = jsontext.AppendUnquote(t.scratch[:0], quoted)
	return t.scratch
}

func (t *jsonTranscoder) readDelimiter(expected jsontext.Kind) *fieldError {
	token, err := t.decoder.ReadToken()
	if err != nil {
		return newSyntaxError(err)
	}
	if token.Kind() != expected {
		return newFieldError("JSON token is %.64q, expected %q", token.String(), expected.String())
	}
	return nil
}

func newSyntaxError(err error) *fieldError {
	return newFieldError("invalid JSON: %v", err)
}

// findFieldByName returns the field with a JSON or protobuf name, or nil.
func (m *messageSchema) findFieldByName(name []byte) *fieldSchema {
	for index := range m.fields {
		if field := &m.fields[index]; field.jsonName == string(name) || field.name == string(name) {
			return field
		}
	}
	return nil
}
