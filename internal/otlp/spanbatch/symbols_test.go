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
			valueCounts, expected = append(valueCounts, int(valueCount)), append(expected, uint64(number))
		}
	}
	var reader symbolReader
	input := codec.NewDecoder(writer.appendSections(nil))
	reader.readSections(&input)
	for index, valueCount := range valueCounts {
		actual := [...]uint64{reader.readOrdinal(valueCount), reader.readOrdinal(valueCount), reader.readLength()}
		if actual != [...]uint64{expected[index], 0, expected[index] - 1} || reader.isInvalid {
			t.Fatalf("two ordinals and a length are %d with isInvalid=%t, expected %d, 0 and one less", actual, reader.isInvalid, expected[index])
		}
	}
	if reader.readOrdinal(1) != 0 || reader.readLength() != 0 || !reader.isInvalid {
		t.Error("a reference after the last one is valid")
	}
}
