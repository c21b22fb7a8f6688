package aggregate

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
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

// Most of these values, and all trace IDs, differ by less than a score resolves.
func TestTableKeepsPreferredExemplarAmongEqualScores(t *testing.T) {
	program := match.Compile(parseRules(t, "max_over_time(span.v)"))
	values := []traceql.Number{
		makeInteger(-1<<40 - 1), makeInteger(-1 << 40), makeInteger(0), makeInteger(1 << 40), makeFloat(1<<40 + 0.5),
		makeInteger(1<<40 + 1), makeFloat(1 << 70), traceql.MakeInteger(new(big.Int).Lsh(big.NewInt(1<<60+1), 10)),
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		table, valueCount := NewTable(), 1+random.IntN(len(values))
		var expected *Exemplar
		for range 1 + random.IntN(6) {
			offered := &Exemplar{
				TraceID: otlp.TraceID{15: byte(random.IntN(4))}, Value: values[random.IntN(valueCount)], IsError: random.IntN(8) == 0,
			}
			options := FoldOptions{Exemplar: &offered.TraceID, ExemplarIsError: offered.IsError}
			table.Fold(program, 0, []match.Match{{GroupKey: makeGroupKey(""), Number: offered.Value}}, options)
			if expected == nil || offered.isPreferredTo(expected) {
				expected = offered
			}
		}
		actual := table.exemplars.getExemplar(table.rows.entries[0].exemplarIndex)
		requireEqual(t, "exemplar", &actual, expected)
	}
}
