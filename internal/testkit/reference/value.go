package reference

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"

	"go.opentelemetry.io/collector/pdata/pcommon"
)

type valueType uint8

const (
	typeMissing valueType = iota // Also the truth value "unknown".
	typeNumber
	typeString
	typeBoolean
	typeStatus
	typeKind
	typeBytes
	typeMap
	typeArray    // An array attribute.
	typeRepeated // The values of a field over all events or links; never empty.
)

// value is the result of an expression.
type value struct {
	valueType valueType
	number    number
	text      string // The raw bytes of a string, or the label text of a boolean, status, kind, bytes or map.
	elements  []value
}

func makeString(text string) value    { return value{valueType: typeString, text: text} }
func makeNumber(operand number) value { return value{valueType: typeNumber, number: operand} }

func makeBoolean(condition bool) value {
	return value{valueType: typeBoolean, text: strconv.FormatBool(condition)}
}

func convertAttribute(attribute pcommon.Value) value {
	switch attribute.Type() {
	case pcommon.ValueTypeStr:
		return makeString(attribute.Str())
	case pcommon.ValueTypeInt:
		return makeNumber(makeInteger(attribute.Int()))
	case pcommon.ValueTypeDouble:
		return makeNumber(makeFloat(attribute.Double()))
	case pcommon.ValueTypeBool:
		return makeBoolean(attribute.Bool())
	case pcommon.ValueTypeBytes:
		return value{valueType: typeBytes, text: base64.StdEncoding.EncodeToString(attribute.Bytes().AsRaw())}
	case pcommon.ValueTypeSlice:
		array := value{valueType: typeArray}
		for _, element := range attribute.Slice().All() {
			array.elements = append(array.elements, convertAttribute(element))
		}
		return array
	case pcommon.ValueTypeMap:
		var entries []string
		for key, element := range attribute.Map().All() {
			entries = append(entries, makeString(key).formatElement()+":"+convertAttribute(element).formatElement())
		}
		return value{valueType: typeMap, text: "{" + strings.Join(entries, ",") + "}"}
	default:
		return value{}
	}
}

// selectFirst reduces an event or link field to its first value.
func (operand value) selectFirst() value {
	if operand.valueType == typeRepeated {
		return operand.elements[0]
	}
	return operand
}

func (operand value) isList() bool {
	return operand.valueType == typeArray || operand.valueType == typeRepeated
}

// flattenElements returns the values that a comparison with a list tests.
func (operand value) flattenElements() []value {
	if operand.valueType == typeArray {
		return operand.elements
	}
	var flattened []value
	for _, element := range operand.elements {
		if element.valueType == typeArray {
			flattened = append(flattened, element.elements...)
		} else {
			flattened = append(flattened, element)
		}
	}
	return flattened
}

func (operand value) convertToNumber() (number, bool) {
	if operand.valueType == typeString && decimalPattern.MatchString(operand.text) {
		parsed, _ := parseNumber(operand.text) // The only possible error is overflow, to an infinity.
		return parsed, true
	}
	return operand.number, operand.valueType == typeNumber
}

func (operand value) formatLabel() string {
	switch operand.valueType {
	case typeNumber:
		return operand.number.String()
	case typeArray:
		texts := make([]string, len(operand.elements))
		for index, element := range operand.elements {
			texts[index] = element.formatElement()
		}
		return "[" + strings.Join(texts, ",") + "]"
	default:
		return strings.ToValidUTF8(operand.text, "\uFFFD")
	}
}

func shortenLabel(text string) string {
	const marker = "...sha256:"
	if len(text) <= 4096 && !strings.HasSuffix(text[:max(len(text)-64, 0)], marker) {
		return text
	}
	return fmt.Sprintf("%s%s%x", strings.ToValidUTF8(text[:min(len(text), 256)], ""), marker, sha256.Sum256([]byte(text)))
}

// formatElement returns JSON.
func (operand value) formatElement() string {
	label := operand.formatLabel()
	isNonFinite := operand.valueType == typeNumber && !decimalPattern.MatchString(label)
	switch {
	case operand.valueType == typeMissing:
		return "null"
	case operand.valueType == typeString || operand.valueType == typeBytes || isNonFinite:
		return goEscapePattern.ReplaceAllStringFunc(strconv.Quote(label), convertEscapeToJSON)
	default:
		return label
	}
}

var goEscapePattern = regexp.MustCompile(`\\(?:x..|U.{8}|.)`)

func convertEscapeToJSON(escape string) string {
	if !strings.ContainsAny(escape[:2], "avxU") {
		return escape
	}
	text, _ := strconv.Unquote(`"` + escape + `"`)
	var converted []byte
	for _, codeUnit := range utf16.Encode([]rune(text)) {
		converted = fmt.Appendf(converted, `\u%04x`, codeUnit)
	}
	return string(converted)
}
