package state

import (
	"slices"
	"testing"
	"time"
)

func TestWindowsAreWithheldAboveOnePercent(t *testing.T) {
	newShortfall := func(start, end int64, share float64) Shortfall {
		return Shortfall{TimeRange: TimeRange{Start: start, End: end}, Share: share}
	}
	for name, test := range map[string]struct {
		shortfalls []Shortfall
		expected   []TimeRange
	}{
		"one pair of 600 collectors": {[]Shortfall{newShortfall(600, 9000, 0.0033)}, nil},
		"a large share":              {[]Shortfall{newShortfall(650, 9010, 0.5)}, []TimeRange{{600, 9060}}},
		"small parts of two windows": {[]Shortfall{newShortfall(650, 790, 0.02)}, []TimeRange{{660, 780}}},
		"overlapping small shares":   {[]Shortfall{newShortfall(600, 900, 0.006), newShortfall(780, 1200, 0.006)}, []TimeRange{{780, 900}}},
		"two failures":               {[]Shortfall{newShortfall(600, 660, 1), newShortfall(900, 960, 1)}, []TimeRange{{600, 660}, {900, 960}}},
		"sealed windows":             {[]Shortfall{newShortfall(0, 420, 1)}, []TimeRange{{300, 420}}},
	} {
		snapshot := &Snapshot{Settings: Settings{Window: time.Minute}, Cursors: NewCursors(1)}
		snapshot.Cursors.Merge[0].SealedBefore = 300
		snapshot.Coordinator.Interruptions = Interruptions{{Cause: CauseMissing, Shortfalls: test.shortfalls}}
		if actual := snapshot.ListWithheldTimes(); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the withheld times are %v, expected %v", name, actual, test.expected)
		}
	}
}
