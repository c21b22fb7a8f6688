package workload

import "strings"

const (
	vocabularySize = 8192
	maxWordBytes   = 10
)

// uniqueText encodes an attribute of random words with Zipf frequencies, which compresses about as well as prose.
type uniqueText struct {
	byteCount int
	// header is the encoded attribute up to its text.
	header []byte
	words  []string // A uniformly drawn element has the Zipf distribution. Each ends with a space.
}

func newUniqueText(byteCount int) *uniqueText {
	encoded := appendAttribute(nil, fieldSpanAttributes, "gen_ai.prompt", encodeValue(strings.Repeat(" ", byteCount)))
	text := &uniqueText{byteCount: byteCount, header: encoded[:len(encoded)-byteCount]}
	for index := range 2 * vocabularySize {
		source := deriveRandom(uint64(computeZipfRank(float64(index)/(2*vocabularySize), vocabularySize, 1)))
		word := make([]byte, 2+source.drawIndex(maxWordBytes-1))
		for position := range word {
			word[position] = byte('a' + source.drawIndex(26))
		}
		text.words = append(text.words, string(word)+" ")
	}
	return text
}

func (text *uniqueText) appendAttribute(buffer []byte, source random) []byte {
	buffer = append(buffer, text.header...)
	end := len(buffer) + text.byteCount
	for len(buffer) < end {
		buffer = append(buffer, drawElement(&source, text.words)...)
	}
	return buffer[:end]
}
