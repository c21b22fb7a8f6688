package aggregate

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

var quantileInputGenerators = []func(random *rand.Rand) traceql.Number{
	func(random *rand.Rand) traceql.Number { return makeInteger(random.Int64N(3000) - 1500) },
	func(random *rand.Rand) traceql.Number {
		return makeInteger(int64(1e7 * math.Exp(2*random.NormFloat64())))
	},
	func(random *rand.Rand) traceql.Number { return makeInteger(int64(random.Uint64()) >> random.IntN(64)) },
	func(random *rand.Rand) traceql.Number { return makeInteger(math.MaxInt64 - random.Int64N(5000)) },
	func(random *rand.Rand) traceql.Number { return makeInteger(math.MinInt64 + random.Int64N(5000)) },
	func(random *rand.Rand) traceql.Number { return makeInteger(random.Int64N(3)) },
	func(random *rand.Rand) traceql.Number { return makeFloat(float64(random.IntN(3000)-1500) / 4) },
	// Above 2^53, several integers lie between two consecutive floats, and some are equal to a float.
	func(random *rand.Rand) traceql.Number {
		value := (1<<55 + random.Int64N(2000)) * (1 - 2*random.Int64N(2))
		if random.IntN(2) == 0 {
			return makeFloat(float64(value))
		}
		return makeInteger(value)
	},
	func(random *rand.Rand) traceql.Number {
		return makeFloat(math.Ldexp(random.NormFloat64(), random.IntN(140)-70))
	},
	func(random *rand.Rand) traceql.Number {
		return makeFloat([]float64{math.Inf(-1), math.Inf(1), 1 << 63, -1<<63 - 2048, -5e-324}[random.IntN(5)])
	},
}

// sampleRuns returns the bands of runs, which have one group.
func sampleRuns(t *testing.T, runs [][]byte, quantiles []traceql.Quantile) QuantileBands {
	first := scanRuns(t, runs[0])[0]
	first.Next()
	sampler := NewQuantileSampler(map[string]int64{string(first.Key()): 0})
	for _, rows := range scanRuns(t, runs...) {
		requireNoError(t, sampler.AddRows(rows))
	}
	return sampler.SelectBands(quantiles)
}

func trimWithBands(t *testing.T, bands QuantileBands, runs [][]byte) (trimmed []TrimmedRun) {
	for _, rows := range []sortedtable.Iterator{scanRuns(t, runs[0])[0], sortedtable.Merge(scanRuns(t, runs[1:]...))} {
		run, err := bands.TrimRows(rows)
		requireNoError(t, err)
		trimmed = append(trimmed, run)
	}
	return trimmed
}

// trimRuns prefers the bands of the first run alone, as a cache of them would.
func trimRuns(t *testing.T, runs [][]byte, quantiles []traceql.Quantile) sortedtable.Iterator {
	for _, sampled := range [][][]byte{runs[:1], runs} {
		bands := sampleRuns(t, sampled, quantiles)
		if trimmed := trimWithBands(t, bands, runs); bands.ContainsRanks(trimmed, quantiles) {
			return sortedtable.Merge([]sortedtable.Iterator{trimmed[0].Table.Scan(nil, nil), trimmed[1].Table.Scan(nil, nil)})
		}
	}
	t.Fatal("the bands of all runs lack a rank")
	return nil
}

// Most values are equal, so the block that has them outweighs all others.
func TestFrequentValueDoesNotWidenBands(t *testing.T) {
	ruleList, random := parseRules(t, "quantile_over_time(span.v, 0.5, 0.99)"), rand.New(rand.NewPCG(1, 0))
	var runs [][]byte
	for range 20 {
		numbers := make([]traceql.Number, 50_000)
		for index := range len(numbers) / 5 {
			numbers[index] = makeInteger(random.Int64N(1 << 30))
		}
		runs = append(runs, foldNumbers(match.Compile(ruleList), FoldOptions{}, numbers...))
	}
	trimmed := trimWithBands(t, sampleRuns(t, runs, ruleList[0].Query.Quantiles), runs)
	if actual, limit := trimmed[1].Table.MemoryBytes(), 19*len(runs[0])/10; actual > limit {
		t.Errorf("the trimmed run has %d bytes, expected at most %d", actual, limit)
	}
}

func TestSelectedQuantilesEqualMergedOnes(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		ruleList := parseRules(t, "quantile_over_time(span.v, "+[]string{"0.5", "0.99, 0, 1", "0.5, 0.500000001, 0.25, 0.75"}[seed%3]+")")
		program, findRule := match.Compile(ruleList), makeRuleFinder(ruleList)
		generators := random.Perm(len(quantileInputGenerators))[:1+random.IntN(3)]
		var runs [][]byte
		for range 1 + random.IntN(5) {
			numbers := make([]traceql.Number, 1+random.IntN(4000))
			for index := range numbers {
				numbers[index] = quantileInputGenerators[generators[random.IntN(len(generators))]](random)
			}
			if random.IntN(40) == 0 {
				numbers[0] = traceql.MakeInteger(new(big.Int).Lsh(big.NewInt(3), 70))
			}
			runs = append(runs, foldNumbers(program, FoldOptions{}, numbers...))
		}
		expected, err := WriteRun(FinalizeRows(MergeRows(scanRuns(t, runs...)), findRule))
		requireNoError(t, err)
		for name, rows := range map[string]sortedtable.Iterator{
			"MergeAndFinalizeRows": MergeAndFinalizeRows(scanRuns(t, runs...), findRule),
			"FinalizeResiduals":    FinalizeResiduals(sortedtable.Merge(scanRuns(t, runs...)), ruleList[0]),
			"TrimRows":             FinalizeResiduals(trimRuns(t, runs, ruleList[0].Query.Quantiles), ruleList[0]),
		} {
			actual, err := WriteRun(rows)
			requireNoError(t, err)
			requireEqual(t, fmt.Sprint(name, " for seed ", seed), actual, expected)
		}
	}
}

// The inputs are random bytes, so they include overlong varints, overflows and truncated entries.
func TestIndexedMultisetAgreesWithReader(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		data, zeroPercent, longPercent := make([]byte, 1+random.IntN(700)), random.IntN(3), random.IntN(60)
		for index := range data {
			if data[index] = byte(1 + random.IntN(127)); random.IntN(100) < longPercent {
				data[index] |= 0x80
			} else if random.IntN(100) < zeroPercent {
				data[index] = 0
			}
		}
		reader, positions := multisetReader{data: data}, map[multisetPosition]bool{}
		for reader.readEntry() {
			positions[multisetPosition{offset: len(data) - len(reader.data), key: reader.entry.key, count: reader.totalCount}] = true
		}
		set, err := indexMultiset(data)
		if !errors.Is(err, reader.err) {
			t.Fatalf("data=%x: the error is %v, expected %v", data, err, reader.err)
		}
		for _, checkpoint := range set.checkpoints {
			if !positions[checkpoint] {
				t.Fatalf("data=%x: the checkpoint %+v is no position of the reader", data, checkpoint)
			}
		}
	}
}
