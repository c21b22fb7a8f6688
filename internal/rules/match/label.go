package match

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// formatLabel returns the label text of v, which is valid UTF-8. That of an array or map is also valid JSON, unless
// it is shortened, or isLegacy is set: see traceql.Query.IsLegacy.
func (a *fieldArena) formatLabel(v *value, isLegacy bool) []byte {
	if v.valueType == typeString {
		return ShortenLabel(replaceInvalidUTF8(v.data))
	}
	start := len(a.text)
	if v.isCollection() {
		a.text = appendCollectionLabel(a.text, v.data, v.valueType == typeMap, isLegacy)
	} else {
		a.text = appendScalarLabel(a.text, v)
	}
	a.text = append(a.text[:start], ShortenLabel(a.text[start:])...)
	return a.text[start:]
}

// appendScalarLabel appends the label text of a value that is neither a string nor a collection.
func appendScalarLabel(dst []byte, v *value) []byte {
	switch v.valueType {
	case typeNumber:
		return v.number.AppendText(dst)
	case typeBool:
		return strconv.AppendBool(dst, v.number.Int != 0)
	case typeStatus:
		return appendCodeName(dst, traceql.StatusNames, v.number.Int)
	case typeKind:
		return appendCodeName(dst, traceql.KindNames, v.number.Int)
	case typeBytes:
		return base64.StdEncoding.AppendEncode(dst, v.data)
	default:
		return dst
	}
}

// appendCollectionLabel recurses to the nesting depth that otlp.Scanner.Validate accepts.
func appendCollectionLabel(dst, body []byte, isMap, isLegacy bool) []byte {
	brackets, separator := "[]", ""
	if isMap {
		brackets = "{}"
	}
	dst = append(dst, brackets[0])
	for encoded := range otlp.IterateField(body, collectionValuesField) {
		dst, separator = append(dst, separator...), ","
		if isMap {
			var key []byte
			key, encoded = otlp.SplitAttribute(encoded)
			dst = append(appendQuoted(dst, key, isLegacy), ':')
		}
		dst = appendElementLabel(dst, encoded, isLegacy)
	}
	return append(dst, brackets[1])
}

func appendElementLabel(dst, anyValue []byte, isLegacy bool) []byte {
	var element value
	element.setEncoded(anyValue)
	isNonFinite := element.valueType == typeNumber && (element.number.IsNaN() || math.IsInf(element.number.Float, 0))
	switch {
	case element.valueType == typeString:
		return appendQuoted(dst, element.data, isLegacy)
	case element.isCollection():
		return appendCollectionLabel(dst, element.data, element.valueType == typeMap, isLegacy)
	case !isLegacy && element.valueType == typeMissing:
		return append(dst, "null"...)
	case !isLegacy && (element.valueType == typeBytes || isNonFinite):
		return append(appendScalarLabel(append(dst, '"'), &element), '"')
	default:
		return appendScalarLabel(dst, &element)
	}
}

// appendQuoted appends a JSON string. It escapes the same characters as strconv.Quote, unlike the JSON libraries, so
// a legacy label that was valid JSON keeps its text, and with that its Prometheus series.
func appendQuoted(dst, text []byte, isLegacy bool) []byte {
	const escapedCharacters, escapeLetters = "\"\\\b\f\n\r\t", `"\bfnrt`
	text = replaceInvalidUTF8(text)
	if isLegacy {
		return strconv.AppendQuote(dst, string(text))
	}
	dst = append(dst, '"')
	for _, character := range string(text) {
		escapeIndex := strings.IndexRune(escapedCharacters, character)
		switch {
		case escapeIndex >= 0:
			dst = append(dst, '\\', escapeLetters[escapeIndex])
		case strconv.IsPrint(character):
			dst = utf8.AppendRune(dst, character)
		default:
			for _, codeUnit := range utf16.AppendRune(nil, character) {
				dst = fmt.Appendf(dst, `\u%04x`, codeUnit)
			}
		}
	}
	return append(dst, '"')
}

func replaceInvalidUTF8(text []byte) []byte {
	if utf8.Valid(text) {
		return text
	}
	return bytes.ToValidUTF8(text, []byte("\uFFFD"))
}

func appendCodeName(dst []byte, names []string, code int64) []byte {
	if code < 0 || code >= int64(len(names)) {
		return strconv.AppendInt(dst, code, 10)
	}
	return append(dst, names[code]...)
}
