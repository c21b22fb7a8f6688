package aggregate

import (
	"math"
	"testing"
)

func TestValueScoreIsMonotonicAndHasNoRank(t *testing.T) {
	ascending := []float64{
		math.Inf(-1), -math.MaxFloat64, -math.MaxFloat32, -1e9, -1, -math.SmallestNonzeroFloat64, math.Copysign(0, -1),
		0, math.SmallestNonzeroFloat64, 1, 1 + 1e-12, 1e9, math.MaxFloat32, math.MaxFloat64, math.Inf(1),
	}
	previous := uint32(0)
	for _, value := range ascending {
		score := computeValueScore(value)
		if score < previous || score&rankMask != 0 {
			t.Errorf("score of %g is %#x, expected %#x to %#x", value, score, previous, rankKept-1)
		}
		previous = score
	}
	if negative, positive := computeValueScore(math.Copysign(0, -1)), computeValueScore(0); negative != positive {
		t.Errorf("score of -0 is %#x, expected that of 0, %#x", negative, positive)
	}
}
