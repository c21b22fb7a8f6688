package destination

import (
	"fmt"
	"net/http"
	"os"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// secretFragmentBytes is the length from which a part of a header's value is redacted.
const secretFragmentBytes = 8

// readHeaders returns the headers in a file, or if path is empty those in text. Its errors quote neither.
func readHeaders(path, text string) (http.Header, error) {
	headers := http.Header{}
	if path != "" {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the headers file: %w", err)
		}
		text = string(content)
	} else if path = "the headers file"; text == "" {
		return headers, nil
	}
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, fmt.Errorf("%s:%d: expected a header as \"Name: value\"", path, index+1)
		}
		headers.Add(name, strings.TrimSpace(value))
	}
	if len(headers) == 0 { // A file that is being rewritten must not send data to the destination's default tenant.
		return nil, fmt.Errorf("%s has no header, expected at least one \"Name: value\" line", path)
	}
	return headers, nil
}

// redactHeaders overwrites the header values that a destination has repeated in message, even truncated ones.
func redactHeaders(message string, headers http.Header) string {
	redacted := []byte(message)
	for _, values := range headers {
		for secret := range strings.FieldsSeq(strings.Join(values, " ")) {
			length := min(len(secret), secretFragmentBytes)
			for start := 0; start+length <= len(message); start++ {
				if strings.Contains(secret, message[start:start+length]) {
					copy(redacted[start:], strings.Repeat("*", length))
				}
			}
		}
	}
	return strings.ToValidUTF8(string(redacted), "")
}
