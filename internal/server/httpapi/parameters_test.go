package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestNoConditionOfAQueryIsIgnored(t *testing.T) {
	for rawQuery, expected := range map[string]string{
		"rule=a&group.name=100%":           "invalid URL escape",
		"rule=a&group.name=b;c":            "semicolon",
		"rule=a&group.name=b&group.name=c": `"group.name" has 2 values`,
		"rules=a":                          `"rules" is unknown`,
	} {
		_, err := parseSelection(httptest.NewRequest(http.MethodGet, "/?"+rawQuery, nil), resultParameters...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %s", rawQuery, err, expected)
		}
	}
}
