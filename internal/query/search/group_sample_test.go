package search

import (
	"fmt"
	"testing"
)

func TestGroupSampleSeparatesShortKeysOfAdjacentWindows(t *testing.T) {
	sample := groupSample{Groups: map[uint64]groupTraces{}}
	for windowIndex := range int64(8) {
		for groupIndex := range 100 {
			sample.addMatch(windowIndex, fmt.Appendf([]byte{2}, "%02d", groupIndex), stratumKept, 1)
		}
	}
	if len(sample.Groups) != 800 {
		t.Errorf("8 windows of 100 groups give %d entries, expected 800", len(sample.Groups))
	}
}
