package otlp

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// memberTags holds the tag of each ValueType's member of AnyValue. Its length lets any one-byte tag index it.
var memberTags = [32]byte{
	ValueString: tagStringValue, ValueBool: tagBoolValue, ValueInt: tagIntValue, ValueFloat: tagFloatValue,
	ValueArray: tagArrayValue, ValueMap: tagMapValue, ValueBytes: tagBytesValue,
}

// SplitTypedAttribute removes the framing of a validated KeyValue. payload is that of the AnyValue's member: a varint,
// 8 bytes, or bytes without their length. If the KeyValue holds anything but one key and one value with one member,
// the type is ValueEmpty and payload is all of keyValue.
func SplitTypedAttribute(keyValue []byte) (key []byte, valueType ValueType, payload []byte) {
	second := findSecondField(keyValue)
	var anyValue []byte
	switch {
	case second == 0:
		key, anyValue = splitAttributeFields(keyValue)
		if !hasOnlyKeyAndValue(keyValue) {
			return key, ValueEmpty, keyValue
		}
	case keyValue[0] == tagKey:
		key, anyValue = keyValue[2:second], keyValue[second+2:]
	default:
		key, anyValue = keyValue[second+2:], keyValue[2:second]
	}
	if isShortString(anyValue) {
		return key, ValueString, anyValue[2:]
	}
	if len(anyValue) > 0 {
		tag, start, end := readField(anyValue, 0)
		if end == len(anyValue) && tag == uint64(memberTags[byte(tag)>>3]) {
			return key, ValueType(tag >> 3), anyValue[start:]
		}
	}
	return key, ValueEmpty, keyValue
}

func hasOnlyKeyAndValue(keyValue []byte) bool {
	var hasKey, hasValue bool
	for tag := range iterateFields(keyValue) {
		switch {
		case tag == tagKey && !hasKey:
			hasKey = true
		case tag == tagValue && !hasValue:
			hasValue = true
		default:
			return false
		}
	}
	return true
}

// AppendTypedAttribute reverses SplitTypedAttribute, and appends the KeyValue as a field.
func AppendTypedAttribute(dst []byte, fieldNumber uint64, key []byte, valueType ValueType, payload []byte) []byte {
	if valueType == ValueEmpty || valueType > ValueBytes {
		return appendBytesField(dst, fieldNumber, payload)
	}
	memberTag, anyValueBytes := memberTags[valueType], 1+len(payload)
	if memberTag&7 == wireBytes {
		anyValueBytes = 1 + protowire.SizeBytes(len(payload))
	}
	dst = binary.AppendUvarint(dst, fieldNumber<<3|wireBytes)
	dst = binary.AppendUvarint(dst, uint64(2+protowire.SizeBytes(len(key))+protowire.SizeBytes(anyValueBytes)))
	dst = append(binary.AppendUvarint(append(dst, tagKey), uint64(len(key))), key...)
	dst = append(binary.AppendUvarint(append(dst, tagValue), uint64(anyValueBytes)), memberTag)
	if memberTag&7 == wireBytes {
		dst = binary.AppendUvarint(dst, uint64(len(payload)))
	}
	return append(dst, payload...)
}
