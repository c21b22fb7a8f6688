package spanbatch

import (
	"bytes"
	"testing"
)

func TestStringSetSeparatesTextsWithEqualHashes(t *testing.T) {
	var texts [][]byte
	for length := range 2 * maxInlineBytes {
		texts = append(texts, make([]byte, length))
		for position := range length {
			changed := make([]byte, length)
			changed[position] = 0x80
			texts = append(texts, changed)
		}
	}
	var set stringSet
	for round := range 2 {
		for expected, text := range texts {
			key := computeKey(0, text)
			key.hash = 1
			index, isInserted := set.insertWithKey(0, text, key)
			if int(index) != expected || isInserted != (round == 0) || !bytes.Equal(set.getBytes(index), text) {
				t.Fatalf("round=%d text=%x: the index is %d with is_inserted=%t, expected %d", round, text, index, isInserted, expected)
			}
		}
	}
}
