package postings

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPagesRestoreEveryTerm(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, layout := range []Layout{{1, 1, 1}, {3, 1 << 20, 2}, {5000, 500, 1000}, {1 << 27, 100, 1 << 20}} {
		expected, actual := map[uint32][]uint32{0: nil, math.MaxUint32: {uint32(layout.TargetCount - 1)}}, map[uint32][]uint32{}
		for range 500 {
			var targets []uint32
			for range 1 << random.IntN(12) {
				targets = append(targets, random.Uint32N(uint32(layout.TargetCount)))
			}
			expected[random.Uint32()] = slices.Compact(slices.Sorted(slices.Values(targets)))
		}
		encoder := Encoder{Layout: layout, PageBytes: 300, AddPage: func(lastTerm uint32, page []byte) {
			var decoder Decoder
			for decoder.Reset(page, layout.TargetCount); decoder.Next(); {
				actual[decoder.Term] = slices.Clone(decoder.Targets)
			}
			if decoder.Err() != nil || decoder.Term != lastTerm {
				t.Errorf("%+v: the page ends at term %d with error %v, expected %d", layout, decoder.Term, decoder.Err(), lastTerm)
			}
		}}
		for _, term := range slices.Sorted(maps.Keys(expected)) {
			if encoder.AddTerm(term, expected[term]); len(expected[term]) > layout.MaxListLength {
				expected[term] = nil
			}
		}
		if encoder.FinishPage(); !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("%+v: the %d decoded terms differ from the %d encoded ones", layout, len(actual), len(expected))
		}
	}
}

func FuzzDecoder(f *testing.F) {
	const targetCount = 100
	encoder := Encoder{Layout: Layout{targetCount, 2, 50}, PageBytes: 100, AddPage: func(_ uint32, page []byte) {
		f.Add(bytes.Clone(page))
		f.Add(bytes.Clone(page[:len(page)-2]))
	}}
	encoder.AddTerm(5, []uint32{1, 7, 99})
	encoder.AddTerm(1<<31, []uint32{3})
	encoder.FinishPage()
	f.Fuzz(func(t *testing.T, page []byte) {
		var decoder Decoder
		for decoder.Reset(page, targetCount); decoder.Next(); {
			if !slices.IsSorted(decoder.Targets) || len(decoder.Targets) > 0 && slices.Max(decoder.Targets) >= targetCount {
				t.Fatalf("the targets are %v, expected ascending ones below %d", decoder.Targets, targetCount)
			}
		}
	})
}
