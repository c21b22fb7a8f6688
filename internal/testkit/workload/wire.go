package workload

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of the OTLP messages.
const (
	fieldResourceSpans = 1

	fieldResource           = 1
	fieldScopeSpans         = 2
	fieldResourceAttributes = 1

	fieldScope        = 1
	fieldSpans        = 2
	fieldScopeName    = 1
	fieldScopeVersion = 2

	fieldTraceID        = 1
	fieldSpanID         = 2
	fieldParentSpanID   = 4
	fieldSpanName       = 5
	fieldSpanKind       = 6
	fieldStartTime      = 7
	fieldEndTime        = 8
	fieldSpanAttributes = 9
	fieldEvents         = 11
	fieldLinks          = 13
	fieldStatus         = 15

	fieldEventTime       = 1
	fieldEventName       = 2
	fieldEventAttributes = 3

	fieldStatusMessage = 2
	fieldStatusCode    = 3

	fieldKey   = 1
	fieldValue = 2

	fieldStringValue   = 1
	fieldBoolValue     = 2
	fieldIntValue      = 3
	fieldDoubleValue   = 4
	fieldArrayValue    = 5
	fieldArrayElements = 1
)

// appendTag appends the tag of a field whose number is below 16.
func appendTag(buffer []byte, field byte, wireType protowire.Type) []byte {
	return append(buffer, field<<3|byte(wireType))
}

// appendHeader appends the tag and the length of a length-delimited field.
func appendHeader(buffer []byte, field byte, length int) []byte {
	return binary.AppendUvarint(appendTag(buffer, field, protowire.BytesType), uint64(length))
}

// computeFieldSize returns the encoded size of a length-delimited field.
func computeFieldSize(length int) int {
	return 1 + protowire.SizeBytes(length)
}

func appendBytesField[Text string | []byte](buffer []byte, field byte, value Text) []byte {
	return append(appendHeader(buffer, field, len(value)), value...)
}

func appendVarintField(buffer []byte, field byte, value uint64) []byte {
	return binary.AppendUvarint(appendTag(buffer, field, protowire.VarintType), value)
}

func appendFixedField(buffer []byte, field byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(appendTag(buffer, field, protowire.Fixed64Type), value)
}

// appendAttribute appends a KeyValue whose value is the AnyValue body anyValue.
func appendAttribute(buffer []byte, field byte, key string, anyValue []byte) []byte {
	buffer = appendHeader(buffer, field, computeFieldSize(len(key))+computeFieldSize(len(anyValue)))
	return appendBytesField(appendBytesField(buffer, fieldKey, key), fieldValue, anyValue)
}

// encodeValue returns the AnyValue body of a string, int, bool or []string.
func encodeValue(value any) []byte {
	switch typed := value.(type) {
	case string:
		return appendBytesField(nil, fieldStringValue, typed)
	case int:
		return appendVarintField(nil, fieldIntValue, uint64(typed))
	case bool:
		return appendVarintField(nil, fieldBoolValue, protowire.EncodeBool(typed))
	case []string:
		var elements []byte
		for _, element := range typed {
			elements = appendBytesField(elements, fieldArrayElements, encodeValue(element))
		}
		return appendBytesField(nil, fieldArrayValue, elements)
	default:
		panic("attribute value is not a string, int, bool or []string")
	}
}

// variants holds alternative encodings of one span attribute, which are equally likely.
type variants [][]byte

func encodeVariants(key string, values ...any) variants {
	encoded := make(variants, len(values))
	for index, value := range values {
		encoded[index] = appendAttribute(nil, fieldSpanAttributes, key, encodeValue(value))
	}
	return encoded
}
