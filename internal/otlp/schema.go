package otlp

import "strings"

// fieldKind is the protobuf type of a field, as far as the encodings differ.
type fieldKind uint8

const (
	kindMessage fieldKind = iota
	kindString
	kindBytes
	kindID // Bytes that OTLP/JSON writes in hexadecimal instead of base64.
	kindBool
	kindInt32 // Also enums.
	kindUint32
	kindInt64
	kindFixed32
	kindFixed64
	kindDouble
)

var wireTypeByKind = [...]uint64{
	kindMessage: wireBytes, kindString: wireBytes, kindBytes: wireBytes, kindID: wireBytes,
	kindBool: wireVarint, kindInt32: wireVarint, kindUint32: wireVarint, kindInt64: wireVarint,
	kindFixed32: wireFixed32, kindFixed64: wireFixed64, kindDouble: wireFixed64,
}

// fieldSchema describes one field of an OTLP message.
type fieldSchema struct {
	number     uint64
	name       string
	kind       fieldKind
	message    *messageSchema // Set if kind is kindMessage.
	enumNames  []string       // Indexed by enum value.
	isRepeated bool

	// defineMessage derives these from number, kind and name.
	tag      uint64
	jsonName string
}

// messageSchema describes an OTLP message. It is immutable after package initialization.
type messageSchema struct {
	fields        []fieldSchema
	fieldByNumber []*fieldSchema // Nil for unknown fields.
}

var (
	requestSchema = defineMessage([]fieldSchema{
		{number: 1, name: "resource_spans", message: resourceSpansSchema, isRepeated: true},
	})
	resourceSpansSchema = defineMessage([]fieldSchema{
		{number: 1, name: "resource", message: resourceSchema},
		{number: 2, name: "scope_spans", message: scopeSpansSchema, isRepeated: true},
		{number: 3, name: "schema_url", kind: kindString},
		{number: legacyScopeSpansField, name: "deprecated_scope_spans", message: scopeSpansSchema, isRepeated: true},
	})
	resourceSchema = defineMessage([]fieldSchema{
		{number: 1, name: "attributes", message: keyValueSchema, isRepeated: true},
		{number: 2, name: "dropped_attributes_count", kind: kindUint32},
		{number: 3, name: "entity_refs", message: entityRefSchema, isRepeated: true},
	})
	entityRefSchema = defineMessage([]fieldSchema{
		{number: 1, name: "schema_url", kind: kindString},
		{number: 2, name: "type", kind: kindString},
		{number: 3, name: "id_keys", kind: kindString, isRepeated: true},
		{number: 4, name: "description_keys", kind: kindString, isRepeated: true},
	})
	scopeSpansSchema = defineMessage([]fieldSchema{
		{number: 1, name: "scope", message: scopeSchema},
		{number: 2, name: "spans", message: spanSchema, isRepeated: true},
		{number: 3, name: "schema_url", kind: kindString},
	})
	scopeSchema = defineMessage([]fieldSchema{
		{number: 1, name: "name", kind: kindString},
		{number: 2, name: "version", kind: kindString},
		{number: 3, name: "attributes", message: keyValueSchema, isRepeated: true},
		{number: 4, name: "dropped_attributes_count", kind: kindUint32},
	})
	spanSchema = defineMessage([]fieldSchema{
		{number: 1, name: "trace_id", kind: kindID},
		{number: 2, name: "span_id", kind: kindID},
		{number: 3, name: "trace_state", kind: kindString},
		{number: 4, name: "parent_span_id", kind: kindID},
		{number: 5, name: "name", kind: kindString},
		{number: 6, name: "kind", kind: kindInt32, enumNames: []string{
			"SPAN_KIND_UNSPECIFIED", "SPAN_KIND_INTERNAL", "SPAN_KIND_SERVER",
			"SPAN_KIND_CLIENT", "SPAN_KIND_PRODUCER", "SPAN_KIND_CONSUMER",
		}},
		{number: 7, name: "start_time_unix_nano", kind: kindFixed64},
		{number: 8, name: "end_time_unix_nano", kind: kindFixed64},
		{number: 9, name: "attributes", message: keyValueSchema, isRepeated: true},
		{number: 10, name: "dropped_attributes_count", kind: kindUint32},
		{number: 11, name: "events", message: eventSchema, isRepeated: true},
		{number: 12, name: "dropped_events_count", kind: kindUint32},
		{number: 13, name: "links", message: linkSchema, isRepeated: true},
		{number: 14, name: "dropped_links_count", kind: kindUint32},
		{number: 15, name: "status", message: statusSchema},
		{number: 16, name: "flags", kind: kindFixed32},
		{number: 17, name: "type", kind: kindString},
	})
	eventSchema = defineMessage([]fieldSchema{
		{number: 1, name: "time_unix_nano", kind: kindFixed64},
		{number: 2, name: "name", kind: kindString},
		{number: 3, name: "attributes", message: keyValueSchema, isRepeated: true},
		{number: 4, name: "dropped_attributes_count", kind: kindUint32},
	})
	linkSchema = defineMessage([]fieldSchema{
		{number: 1, name: "trace_id", kind: kindID},
		{number: 2, name: "span_id", kind: kindID},
		{number: 3, name: "trace_state", kind: kindString},
		{number: 4, name: "attributes", message: keyValueSchema, isRepeated: true},
		{number: 5, name: "dropped_attributes_count", kind: kindUint32},
		{number: 6, name: "flags", kind: kindFixed32},
	})
	statusSchema = defineMessage([]fieldSchema{
		{number: 2, name: "message", kind: kindString},
		{number: 3, name: "code", kind: kindInt32, enumNames: []string{"STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR"}},
	})
	keyValueSchema, anyValueSchema = defineAttributeMessages()
)

// defineAttributeMessages defines the mutually recursive KeyValue and AnyValue.
func defineAttributeMessages() (keyValue, anyValue *messageSchema) {
	anyValue = new(messageSchema)
	keyValue = defineMessage([]fieldSchema{
		{number: 1, name: "key", kind: kindString},
		{number: 2, name: "value", message: anyValue},
		{number: 3, name: "key_strindex", kind: kindInt32},
	})
	defineList := func(element *messageSchema) *messageSchema {
		return defineMessage([]fieldSchema{{number: 1, name: "values", message: element, isRepeated: true}})
	}
	*anyValue = *defineMessage([]fieldSchema{
		{number: 1, name: "string_value", kind: kindString},
		{number: 2, name: "bool_value", kind: kindBool},
		{number: 3, name: "int_value", kind: kindInt64},
		{number: 4, name: "double_value", kind: kindDouble},
		{number: 5, name: "array_value", message: defineList(anyValue)},
		{number: 6, name: "kvlist_value", message: defineList(keyValue)},
		{number: 7, name: "bytes_value", kind: kindBytes},
		{number: 8, name: "string_value_strindex", kind: kindInt32},
	})
	return keyValue, anyValue
}

// defineMessage indexes fields, which must be in ascending order of number.
func defineMessage(fields []fieldSchema) *messageSchema {
	schema := &messageSchema{fields: fields, fieldByNumber: make([]*fieldSchema, fields[len(fields)-1].number+1)}
	for index := range fields {
		field := &fields[index]
		field.tag = field.number<<3 | wireTypeByKind[field.kind]
		words := strings.Split(field.name, "_")
		for wordIndex, word := range words[1:] {
			words[wordIndex+1] = strings.ToUpper(word[:1]) + word[1:]
		}
		field.jsonName = strings.Join(words, "")
		schema.fieldByNumber[field.number] = field
	}
	return schema
}

// findField returns the field with the number in tag, or nil if it is unknown.
func (m *messageSchema) findField(tag uint64) *fieldSchema {
	if number := tag >> 3; number < uint64(len(m.fieldByNumber)) {
		return m.fieldByNumber[number]
	}
	return nil
}

// acceptsTag reports whether tag is an unknown field with a nonzero number, or a
// known field with its declared wire type.
func (m *messageSchema) acceptsTag(tag uint64) bool {
	if field := m.findField(tag); field != nil {
		return field.tag == tag
	}
	return tag>>3 != 0 && tag != invalidValueTag
}
