package traceql

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Error is a syntax error or type error.
type Error struct {
	Line, Column int // 1-based position in the expression; Column counts characters.
	Message      string
}

func (e *Error) Error() string {
	if e.Line > 1 {
		return fmt.Sprintf("line %d, column %d: %s", e.Line, e.Column, e.Message)
	}
	return fmt.Sprintf("column %d: %s", e.Column, e.Message)
}

func newError(source string, offset int, format string, arguments ...any) error {
	prefix := source[:offset]
	return &Error{
		Line:    1 + strings.Count(prefix, "\n"),
		Column:  1 + utf8.RuneCountInString(prefix[strings.LastIndexByte(prefix, '\n')+1:]),
		Message: fmt.Sprintf(format, arguments...),
	}
}

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenSymbol
	tokenIdentifier
	tokenNumber // Includes durations.
	tokenString
	tokenAttribute
	tokenIgnored // White space or a comment.
)

type token struct {
	kind   tokenKind
	offset int    // Byte offset in the source.
	text   string // As written.
	value  string // The unquoted string or attribute key.
	scope  Scope  // tokenAttribute only.
}

// String describes the token in error messages.
func (t token) String() string {
	if t.kind == tokenEnd {
		return "the end of the expression"
	}
	return "`" + t.text + "`"
}

var (
	// structuralSymbols are valid only between two { } filters, in whole-trace queries.
	structuralSymbols = []string{"!>>", "!<<", "&>>", "&<<", ">>", "<<", "!>", "!<", "&>", "&<", "&~", "~"}
	// symbols lists each symbol before its prefixes.
	symbols = slices.Concat(structuralSymbols, strings.Fields("&& || != <= >= =~ !~ == = < > + - * / % ^ ! { } ( ) , |"))

	numberPattern = regexp.MustCompile(`^(?:[0-9.]+[eE][-+]?[0-9]+|[0-9.][0-9.\pL_]*)`)
)

// tokenize splits source into tokens, the last of which is tokenEnd.
func tokenize(source string) ([]token, error) {
	tokens := make([]token, 0, 32)
	for offset := 0; offset < len(source); {
		next, err := scanToken(source[offset:])
		if err != nil {
			return nil, newError(source, offset, "%v", err)
		}
		if next.kind != tokenIgnored {
			next.offset = offset
			tokens = append(tokens, next)
		}
		offset += len(next.text)
	}
	return append(tokens, token{kind: tokenEnd, offset: len(source)}), nil
}

// scanToken returns the nonempty token at the start of the nonempty input.
func scanToken(input string) (token, error) {
	first, firstLength := utf8.DecodeRuneInString(input)
	switch {
	case unicode.IsSpace(first):
		return token{kind: tokenIgnored, text: input[:firstLength]}, nil
	case strings.HasPrefix(input, "//"):
		comment, _, _ := strings.Cut(input, "\n")
		return token{kind: tokenIgnored, text: comment}, nil
	case strings.HasPrefix(input, "/*"):
		_, remainder, isTerminated := strings.Cut(input[2:], "*/")
		if !isTerminated {
			return token{}, errors.New("unterminated comment")
		}
		return token{kind: tokenIgnored, text: input[:len(input)-len(remainder)]}, nil
	case first == '"' || first == '`':
		return scanString(input)
	case isDigit(input[0]) || (first == '.' && len(input) > 1 && isDigit(input[1])):
		return token{kind: tokenNumber, text: numberPattern.FindString(input)}, nil
	case strings.ContainsRune("'‘’“”", first):
		return token{}, fmt.Errorf("unexpected character %c: enclose strings in ASCII double quotes or backticks", first)
	}
	for scope, prefix := range scopePrefixes {
		if strings.HasPrefix(input, prefix) {
			return scanAttribute(input, Scope(scope))
		}
	}
	if unicode.IsLetter(first) || first == '_' {
		remainder := strings.TrimLeftFunc(input, func(character rune) bool {
			return unicode.IsLetter(character) || unicode.IsDigit(character) || strings.ContainsRune("_:.", character)
		})
		return token{kind: tokenIdentifier, text: input[:len(input)-len(remainder)]}, nil
	}
	for _, symbol := range symbols {
		if strings.HasPrefix(input, symbol) {
			return token{kind: tokenSymbol, text: symbol}, nil
		}
	}
	return token{}, fmt.Errorf("unexpected character %q", first)
}

func scanString(input string) (token, error) {
	quoted, err := strconv.QuotedPrefix(input)
	if err != nil {
		return token{}, errors.New("unterminated string or invalid escape sequence; " +
			"in a regular expression, double each backslash or enclose the string in backticks")
	}
	value, err := strconv.Unquote(quoted)
	return token{kind: tokenString, text: quoted, value: value}, err
}

func scanAttribute(input string, scope Scope) (token, error) {
	var key strings.Builder
	isQuoted := false
	end := len(scopePrefixes[scope])
	for end < len(input) {
		character, length := utf8.DecodeRuneInString(input[end:])
		if !isQuoted && isAttributeDelimiter(character) {
			break
		}
		end += length
		switch {
		case character == '"':
			isQuoted = !isQuoted
		case character == '\\' && isQuoted:
			if end == len(input) || (input[end] != '"' && input[end] != '\\') {
				return token{}, errors.New(`invalid escape sequence in attribute name: only \" and \\ are valid`)
			}
			key.WriteByte(input[end])
			end++
		default:
			key.WriteRune(character)
		}
	}
	if isQuoted {
		return token{}, errors.New("unterminated quote in attribute name")
	}
	if end == len(scopePrefixes[scope]) {
		return token{}, fmt.Errorf("expected an attribute name after `%s`", input[:end])
	}
	return token{kind: tokenAttribute, text: input[:end], value: key.String(), scope: scope}, nil
}
