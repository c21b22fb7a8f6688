package spanbatch

import (
	"math"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

func TestSymbolsRestoreOrdinalsAndLengths(t *testing.T) {
	numbers := []uint32{1, 2, 3, 4, 222, 223, 224, 255, 256, 65_535, 65_536, math.MaxInt32}
	var writer symbolWriter
	var valueCounts []int
	var expected []uint64
	for index, valueCount := range numbers {
		for _, number := range numbers[:index+1] {
			writer.addOrdinal(number, valueCount)
			writer.addLength(int(number - 1))
			valueCounts, expected = append(valueCounts, int(valueCount), int(valueCount)), append(expected, uint64(number-1)<<1, uint64(number-1)<<1|1)
		}
	}
	var reader symbolReader
	input := codec.NewDecoder(writer.appendSections(nil))
	reader.readSections(&input)
	for index, valueCount := range valueCounts {
		if actual := reader.readToken(valueCount); actual != expected[index] || reader.isInvalid {
			t.Fatalf("token %d is %d with isInvalid=%t, expected %d", index, actual, reader.isInvalid, expected[index])
		}
	}
	if reader.readToken(1); !reader.isInvalid {
		t.Error("a token after the last one is valid")
	}
}
