package traceblock

import (
	"math"
	"testing"
)

func TestWindowBoundsCoverAdmittedSpans(t *testing.T) {
	generateSpan := func(reason Reason, windowStart int64) []testSpan {
		spans := generateSpans(1, 1, 1, 1, nil)
		spans[0].reason, spans[0].windowStart = reason, windowStart
		return spans
	}
	buildBlock := func(reason Reason, windowStart int64) []byte {
		return buildBlocks(t, generateSpan(reason, windowStart), 1)[0]
	}
	stored := mergeBlocks(t, [][]byte{buildBlock(ReasonError, 120), buildBlock(ReasonOutOfWindow, 0)}, nil)
	for expected, block := range map[WindowBounds][]byte{
		{First: math.MinInt64, Last: math.MaxInt64}: buildLegacyBlock(generateSpan(ReasonError, 60)),
		{First: 120, Last: 120}:                     stored,
		{First: 60, Last: 120}:                      mergeBlocks(t, [][]byte{stored, buildBlock(ReasonSample, 60)}, nil),
		emptyBounds:                                 mergeBlocks(t, [][]byte{buildBlock(ReasonOutOfWindow, 0)}, nil),
	} {
		if actual := GetWindowBounds(openBlocks(t, block)[0]); actual != expected {
			t.Errorf("bounds are %+v, expected %+v", actual, expected)
		}
	}
}
