package aggregate

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestValueSorterAgreesWithLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var sorter valueSorter
	for name, generateKey := range map[string]func() uint64{
		"uniform":    random.Uint64,
		"repeated":   func() uint64 { return math.MaxUint64 - random.Uint64N(3) },
		"skewed":     func() uint64 { return random.Uint64() >> random.IntN(64) },
		"durations":  func() uint64 { return encodeIntegerKey(int64(math.Exp(15 + 2*random.NormFloat64()))) },
		"two ranges": func() uint64 { return random.Uint64N(2)<<62 + random.Uint64N(1000) },
		"floats":     func() uint64 { return encodeFloatKey(random.NormFloat64()) },
	} {
		for _, keyCount := range []int{0, 1, 2, maxFewKeyCount, maxFewKeyCount + 1, 256, 257, 5000} {
			actual := make([]uint64, keyCount)
			for index := range actual {
				actual[index] = generateKey()
			}
			expected := slices.Sorted(slices.Values(actual))
			if sorter.sortKeys(actual); !slices.Equal(actual, expected) {
				t.Errorf("%s: %d keys differ from the result of slices.Sort", name, keyCount)
			}
		}
	}
}
