package aggregate

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

var edgeNumbers = []traceql.Number{
	makeInteger(0), makeInteger(math.MaxInt64), makeInteger(math.MinInt64), makeInteger(1<<53 + 1),
	makeFloat(math.Copysign(0, -1)), makeFloat(1 << 53), makeFloat(1 << 63), makeFloat(-1 << 63), makeFloat(2.5),
	makeFloat(math.MaxFloat64), makeFloat(-math.MaxFloat64), makeFloat(0x1p-1022),
	makeFloat(math.SmallestNonzeroFloat64), makeFloat(-math.SmallestNonzeroFloat64),
}

var numberGenerators = []func(*rand.Rand) traceql.Number{
	func(random *rand.Rand) traceql.Number { return makeInteger(random.Int64N(9) - 4) },
	func(random *rand.Rand) traceql.Number { return makeInteger(int64(random.Uint64()) >> random.IntN(64)) },
	func(random *rand.Rand) traceql.Number { return makeFloat(float64(random.IntN(17)-8) / 2) },
	func(random *rand.Rand) traceql.Number { return makeFloat(random.NormFloat64() * 100) },
	func(random *rand.Rand) traceql.Number {
		return makeFloat(math.Ldexp(float64(random.IntN(3)-1), random.IntN(140)-70))
	},
	func(random *rand.Rand) traceql.Number {
		return makeFloat(math.Ldexp(random.Float64()-0.5, random.IntN(2100)-1075))
	},
	func(random *rand.Rand) traceql.Number { return edgeNumbers[random.IntN(len(edgeNumbers))] },
	func(random *rand.Rand) traceql.Number { return makeFloat(math.Inf(random.IntN(4) - 1)) },
	generateDuration,
	generateWideInteger,
}

// generateWideInteger favors integers near a power of two, and sometimes returns the float64 nearest to one.
func generateWideInteger(random *rand.Rand) traceql.Number {
	integer := new(big.Int).Lsh(big.NewInt(2*random.Int64N(2)-1), []uint{63, 63, 64, 128, 1023}[random.IntN(5)])
	offset := []int64{-1, 0, 1, int64(random.Uint64()) >> random.IntN(64)}[random.IntN(4)]
	number := traceql.MakeInteger(integer.Add(integer, big.NewInt(offset)))
	if random.IntN(20) == 0 {
		return number.RoundWide()
	}
	return number
}

func generateDuration(random *rand.Rand) traceql.Number {
	return makeInteger(int64(math.Exp(16 + random.NormFloat64())))
}

// generateText favors shared prefixes and zero bytes, which are the edge cases of the key sort.
func generateText(random *rand.Rand) string {
	text := []byte(strings.Repeat("p", []int{0, 0, 5, 12, 150}[random.IntN(5)]))
	for range random.IntN(5) {
		text = append(text, "\x00a\xff"[random.IntN(3)])
	}
	return string(text)
}

func TestRandomSplitsMatchOracle(t *testing.T) {
	program := match.Compile(parseRules(t, allFunctions...))
	wholeTable, splitTable := NewTable(), NewTable()
	for seed := range uint64(300) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			spans := generateSpans(random, len(program.Rules()))
			for _, span := range spans {
				wholeTable.Fold(program, 0, span.matches, span.options)
			}
			expectedRun := wholeTable.Flush(1)[0].Data

			random.Shuffle(len(spans), func(left, right int) { spans[left], spans[right] = spans[right], spans[left] })
			var runs [][]byte
			meanSpansPerFlush := 1 + len(spans)/(1<<random.IntN(6))
			for index, span := range spans {
				splitTable.Fold(program, 0, span.matches, span.options)
				if index == len(spans)-1 || random.IntN(meanSpansPerFlush) == 0 {
					for _, run := range splitTable.Flush(1 + random.IntN(3)) {
						runs = append(runs, run.Data)
					}
				}
			}
			for len(runs) > 1 {
				random.Shuffle(len(runs), func(left, right int) { runs[left], runs[right] = runs[right], runs[left] })
				start := random.IntN(len(runs))
				runs = append(runs[:start], mergeRuns(t, runs[start:]...))
			}
			checkAgainstOracle(t, program, spans, runs[0])
			requireEqual(t, "merged run", runs[0], expectedRun)
		})
	}
}

type testSpan struct {
	matches []match.Match
	options FoldOptions
}

func generateSpans(random *rand.Rand, ruleCount int) []testSpan {
	generatorIndexes := random.Perm(len(numberGenerators))[:1+random.IntN(3)]
	labels := make([]string, 1<<(2*random.IntN(4)))
	for index := range labels {
		labels[index] = generateText(random)
	}
	spans := make([]testSpan, 1+random.IntN(2<<random.IntN(11)))
	for index := range spans {
		input := match.Match{
			GroupKey: makeGroupKey(labels[random.IntN(len(labels))]),
			Number:   numberGenerators[generatorIndexes[random.IntN(len(generatorIndexes))]](random),
			Text:     []byte(generateText(random)),
		}
		for input.RuleIndex = range ruleCount {
			spans[index].matches = append(spans[index].matches, input)
		}
		if random.IntN(8) == 0 {
			spans[index].options = FoldOptions{Exemplar: &otlp.TraceID{byte(index), 1}, ExemplarIsError: random.IntN(4) == 0}
		}
	}
	return spans
}

func checkAgainstOracle(t *testing.T, program *match.Program, spans []testSpan, run []byte) {
	t.Helper()
	inputsByLabel := map[string][]match.Match{}
	for _, span := range spans {
		label := match.DecodeGroupKey(span.matches[0].GroupKey)[0]
		inputsByLabel[label] = append(inputsByLabel[label], span.matches[0])
	}
	expected := map[[2]string]api.Result{}
	for _, rule := range program.Rules() {
		for label, inputs := range inputsByLabel {
			expected[[2]string{rule.Name, label}] = computeExpectedResult(rule, label, inputs)
		}
	}
	results, err := computeResults(program.Rules(), scanRuns(t, run))
	requireNoError(t, err)
	requireEqual(t, "row count", len(results), len(expected))
	for _, actual := range results {
		actual.ExemplarTraceID = "" // See TestExemplarPreference.
		requireEqual(t, "result", actual, expected[[2]string{actual.Rule, actual.Group["span.label"]}])
	}
}

// aggregateNumbers folds each number into its own run, and returns the result of merging them.
func aggregateNumbers(t *testing.T, function string, numbers ...traceql.Number) api.Result {
	t.Helper()
	program := match.Compile(parseRules(t, function))
	runs := make([][]byte, len(numbers))
	for index, number := range numbers {
		runs[index] = foldNumbers(program, FoldOptions{}, number)
	}
	requireEqual(t, "merged run", mergeRuns(t, runs...), foldNumbers(program, FoldOptions{}, numbers...))
	results, err := computeResults(program.Rules(), scanRuns(t, runs...))
	requireNoError(t, err)
	return results[0]
}

func parseNumbers(t *testing.T, text string) (numbers []traceql.Number) {
	t.Helper()
	for field := range strings.FieldsSeq(text) {
		if integer, err := strconv.ParseInt(field, 10, 64); err == nil {
			numbers = append(numbers, makeInteger(integer))
			continue
		}
		float, err := strconv.ParseFloat(field, 64)
		requireNoError(t, err)
		numbers = append(numbers, makeFloat(float))
	}
	return numbers
}

func TestEdgeValues(t *testing.T) {
	for _, testCase := range []struct{ function, inputs, expected string }{
		{"sum", "9223372036854775807 9223372036854775807 3", "18446744073709551617"},
		{"sum", "-9223372036854775808 -9223372036854775808", "-18446744073709551616"},
		{"sum", "9007199254740993 0.0", "9007199254740992"},
		{"sum", "9007199254740993 5e-324", "9007199254740994"},
		{"sum", "1e308 1e308 0.5 -1e308 -1e308", "0.5"},
		{"sum", "1e300 1e-300 -1e300 -1e-300", "0"},
		{"sum", "0.1 0.2 0.3", "0.6"},
		{"sum", "1e308 1e308", "+Inf"},
		{"sum", "-Inf 1", "-Inf"},
		{"sum", "+Inf -Inf", "NaN"},
		{"avg", "1e308 1e308", "1" + strings.Repeat("0", 308)},
		{"avg", "1 2", "1.5"},
		{"min", "-0.0 0", "0"},
		{"min", "9223372036854775808.0 9223372036854775807", "9223372036854775807"},
		{"max", "9007199254740992.0 9007199254740993", "9007199254740993"},
		{"count_distinct", "1 1.0 2", "2"},
	} {
		actual := aggregateNumbers(t, testCase.function+"_over_time(span.v)", parseNumbers(t, testCase.inputs)...)
		requireEqual(t, testCase.function+" of "+testCase.inputs, actual.Value, testCase.expected)
	}
}

func TestQuantileRankIsExact(t *testing.T) {
	numbers := make([]traceql.Number, 100)
	for index := range numbers {
		numbers[index] = makeInteger(int64(index + 1))
	}
	// In float64 arithmetic, ceil(0.07 * 100) is 8.
	actual := aggregateNumbers(t, "quantile_over_time(span.v, 0.07, 0, 1)", numbers...)
	requireEqual(t, "quantiles", actual.Quantiles, map[string]string{"0.07": "7", "0": "1", "1": "100"})
}

func TestNativeHistogramBoundaries(t *testing.T) {
	numbers := parseNumbers(t, "-Inf -1 -5e-324 -0.0 0 5e-324 1 1.0000000000000002 2 1.7976931348623157e308 +Inf")
	actual := aggregateNumbers(t, "histogram_over_time(span.v)", numbers...)
	requireEqual(t, "counts", actual.Buckets, []uint64{1, 1, 1, 2, 1, 1, 1, 1, 1, 1})
	requireEqual(t, "signs and indexes", fmt.Sprint(actual.NativeBuckets), "[{-1 8193} {-1 0} {-1 -8592} {0 0} {1 -8592} {1 0} {1 1} {1 8} {1 8192}]")
}

// generateQuantileRuns returns runs with one row each, and all their values.
func generateQuantileRuns(program *match.Program, runCount, valuesPerRun int) (runs [][]byte, values []int64) {
	random, table := rand.New(rand.NewPCG(1, 0)), NewTable()
	matches := []match.Match{{GroupKey: makeGroupKey("")}}
	for range runCount {
		for range valuesPerRun {
			matches[0].Number = generateDuration(random)
			values = append(values, matches[0].Number.Int)
			table.Fold(program, 0, matches, FoldOptions{})
		}
		runs = append(runs, table.Flush(1)[0].Data)
	}
	return runs, values
}

func TestLargeQuantileRowFromManyInputs(t *testing.T) {
	program := match.Compile(parseRules(t, "quantile_over_time(duration, 0.5, 0.999)"))
	runs, values := generateQuantileRuns(program, 600, 4000)
	results, err := computeResults(program.Rules(), scanRuns(t, runs...))
	requireNoError(t, err)
	slices.Sort(values)
	requireEqual(t, "count", results[0].Count, 2_400_000)
	requireEqual(t, "quantiles", results[0].Quantiles, map[string]string{
		"0.5": strconv.FormatInt(values[1_200_000-1], 10), "0.999": strconv.FormatInt(values[2_397_600-1], 10),
	})
}
