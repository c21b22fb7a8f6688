package otlp

import (
	"bytes"
	"io"

	"golang.org/x/text/transform"
)

var nonFiniteTokens = [][]byte{[]byte("NaN"), []byte("Infinity"), []byte("-Infinity")}

// QuoteNonFiniteNumbers returns json with quotes around each bare NaN, Infinity and -Infinity. Those are not JSON,
// but Python's json module writes them, and a syntax error would cost every span of the request.
func QuoteNonFiniteNumbers(json io.Reader) io.Reader {
	return transform.NewReader(json, new(nonFiniteQuoter))
}

// nonFiniteQuoter is a transform.Transformer.
type nonFiniteQuoter struct{ isInString, isEscaped bool }

func (quoter *nonFiniteQuoter) Reset() { *quoter = nonFiniteQuoter{} }

func (quoter *nonFiniteQuoter) Transform(dst, src []byte, atEOF bool) (writtenBytes, readBytes int, err error) {
	for readBytes < len(src) {
		if len(dst)-writtenBytes < len(`"-Infinity"`) {
			return writtenBytes, readBytes, transform.ErrShortDst
		}
		character := src[readBytes]
		if !quoter.isInString && (character == 'N' || character == 'I' || character == '-') {
			if len(src)-readBytes < len("-Infinity") && !atEOF {
				return writtenBytes, readBytes, transform.ErrShortSrc
			}
			if token := findNonFiniteToken(src[readBytes:]); token != "" {
				writtenBytes += copy(dst[writtenBytes:], `"`+token+`"`)
				readBytes += len(token)
				continue
			}
		}
		if character == '"' && !quoter.isEscaped {
			quoter.isInString = !quoter.isInString
		}
		quoter.isEscaped = character == '\\' && !quoter.isEscaped
		dst[writtenBytes] = character
		writtenBytes++
		readBytes++
	}
	return writtenBytes, readBytes, nil
}

func findNonFiniteToken(text []byte) string {
	for _, token := range nonFiniteTokens {
		if bytes.HasPrefix(text, token) {
			return string(token)
		}
	}
	return ""
}
