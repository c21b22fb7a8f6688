package fingerprint

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawValues(seed uint64, count int, drawValue func(*rand.Rand) uint64) []uint64 {
	random, values := rand.New(rand.NewPCG(seed, 0)), make([]uint64, count)
	for index := range values {
		values[index] = drawValue(random)
	}
	return values
}

func drawUniform(random *rand.Rand) uint64 { return random.Uint64() & MaxValue }

func sortDistinct(values []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func readUnion(sets ...Set) (union []uint64, err error) {
	err = ScanUnion(sets, func(values []uint64) error {
		union = append(union, values...)
		return nil
	})
	return union, err
}

// checkSets compares a scan, and lookups of each expected value and its neighbors, with expected.
func checkSets(t *testing.T, expected []uint64, sets ...Set) {
	t.Helper()
	if actual, err := readUnion(sets...); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("the scan returned %d values (%v), expected the %d written ones", len(actual), err, len(expected))
	}
	probes := []uint64{0, MaxValue}
	for _, value := range expected {
		probes = append(probes, value-1, value, value+1)
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(probes), func(left, right int) {
		probes[left], probes[right] = probes[right], probes[left]
	})
	searchers := make([]Searcher, len(sets))
	for _, probe := range probes {
		actual := false
		for index, set := range sets {
			searchers[index].Set = set
			isFound, err := searchers[index].ContainsValue(probe)
			if err != nil {
				t.Fatal(err)
			}
			actual = actual || isFound
		}
		if _, isExpected := slices.BinarySearch(expected, probe); actual != isExpected {
			t.Fatalf("ContainsValue(%d) is %v, expected %v", probe, actual, isExpected)
		}
	}
}

func TestSetHoldsExactlyItsValues(t *testing.T) {
	for name, values := range map[string][]uint64{
		"empty":    nil,
		"single":   {7},
		"extremes": {MaxValue, 0, MaxValue},
		"uniform":  drawValues(1, 20_000, drawUniform),
		"dense":    drawValues(2, 40_000, func(random *rand.Rand) uint64 { return random.Uint64N(20_000) }),
		"skewed":   drawValues(3, 20_000, func(random *rand.Rand) uint64 { return drawUniform(random) >> random.IntN(Bits) }),
	} {
		t.Run(name, func(t *testing.T) { checkSets(t, sortDistinct(values), OpenBytes(Encode(slices.Clone(values)))) })
	}
}

func TestEncodingMatchesTheSpecification(t *testing.T) {
	const expected = "01" + "02" + "0300" + "0500000000000000" + "1400000000000000" + "7409"
	if actual := hex.EncodeToString(Encode([]uint64{5, 10, 20})); actual != expected {
		t.Errorf("the set is %s, expected %s", actual, expected)
	}
}

func TestMergedShardsHoldTheUnion(t *testing.T) {
	var all []uint64
	var sets []Set
	for _, seed := range []uint64{1, 2, 2, 3} {
		values := drawValues(seed, 1+len(all)/2+4000*int(seed%3), drawUniform)
		all = append(all, values...)
		inputs := slices.Concat(sets, []Set{OpenBytes(Encode(values))})
		sets = nil
		err := Merge(inputs, 2*PageBytes, func(encoded []byte, values Range) error {
			shard := OpenBytes(encoded)
			shard.Range = values
			sets = append(sets, shard)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		checkSets(t, sortDistinct(all), sets...)
	}
	if len(sets) < 4 {
		t.Errorf("the union has %d shards, expected at least 4", len(sets))
	}
}

func TestLookupReadsFewPages(t *testing.T) {
	for name, testCase := range map[string]struct {
		shiftBits        int
		maxMeanReadCount float64
	}{"uniform": {0, 1.3}, "clustered": {16, 12}} {
		values := drawValues(1, 200_000, func(random *rand.Rand) uint64 { return drawUniform(random) >> testCase.shiftBits })
		set, readCount := OpenBytes(Encode(slices.Clone(values))), 0
		counting := Set{Size: set.Size, ReadBytes: func(offset, size int64) ([]byte, error) {
			readCount++
			return set.ReadBytes(offset, size)
		}}
		const lookupCount = 1000
		for _, value := range values[:lookupCount] {
			searcher := Searcher{Set: counting}
			if isFound, err := searcher.ContainsValue(value); !isFound {
				t.Fatalf("%s: value %d is not found: %v", name, value, err)
			}
		}
		if actual := float64(readCount) / lookupCount; actual > testCase.maxMeanReadCount {
			t.Errorf("%s: a lookup reads %v pages, expected at most %v", name, actual, testCase.maxMeanReadCount)
		}
	}
}

func TestUnreadableSetIsAnError(t *testing.T) {
	encoded := Encode([]uint64{5, 10, 20})
	for name, set := range map[string]Set{
		"failed read":     {Size: 22, ReadBytes: func(_, _ int64) ([]byte, error) { return nil, errors.New("I/O error") }},
		"short read":      {Size: 22, ReadBytes: func(_, _ int64) ([]byte, error) { return nil, nil }},
		"truncated page":  OpenBytes(encoded[:len(encoded)-1]),
		"unknown version": OpenBytes(slices.Concat([]byte{2}, encoded[1:])),
		"zeros":           OpenBytes(make([]byte, PageBytes)),
	} {
		searcher := Searcher{Set: set}
		_, lookupErr := searcher.ContainsValue(10)
		mergeErr := Merge([]Set{set}, PageBytes, func([]byte, Range) error { return nil })
		if lookupErr == nil || mergeErr == nil {
			t.Errorf("%s: the lookup returned %v and the merge %v, expected two errors", name, lookupErr, mergeErr)
		}
	}
}

func FuzzLookupAgreesWithScan(f *testing.F) {
	encoded := Encode(drawValues(1, 10, drawUniform))
	for index := range encoded {
		corrupted := bytes.Clone(encoded)
		corrupted[index] ^= 0x81
		f.Add(corrupted, uint64(MaxValue/2))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, probe uint64) {
		searcher := Searcher{Set: OpenBytes(encoded)}
		_, _ = searcher.ContainsValue(probe) // It must not panic on an invalid set.
		values, err := readUnion(searcher.Set)
		if err != nil {
			return
		}
		for _, value := range append(slices.Clip(values), probe) {
			if actual, err := searcher.ContainsValue(value); err != nil || actual != slices.Contains(values, value) {
				t.Fatalf("ContainsValue(%d) is %v (%v), which contradicts the scan", value, actual, err)
			}
		}
	})
}
