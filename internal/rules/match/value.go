package match

import (
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Protobuf field numbers of the repeated OTLP fields that rules read.
const (
	resourceAttributesField = 1
	scopeAttributesField    = 3
	eventAttributesField    = 3
	linkAttributesField     = 4
	collectionValuesField   = 1 // Of ArrayValue and KeyValueList.
)

var attributesFieldByScope = [...]int{
	traceql.ScopeEvent:           eventAttributesField,
	traceql.ScopeLink:            linkAttributesField,
	traceql.ScopeInstrumentation: scopeAttributesField,
}

type valueType uint8

const (
	typeMissing valueType = iota // Also the result of undefined arithmetic.
	typeString
	typeNumber
	typeBool
	typeStatus
	typeKind
	typeBytes
	typeMap
	typeArray
	typeRepeated // A field of events or links: its first value, then all its values with arrays flattened.
)

// value is the result of an expression.
type value struct {
	valueType valueType
	isNumeric bool           // number is valid: a number other than NaN, or a decimal string.
	number    traceql.Number // number.Int also holds a boolean, status or kind.
	data      []byte         // A string, bytes, or the encoded body of a map or array.
	elements  []value        // Of typeArray and typeRepeated. Those of a nested array are not decoded.
}

func (v *value) hasElements() bool { return v.valueType >= typeArray }

// getElements returns the values that a comparison tests if hasElements is true.
func (v *value) getElements() []value {
	if v.valueType == typeRepeated {
		return v.elements[1:]
	}
	return v.elements
}

func (v *value) isCollection() bool { return v.valueType == typeMap || v.valueType == typeArray }

func (v *value) isCode() bool { return v.valueType >= typeBool && v.valueType <= typeKind }

// isOperand reports whether arithmetic accepts v. NaN propagates as in IEEE 754.
func (v *value) isOperand() bool { return v.isNumeric || v.valueType == typeNumber }

// getFirst returns the value that by(), arithmetic and aggregation use.
func (v *value) getFirst() *value {
	if v.valueType == typeRepeated {
		return &v.elements[0]
	}
	return v
}

func (v *value) setMissing() { v.valueType, v.isNumeric = typeMissing, false }

func (v *value) setString(text []byte) {
	v.valueType, v.data, v.isNumeric = typeString, text, false
	if len(text) > 0 && text[0] <= '9' {
		v.number, v.isNumeric = traceql.ParseDecimal(text)
	}
}

func (v *value) setNumber(number traceql.Number) {
	v.valueType, v.number, v.isNumeric = typeNumber, number, !number.IsNaN()
}

// setCode sets a boolean, status or kind.
func (v *value) setCode(codeType valueType, code int64) {
	v.valueType, v.number, v.isNumeric = codeType, traceql.Number{Int: code}, false
}

func (v *value) setLiteral(literal traceql.Literal) {
	switch literal.Type {
	case traceql.TypeString:
		v.setString([]byte(literal.Text))
	case traceql.TypeNumber:
		v.setNumber(literal.Number)
	case traceql.TypeBool:
		v.setCode(typeBool, literal.Number.Int)
	case traceql.TypeStatus:
		v.setCode(typeStatus, literal.Number.Int)
	case traceql.TypeKind:
		v.setCode(typeKind, literal.Number.Int)
	default:
		v.setMissing()
	}
}

// setEncoded sets an encoded AnyValue, without decoding the elements of an array.
func (v *value) setEncoded(anyValue []byte) { v.setParts(otlp.DecodeValueParts(anyValue)) }

func (v *value) setParts(encodedType otlp.ValueType, bits uint64, data []byte) {
	switch encodedType {
	case otlp.ValueString:
		v.setString(data)
	case otlp.ValueInt:
		v.setNumber(traceql.Number{Int: int64(bits)})
	case otlp.ValueFloat:
		v.setNumber(traceql.Number{IsFloat: true, Float: math.Float64frombits(bits)})
	case otlp.ValueBool:
		v.setCode(typeBool, int64(bits))
	case otlp.ValueBytes:
		*v = value{valueType: typeBytes, data: data}
	case otlp.ValueMap:
		*v = value{valueType: typeMap, data: data}
	case otlp.ValueArray:
		*v = value{valueType: typeArray, data: data}
	default:
		v.setMissing()
	}
}
