package otlp

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func TestNumberOfAnyLengthBecomesString(t *testing.T) {
	convertValue := func(member string) []byte {
		const format = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"attributes":[{"key":"a","value":{%s}}]}]}]}]}`
		converted, err := ConvertJSONToProto(fmt.Appendf(nil, format, member))
		if err != nil {
			t.Fatal(err)
		}
		return converted
	}
	digits := strings.Repeat("7", 617)
	for _, number := range []string{digits, "-" + digits + "." + digits, "1e1000", "1E+999999999999999999999"} {
		expected := convertValue(`"stringValue":"` + number + `"`)
		for _, key := range []string{`"intValue":`, `"doubleValue":`} {
			if actual := convertValue(key + number); !bytes.Equal(actual, expected) {
				t.Errorf("%s%.30s: the request is %.200q, expected a string value", key, number, actual)
			}
		}
	}
}
