package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// ConvertJSONToProto transcodes an OTLP/JSON request to protobuf. It ignores
// unknown keys and null values, and also accepts snake_case keys and enum names.
// An ID of the wrong length is kept, so that it invalidates only its own span.
// The result does not alias json. An error wraps ErrMalformed and names the
// field path.
func ConvertJSONToProto(json []byte) ([]byte, error) {
	request, err := decodeJSON(requestSchema, json)
	if err != nil {
		return nil, err
	}
	return request, nil
}

// NewJSONDecoder returns a decoder with the syntax rules of OTLP/JSON input, in
// which duplicate keys and invalid UTF-8 are not errors.
func NewJSONDecoder(reader io.Reader) *jsontext.Decoder {
	return jsontext.NewDecoder(reader, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

func decodeJSON(schema *messageSchema, json []byte) ([]byte, *fieldError) {
	transcoder := jsonTranscoder{decoder: NewJSONDecoder(bytes.NewBuffer(json)), output: make([]byte, 0, len(json)/2)}
	if err := transcoder.transcodeMessage(schema, 0); err != nil {
		return nil, err
	}
	endOffset := transcoder.decoder.InputOffset()
	if _, err := transcoder.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, newFieldError("unexpected data after the JSON object that ends at byte %d", endOffset)
	}
	return transcoder.output, nil
}

// jsonTranscoder appends protobuf to output as it consumes JSON tokens.
type jsonTranscoder struct {
	decoder *jsontext.Decoder
	output  []byte
	scratch []byte // Backs the result of unquoteString.
}

func (t *jsonTranscoder) transcodeMessage(schema *messageSchema, valueDepth int) *fieldError {
	if schema == anyValueSchema {
		if valueDepth++; valueDepth > MaxValueDepth {
			return newDepthError()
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
	if err := t.readDelimiter('['); err != nil {
		err.reversedPath = append(err.reversedPath, field.name)
		return err
	}
	for index := 0; t.decoder.PeekKind() != ']'; index++ {
		if err := t.transcodeOccurrence(field, valueDepth); err != nil {
			return err.prependField(field, index)
		}
	}
	return t.readDelimiter(']')
}

func (t *jsonTranscoder) transcodeOccurrence(field *fieldSchema, valueDepth int) (err *fieldError) {
	t.output = binary.AppendUvarint(t.output, field.tag)
	if field.tag&7 != wireBytes {
		return t.transcodeScalar(field)
	}
	// The length is known only afterwards. Most fit the one byte reserved here.
	t.output = append(t.output, 0)
	start := len(t.output)
	if field.kind == kindMessage {
		err = t.transcodeMessage(field.message, valueDepth)
	} else {
		err = t.transcodeScalar(field)
	}
	var length [binary.MaxVarintLen64]byte
	t.output = slices.Replace(t.output, start-1, start, binary.AppendUvarint(length[:0], uint64(len(t.output)-start))...)
	return err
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
	text, isString := []byte(value), value.Kind() == '"'
	if isString {
		text = t.unquoteString(value)
	}
	if isString || field.tag&7 != wireBytes {
		if t.output, err = appendScalarPayload(t.output, field, text); err == nil {
			return nil
		}
	}
	return newFieldError("value is %.64s, expected %s", value, descriptionByKind[field.kind])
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

// normalizeInteger rewrites a number such as 200.0 or 1e3 in plain digits. It
// leaves values of 2^53 or more unchanged, because float64 may have rounded them.
func normalizeInteger(text []byte) []byte {
	if !bytes.ContainsAny(text, ".eE") {
		return text
	}
	number, err := strconv.ParseFloat(string(text), 64)
	if err != nil || number != math.Trunc(number) || math.Abs(number) >= 1<<53 {
		return text
	}
	return strconv.AppendInt(nil, int64(number), 10)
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
