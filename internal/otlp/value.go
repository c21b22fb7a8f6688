package otlp

import (
	"encoding/binary"
	"math"
)

// ValueType identifies the member of an AnyValue that is set.
type ValueType uint8

// The nonzero value types equal the field numbers of AnyValue.
const (
	ValueEmpty ValueType = iota
	ValueString
	ValueBool
	ValueInt
	ValueFloat
	ValueArray
	ValueMap
	ValueBytes
)

// Tags of KeyValue and AnyValue.
const (
	tagKey   = 1<<3 | wireBytes
	tagValue = 2<<3 | wireBytes

	tagStringValue      = 1<<3 | wireBytes
	tagBoolValue        = 2<<3 | wireVarint
	tagIntValue         = 3<<3 | wireVarint
	tagFloatValue       = 4<<3 | wireFixed64
	tagArrayValue       = 5<<3 | wireBytes
	tagMapValue         = 6<<3 | wireBytes
	tagBytesValue       = 7<<3 | wireBytes
	tagStringIndexValue = 8<<3 | wireVarint
)

// Value is a view of an AnyValue.
type Value struct {
	Type ValueType
	// Bytes holds a string, a byte string, or the body of an array or map, in
	// which field 1 repeats AnyValue or KeyValue respectively.
	Bytes []byte
	// Int holds an integer, or a bool as 0 or 1.
	Int   int64
	Float float64
}

// findSecondField returns the offset of the second field of keyValue if it has
// the usual layout: one key and one value in either order, each shorter than
// 128 bytes. Otherwise it returns 0. It is small enough to be inlined.
func findSecondField(keyValue []byte) int {
	if len(keyValue) < 4 {
		return 0
	}
	second := 2 + int(keyValue[1])
	if second+1 < len(keyValue) &&
		keyValue[1]|keyValue[second+1] < 0x80 &&
		second+2+int(keyValue[second+1]) == len(keyValue) &&
		keyValue[0]^keyValue[second] == tagKey^tagValue &&
		(keyValue[0] == tagKey || keyValue[0] == tagValue) {
		return second
	}
	return 0
}

// SplitAttribute returns the key and the AnyValue body of a validated KeyValue.
func SplitAttribute(keyValue []byte) (key, anyValue []byte) {
	second := findSecondField(keyValue)
	switch {
	case second == 0:
		return splitAttributeFields(keyValue)
	case keyValue[0] == tagKey:
		return keyValue[2:second:second], keyValue[second+2:]
	default:
		return keyValue[second+2:], keyValue[2:second:second]
	}
}

// FindAttribute returns the AnyValue body of the first validated KeyValue in attributes that has key, or nil.
func FindAttribute(attributes [][]byte, key string) []byte {
	for _, keyValue := range attributes {
		if findSecondField(keyValue) != 0 && keyValue[0] == tagKey && int(keyValue[1]) != len(key) {
			continue
		}
		if actualKey, anyValue := SplitAttribute(keyValue); string(actualKey) == key {
			return anyValue
		}
	}
	return nil
}

// splitAttributeFields is SplitAttribute for any layout.
func splitAttributeFields(keyValue []byte) (key, anyValue []byte) {
	for tag, payload := range iterateFields(keyValue) {
		switch tag {
		case tagKey:
			key = payload
		case tagValue:
			// Merging two AnyValues keeps the last member that is set.
			if anyValue == nil || hasValueMember(payload) {
				anyValue = payload
			}
		}
	}
	return key, anyValue
}

func hasValueMember(anyValue []byte) bool {
	for tag := range iterateFields(anyValue) {
		if tag <= tagStringIndexValue {
			return true
		}
	}
	return false
}

// isShortString reports whether anyValue is exactly one string under 128 bytes.
func isShortString(anyValue []byte) bool {
	return len(anyValue) >= 2 && anyValue[0] == tagStringValue && anyValue[1] < 0x80 && int(anyValue[1]) == len(anyValue)-2
}

// DecodeValue decodes a validated AnyValue body. The last member wins.
func DecodeValue(anyValue []byte) Value {
	valueType, bits, data := DecodeValueParts(anyValue)
	if valueType == ValueFloat {
		return Value{Type: ValueFloat, Float: math.Float64frombits(bits)}
	}
	return Value{Type: valueType, Bytes: data, Int: int64(bits)}
}

// DecodeValueParts is DecodeValue with results that stay in registers. bits holds Value.Int or
// the IEEE 754 encoding of Value.Float, and data is Value.Bytes.
func DecodeValueParts(anyValue []byte) (valueType ValueType, bits uint64, data []byte) {
	switch {
	case isShortString(anyValue):
		return ValueString, 0, anyValue[2:]
	case len(anyValue) == 9 && anyValue[0] == tagFloatValue:
		return ValueFloat, binary.LittleEndian.Uint64(anyValue[1:]), nil
	case len(anyValue) >= 2 && anyValue[0] == tagIntValue:
		if integer, size := binary.Uvarint(anyValue[1:]); size == len(anyValue)-1 {
			return ValueInt, integer, nil
		}
	}
	for tag, payload := range iterateFields(anyValue) {
		switch tag {
		case tagStringValue, tagArrayValue, tagMapValue, tagBytesValue:
			valueType, bits, data = ValueType(tag>>3), 0, payload
		case tagBoolValue:
			valueType, bits, data = ValueBool, min(decodeVarint(payload), 1), nil
		case tagIntValue:
			valueType, bits, data = ValueInt, decodeVarint(payload), nil
		case tagFloatValue:
			valueType, bits, data = ValueFloat, binary.LittleEndian.Uint64(payload), nil
		case tagStringIndexValue:
			// Only profiles have the string table that this member refers to.
			valueType, bits, data = ValueEmpty, 0, nil
		}
	}
	return valueType, bits, data
}
