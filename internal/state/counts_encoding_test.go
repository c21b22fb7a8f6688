package state

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestWindowCountsSurviveBothEncodings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for windowCount, expectedPrefix := range map[int64]byte{0: '{', maxUnpackedWindowCount: '{', maxUnpackedWindowCount + 1: '"'} {
		expected := WindowCounts{}
		for index := range windowCount {
			counts := &Counts{Unique: random.Uint64(), Duplicate: random.Uint64N(3), Folded: random.Uint64N(300), Evaluated: 7}
			counts.Raw[random.IntN(len(counts.Raw))] = random.Uint64()
			expected[60*index*index-60] = counts
		}
		encoded := Encode(expected)
		var actual WindowCounts
		if err := json.Unmarshal(encoded, &actual); err != nil || encoded[0] != expectedPrefix || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%d windows: %.20s decodes to %d windows with error %v", windowCount, encoded, len(actual), err)
		}
	}
}

func TestInvalidPackedCountsAreRefused(t *testing.T) {
	windows := WindowCounts{}
	for index := range int64(maxUnpackedWindowCount + 1) {
		windows.GetOrCreate(index).Unique = 1
	}
	var packed []byte
	if err := json.Unmarshal(Encode(windows), &packed); err != nil {
		t.Fatal(err)
	}
	for name, invalid := range map[string][]byte{
		"empty": {}, "truncated": packed[:len(packed)-1], "a later version": append([]byte{packedCountsVersion + 1}, packed[1:]...),
	} {
		if err := json.Unmarshal(Encode(invalid), new(WindowCounts)); err == nil {
			t.Errorf("%s: the counts were decoded, expected an error", name)
		}
	}
}
