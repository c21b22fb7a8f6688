package search

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/searchtest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const testEndMillis = 1_800_000_000_000

// scanAggregation passes the job's tally through its encoding.
func scanAggregation(tb testing.TB, aggregation *traceql.Aggregation, parameters metricsParameters, tables []*sortedtable.Reader) *tracemetrics.Tally {
	parameters.Query = aggregation.Text
	times := TimeRange{Start: parameters.Grid.StartMillis / 1000, End: parameters.Grid.EndMillis / 1000}
	scanner, err := newMetricsScanner(parameters, times)
	otlptest.CheckNoError(tb, err)
	scanTables(tb, scanner, times, tables)
	tally := tracemetrics.NewTally(aggregation, parameters.MayBeExact)
	otlptest.CheckNoError(tb, tally.AddEncoded(scanner.getResult(), parameters.Grid))
	return tally
}

func aggregateTables(tb testing.TB, text string, grid tracemetrics.Grid, sampleWeight float64, tables []*sortedtable.Reader) []tracemetrics.Series {
	expression, err := ParseMetrics(text)
	otlptest.CheckNoError(tb, err)
	results := map[*traceql.Aggregation][]tracemetrics.Series{}
	for _, aggregation := range traceql.ListAggregations(expression) {
		tally := scanAggregation(tb, aggregation, metricsParameters{Grid: grid, MayBeExact: sampleWeight == 1}, tables)
		results[aggregation], _, err = tally.BuildSeries(grid, sampleWeight)
		otlptest.CheckNoError(tb, err)
	}
	return tracemetrics.Evaluate(expression, results, grid)
}

// indexPoints returns the present points by searchtest.FormatKey.
func indexPoints(series []tracemetrics.Series, grid tracemetrics.Grid) map[string]tracemetrics.Point {
	points := map[string]tracemetrics.Point{}
	for _, source := range series {
		var labels []string
		for _, label := range source.Labels {
			labels = append(labels, label.Key+"="+label.Text)
		}
		for step, point := range source.Points {
			if !point.IsAbsent() {
				points[searchtest.FormatKey(labels, grid.FindTimestamp(step))] = point
			}
		}
	}
	return points
}

func TestRandomMetricsEqualReference(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	parts := searchtest.GenerateTraces(random, 200, 3, time.UnixMilli(testEndMillis+200))
	tables, traces := storeParts(t, parts), slices.Collect(maps.Values(searchtest.GroupTraces(parts)))
	grid, valueCount := tracemetrics.NewGrid(testEndMillis-2000, testEndMillis, 250), 0
	for range 250 {
		query, actual := searchtest.GenerateMetricsQuery(random), searchtest.Results{}
		for key, point := range indexPoints(aggregateTables(t, query.Text, grid, 1, tables), grid) {
			if actual[key] = point.Value; point.Margin != 0 {
				t.Fatalf("%s: the margin of %s is %v, expected 0", query.Text, key, point.Margin)
			}
		}
		expected := query.Evaluate(traces, grid.StartMillis, grid.EndMillis, grid.StepMillis)
		if difference := actual.FindDifference(expected); difference != "" {
			t.Fatalf("%s: %s", query.Text, difference)
		}
		valueCount += len(expected)
	}
	if valueCount < 5000 {
		t.Errorf("the queries have %d values, expected at least 5000", valueCount)
	}
}

// population holds traces whose sizes, durations and services have long tails. A trace's spans have correlated durations.
type population struct {
	batch *spanbatch.Batch
	// ratios has each trace's probability of being stored: 1 for an error, and else one of two sample ratios.
	ratios []float32
}

func generatePopulation(t *testing.T, random *rand.Rand, traceCount int) population {
	traces, services := ptrace.NewTraces(), rand.NewZipf(random, 1.5, 1, 9)
	generated := population{batch: spanbatch.NewBatch()}
	for number := range traceCount {
		resourceSpans := traces.ResourceSpans().AppendEmpty()
		service, scale := services.Uint64(), math.Exp(random.NormFloat64()*0.7)*1e7
		resourceSpans.Resource().Attributes().PutInt("service", int64(service))
		ratio := []float32{0.03, 0.1}[service%3/2]
		if random.IntN(100) == 0 {
			ratio, scale = 1, 4*scale
		}
		generated.ratios = append(generated.ratios, ratio)
		spans, end := resourceSpans.ScopeSpans().AppendEmpty().Spans(), pcommon.Timestamp(testEndMillis-1-random.Int64N(2000))*1e6
		for index := range 1 + int(math.Exp(1+0.8*random.NormFloat64())) {
			span := spans.AppendEmpty()
			span.SetTraceID(pcommon.TraceID(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(number+1)*0x9e3779b97f4a7c15), uint64(number))))
			span.SetSpanID(pcommon.SpanID{1, byte(index)})
			span.SetEndTimestamp(end)
			span.SetStartTimestamp(end - pcommon.Timestamp(scale*math.Exp(random.NormFloat64()*0.5)))
		}
	}
	otlptest.CheckNoError(t, new(otlp.Scanner).Scan(otlptest.EncodeTraces(t, traces), func(span *otlp.Span) error {
		generated.batch.AppendSpan(span)
		return nil
	}))
	return generated
}

// storeSample divides a third of the traces between two blocks. Without random it keeps every trace.
func (generated population) storeSample(t *testing.T, random *rand.Rand) (tables []*sortedtable.Reader) {
	var keptRows [2][]traceblock.KeptRow
	isStored := make([]bool, len(generated.ratios))
	for number, ratio := range generated.ratios {
		isStored[number] = random == nil || random.Float32() < ratio
	}
	for index, row := range generated.batch.Rows {
		number := int(binary.BigEndian.Uint64(row.TraceID[8:]))
		kept, part := traceblock.KeptRow{RowIndex: uint32(index), Reason: traceblock.ReasonRule}, []int{0, 1, index % 2}[number%3]
		if ratio := generated.ratios[number]; ratio < 1 && random != nil {
			kept.Reason, kept.SampleRatio = traceblock.ReasonSample, ratio
		}
		if !isStored[number] && index%500 == 0 { // A single span must not count.
			kept.Reason, kept.SampleRatio = traceblock.ReasonCardinality, 0
		}
		if isStored[number] || index%500 == 0 {
			keptRows[part] = append(keptRows[part], kept)
		}
	}
	for _, rows := range keptRows {
		builder := traceblock.NewBuilder(1)
		builder.AddRows(generated.batch, rows)
		block, err := traceblock.BuildBlock(builder.Finish(), func(traceblock.Reason, int64) {})
		otlptest.CheckNoError(t, err)
		tables = append(tables, openBlock(t, block))
	}
	return tables
}

// A margin claims 95%. Each value of each query is tested in every sample, from groups with hundreds of sampled traces
// to groups with none.
func TestMarginsCoverTrueValues(t *testing.T) {
	const sampleCount = 200
	random := rand.New(rand.NewPCG(4, 0))
	generated, grid := generatePopulation(t, random, 30_000), tracemetrics.NewGrid(testEndMillis-2000, testEndMillis, 1000)
	all := generated.storeSample(t, nil)
	var samples [][]*sortedtable.Reader
	for range sampleCount {
		samples = append(samples, generated.storeSample(t, random))
	}
	for _, text := range []string{
		"{} | rate()", "{} | count_over_time() by (resource.service)", "{ duration > 100ms } | count_over_time()",
		"{} | sum_over_time(duration) by (resource.service)", "{} | avg_over_time(duration) by (resource.service)",
		"{} | quantile_over_time(duration, 0.5, 0.9, 0.99) by (resource.service)", "{} | histogram_over_time(duration)",
		"{} | compare({ duration > 20ms })",
	} {
		expected := indexPoints(aggregateTables(t, text, grid, 1, all), grid)
		var totalCount, missCount float64
		missCounts, relativeErrors := map[string]int{}, []float64(nil)
		for _, tables := range samples {
			for key, point := range indexPoints(aggregateTables(t, text, grid, 1/0.03, tables), grid) {
				if math.IsNaN(point.Margin) {
					continue
				}
				relativeError := math.Abs(point.Value-expected[key].Value) / point.Margin
				if totalCount, relativeErrors = totalCount+1, append(relativeErrors, relativeError); relativeError > 1 {
					missCount, missCounts[key] = missCount+1, missCounts[key]+1
				}
			}
		}
		slices.Sort(relativeErrors)
		worstCount, usedShare := slices.Max(append(slices.Collect(maps.Values(missCounts)), 0)), relativeErrors[len(relativeErrors)*95/100]
		t.Logf("%s: %.1f%% of %.0f are covered, and %d of %d for the worst value; %.2f of the margin would suffice",
			text, 100-100*missCount/totalCount, totalCount, sampleCount-worstCount, sampleCount, usedShare)
		minMarginShare := 0.5
		if strings.Contains(text, "quantile_over_time") { // A high quantile of a small group has no margin.
			minMarginShare = 0.25
		}
		// With a probability of 5%, more than 22 misses in 200 have a probability of 0.0002.
		if missCount > 0.05*totalCount || worstCount > 22 || usedShare < 0.3 || totalCount < float64(len(expected))*sampleCount*minMarginShare {
			t.Errorf("%s: expected margins that cover 95%% of each and are not 3 times too wide", text)
		}
	}
}

func TestThinnedScanEstimatesAllRowGroups(t *testing.T) {
	generated, grid := generatePopulation(t, rand.New(rand.NewPCG(5, 0)), 50_000), tracemetrics.NewGrid(testEndMillis-2000, testEndMillis, 0)
	expression, err := ParseMetrics("{} | count_over_time()")
	otlptest.CheckNoError(t, err)
	tally := scanAggregation(t, traceql.ListAggregations(expression)[0], metricsParameters{Grid: grid, Stride: 1000}, generated.storeSample(t, nil))
	series, _, err := tally.BuildSeries(grid, 1)
	otlptest.CheckNoError(t, err)
	point, expected := series[0].Points[0], float64(len(generated.batch.Rows))
	if !tally.IsThinned || !(math.Abs(point.Value-expected) <= point.Margin) || point.Margin > expected/10 {
		t.Errorf("IsThinned is %v and the count is %+v, expected true and %v within a margin below 10%%", tally.IsThinned, point, expected)
	}
}

func TestRankingsComparisonsAndArithmetic(t *testing.T) {
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index, name := range strings.Split("aaabbc", "") {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1})
		span.SetSpanID(pcommon.SpanID{byte(index + 1)})
		span.SetName(name)
		span.SetEndTimestamp((testEndMillis - 1) * 1e6)
		span.SetStartTimestamp(span.EndTimestamp() - pcommon.Timestamp(index+1)*1e9)
	}
	tables, grid := storeParts(t, []ptrace.Traces{traces}), tracemetrics.NewGrid(testEndMillis-2000, testEndMillis, 0)
	const counts = "{} | count_over_time() by (name)"
	for text, expected := range map[string]string{
		counts + " | topk(2)":                                     "[name=a]3 [name=b]2",
		counts + " > 1 | bottomk(1) with(sample=true)":            "[name=b]2",
		counts + " != 2":                                          "[name=a]3 [name=c]1",
		"{} | max_over_time(duration) by (name) >= 5s":            "[name=b]5 [name=c]6",
		"12 / (" + counts + ") - 2 * (1 + 1)":                     "[name=a]0 [name=b]2 [name=c]8",
		"({duration > 2s} | rate()) / ({} | rate()) * 3":          "[]2",
		"(" + counts + ") / (({}) | rate())":                      "[name=a]1 [name=b]0.667 [name=c]0.333",
		"({duration < 5s} | rate() by (name)) + (" + counts + ")": "[name=a]4.5 [name=b]2.5",
		"({} | rate()) / ({false} | rate())":                      "",
		"{false} | rate()":                                        "[]0",
		"{} | histogram_over_time(duration, 1s, 4s)":              "[__bucket=+Inf]2 [__bucket=1]1 [__bucket=4]3",
		fmt.Sprintf("{name != \"c\"} | compare({}, 1, 0, %d) > 2", (testEndMillis-2500)*int64(1e6)): "[__meta_type=selection kind=unspecified]3 " +
			"[__meta_type=selection status=unset]3 [__meta_type=selection_total kind=nil]3 [__meta_type=selection_total name=nil]3 [__meta_type=selection_total status=nil]3",
	} {
		var texts []string
		for key, point := range indexPoints(aggregateTables(t, text, grid, 1, tables), grid) {
			texts = append(texts, fmt.Sprintf("%s%.3g", strings.TrimSuffix(key, fmt.Sprint(" ", testEndMillis)), point.Value))
		}
		if actual := strings.Join(slices.Sorted(slices.Values(texts)), " "); actual != expected {
			t.Errorf("%s returns %q, expected %q", text, actual, expected)
		}
	}
}

// Too many groups are an error. Too many values of a quantile or of compare() cost precision, which the result reports.
func TestMetricsLimits(t *testing.T) {
	const spanCount = 420_000
	traces := buildChain(spanCount)
	for index, span := range traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().All() {
		span.SetEndTimestamp((testEndMillis - 1) * 1e6)
		span.Attributes().PutInt("number", int64(index+1))
	}
	tables, grid := storeParts(t, []ptrace.Traces{traces}), tracemetrics.NewGrid(testEndMillis-2000, testEndMillis, 0)
	buildSeries := func(text string) (map[string]tracemetrics.Point, bool, error) {
		expression, err := ParseMetrics(text)
		otlptest.CheckNoError(t, err)
		tally := scanAggregation(t, traceql.ListAggregations(expression)[0], metricsParameters{Grid: grid, MayBeExact: true}, tables)
		series, isPrecise, err := tally.BuildSeries(grid, 1)
		return indexPoints(series, grid), isPrecise && !tally.HasUnevaluatedTrace, err
	}
	for _, text := range []string{"{} | rate() by (span.number)", "{} | count_distinct_over_time(span.number)"} {
		if _, _, err := buildSeries(text); !errors.Is(err, tracemetrics.ErrTooManyGroups) {
			t.Errorf("%s has the error %v, expected %v", text, err, tracemetrics.ErrTooManyGroups)
		}
	}
	for text, expected := range map[string]struct {
		labels []string
		value  float64
	}{
		"{} | quantile_over_time(span.number, 0.5)": {[]string{"p=0.5"}, spanCount / 2},
		"{} | compare({false})":                     {[]string{"__meta_type=baseline_total", "span.number=nil"}, spanCount},
		"{} > {} | rate()":                          {nil, 0},
	} {
		points, isPrecise, err := buildSeries(text)
		point, isPresent := points[searchtest.FormatKey(expected.labels, testEndMillis)]
		if err != nil || isPrecise || !isPresent || !(math.Abs(point.Value-expected.value) <= point.Margin) || point.Margin > expected.value/50 {
			t.Errorf("%s returns %+v, isPrecise=%v and the error %v, expected %v within 2%%", text, point, isPrecise, err, expected.value)
		}
	}
}
