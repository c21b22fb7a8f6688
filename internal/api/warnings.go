package api

import (
	"net/http"
	"strconv"
	"strings"
)

// warningPrefix is the code for a miscellaneous warning, and the agent. The quoted text follows.
const warningPrefix = "199 spanfold "

// AddWarningHeader adds one Warning header. It escapes all but printable ASCII in text.
func AddWarningHeader(header http.Header, text string) {
	header.Add("Warning", warningPrefix+strconv.QuoteToASCII(text))
}

// listWarningHeaders is the inverse of AddWarningHeader. It returns a header of another form unchanged.
func listWarningHeaders(header http.Header) []string {
	var texts []string
	for _, value := range header.Values("Warning") {
		text, err := strconv.Unquote(strings.TrimPrefix(value, warningPrefix))
		if err != nil {
			text = value
		}
		texts = append(texts, text)
	}
	return texts
}
