package reference

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const quotedSyntax = `"(?:[^"\\]|\\.)*"`

var tokenPattern = regexp.MustCompile(`^(?:` + strings.Join([]string{
	`//.*|/\*(?s:.*?)\*/`, // A comment.
	quotedSyntax,
	"`[^`]*`",
	`\.?[0-9](?:[eE][-+]|[0-9a-zA-Z.µμ])*`, // A number or a duration.
	`[a-z]*\.(?:` + quotedSyntax + `|[^\s{}()=~!<>&|^,"])+`, // An attribute.
	`[a-zA-Z_:][a-zA-Z0-9_:]*`,                              // A keyword, an intrinsic, a function or a label.
	`&&|\|\||[!<>]=|[=!]~|[-{}()=!<>|^,+*/%]`,
}, "|") + `)`)

func splitTokens(text string) ([]string, error) {
	var tokens []string
	for text = strings.TrimSpace(text); text != ""; {
		token := tokenPattern.FindString(text)
		if token == "" {
			return nil, fmt.Errorf("invalid token at %q", text)
		}
		if !strings.HasPrefix(token, "//") && !strings.HasPrefix(token, "/*") {
			tokens = append(tokens, token)
		}
		text = strings.TrimSpace(text[len(token):])
	}
	return tokens, nil
}

var (
	numberStartPattern  = regexp.MustCompile(`^-?\.?[0-9]`)
	longDurationPattern = regexp.MustCompile(`[0-9]+[dwy]`)
	hoursByUnit         = map[byte]int{'d': 24, 'w': 7 * 24, 'y': 365 * 24}
)

// parseLiteral returns false if token is not a literal. A number or a duration may have a minus sign.
func parseLiteral(token string) (value, bool) {
	switch {
	case token == "nil":
		return value{}, true
	case token == "true" || token == "false":
		return value{valueType: typeBoolean, text: token}, true
	case token == "minInt":
		return makeNumber(makeInteger(math.MinInt64)), true
	case token == "maxInt":
		return makeNumber(makeInteger(math.MaxInt64)), true
	case slices.Contains(statusNames, token):
		return value{valueType: typeStatus, text: token}, true
	case slices.Contains(kindNames, token):
		return value{valueType: typeKind, text: token}, true
	case numberStartPattern.MatchString(token):
		if parsed, err := parseNumber(token); err == nil {
			return makeNumber(parsed), true
		}
		duration, err := time.ParseDuration(longDurationPattern.ReplaceAllStringFunc(token, convertToHours))
		return makeNumber(makeInteger(int64(duration))), err == nil
	default:
		text, err := strconv.Unquote(token)
		return makeString(text), err == nil
	}
}

// convertToHours rewrites a count of days, weeks or years in a unit that time.ParseDuration knows.
func convertToHours(duration string) string {
	count, err := strconv.Atoi(duration[:len(duration)-1])
	if err != nil {
		return duration
	}
	return strconv.Itoa(count*hoursByUnit[duration[len(duration)-1]]) + "h"
}
