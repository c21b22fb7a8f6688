package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// ConvertProtoToJSON transcodes a protobuf request to OTLP/JSON. It replaces
// invalid UTF-8 with U+FFFD and omits unknown fields. The result does not alias
// request. An error wraps ErrMalformed and names the field path.
func ConvertProtoToJSON(request []byte) ([]byte, error) {
	if len(request) == 0 {
		return []byte(`{"resourceSpans":[]}`), nil
	}
	if err := requestSchema.checkMessage(request, 0); err != nil {
		return nil, err
	}
	return appendJSONMessage(make([]byte, 0, 5*len(request)/2), requestSchema, request), nil
}

// appendJSONMessage appends a validated message as a JSON object.
func appendJSONMessage(dst []byte, schema *messageSchema, message []byte) []byte {
	dst = append(dst, '{')
	if schema == anyValueSchema {
		return append(appendJSONOneof(dst, schema, message), '}')
	}
	for index := range schema.fields {
		if field := &schema.fields[index]; field.isRepeated {
			dst = appendJSONRepeated(dst, field, message)
		} else {
			dst = appendJSONSingular(dst, field, message)
		}
	}
	return append(dst, '}')
}

// appendJSONOneof appends the last known field of message, even if it is zero.
func appendJSONOneof(dst []byte, schema *messageSchema, message []byte) []byte {
	var member *fieldSchema
	var memberPayload []byte
	for tag, payload := range iterateFields(message) {
		if field := schema.findField(tag); field != nil {
			member, memberPayload = field, payload
		}
	}
	if member == nil {
		return dst
	}
	return appendJSONValue(appendJSONKey(dst, member), member, memberPayload)
}

func appendJSONRepeated(dst []byte, field *fieldSchema, message []byte) []byte {
	isOpen := false
	for payload := range IterateField(message, int(field.number)) {
		if isOpen {
			dst = append(dst, ',')
		} else {
			dst, isOpen = append(appendJSONKey(dst, field), '['), true
		}
		dst = appendJSONValue(dst, field, payload)
	}
	if isOpen {
		dst = append(dst, ']')
	}
	return dst
}

// appendJSONSingular omits a scalar with its default value, and writes an absent
// message as {}, as the OpenTelemetry Collector does.
func appendJSONSingular(dst []byte, field *fieldSchema, message []byte) []byte {
	var merged []byte
	for tag, payload := range iterateFields(message) {
		switch {
		case tag != field.tag:
		case field.kind == kindMessage && merged != nil:
			merged = append(merged, payload...) // Copies: payloads have no spare capacity.
		default:
			merged = payload
		}
	}
	isDefault := len(merged) == 0 || (field.tag&7 != wireBytes && len(bytes.Trim(merged, "\x00")) == 0)
	if isDefault && field.kind != kindMessage {
		return dst
	}
	return appendJSONValue(appendJSONKey(dst, field), field, merged)
}

// appendJSONKey appends the key of field to the object that is open in dst.
func appendJSONKey(dst []byte, field *fieldSchema) []byte {
	if dst[len(dst)-1] != '{' {
		dst = append(dst, ',')
	}
	return append(append(append(dst, '"'), field.jsonName...), '"', ':')
}

func appendJSONValue(dst []byte, field *fieldSchema, payload []byte) []byte {
	switch field.kind {
	case kindString:
		// The only possible error is invalid UTF-8, for which the result has U+FFFD.
		dst, _ = jsontext.AppendQuote(dst, payload)
		return dst
	case kindBytes:
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), payload), '"')
	case kindID:
		return append(hex.AppendEncode(append(dst, '"'), payload), '"')
	case kindBool:
		return strconv.AppendBool(dst, decodeVarint(payload) != 0)
	case kindInt32:
		return strconv.AppendInt(dst, int64(int32(decodeVarint(payload))), 10)
	case kindUint32:
		return strconv.AppendUint(dst, uint64(uint32(decodeVarint(payload))), 10)
	case kindFixed32:
		return strconv.AppendUint(dst, uint64(binary.LittleEndian.Uint32(payload)), 10)
	case kindInt64:
		return append(strconv.AppendInt(append(dst, '"'), int64(decodeVarint(payload)), 10), '"')
	case kindFixed64:
		return append(strconv.AppendUint(append(dst, '"'), binary.LittleEndian.Uint64(payload), 10), '"')
	case kindDouble:
		return appendJSONFloat(dst, math.Float64frombits(binary.LittleEndian.Uint64(payload)))
	default:
		return appendJSONMessage(dst, field.message, payload)
	}
}

func appendJSONFloat(dst []byte, number float64) []byte {
	switch {
	case math.IsNaN(number):
		return append(dst, `"NaN"`...)
	case math.IsInf(number, 1):
		return append(dst, `"Infinity"`...)
	case math.IsInf(number, -1):
		return append(dst, `"-Infinity"`...)
	default:
		return strconv.AppendFloat(dst, number, 'g', -1, 64)
	}
}
