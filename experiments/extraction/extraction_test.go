package extraction

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/spanfold/spanfold/experiments/fixture"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

var designNames = []string{"rescan", "inputs", "matches", "uncompressed", "stale"}

// newPipeline returns both steps of a design. In "stale", ingest has a rule set that reduce has replaced.
func newPipeline(name string, program *match.Program) (*Ingester, *Reducer) {
	design := Design{Extractor: NewMatchExtractor(program), IsCompressed: name != "uncompressed"}
	switch name {
	case "rescan":
		design = Design{}
	case "inputs":
		design.Extractor = NewInputExtractor(program)
	}
	ingester := &Ingester{Design: design}
	if name == "stale" {
		ingester.Extractor, ingester.RuleSetID = NewMatchExtractor(match.Compile(slices.Delete(slices.Clone(program.Rules()), 10, 11))), 1
	}
	return ingester, NewReducer(design, program)
}

type traffic struct {
	requests, records                     [][]byte
	verdicts                              [][]bool
	spanCount, keptCount, keptRecordCount float64
}

func generateTraffic(tb testing.TB, config workload.Config, spanCount int) *traffic {
	requests := fixture.GenerateRequests(tb, config, spanCount)
	input := &traffic{requests: requests, records: make([][]byte, len(requests)), verdicts: make([][]bool, len(requests))}
	errorTraces := fixture.FindErrorTraces(tb, fixture.GenerateRequests(tb, config, 2*spanCount)) // The hold sees later spans.
	for index := range requests {
		fixture.VisitSpans(tb, requests[index:index+1], func(span *otlp.Span) {
			input.verdicts[index] = append(input.verdicts[index], errorTraces[span.TraceID])
			if input.spanCount++; errorTraces[span.TraceID] {
				input.keptCount++
			}
		})
		if slices.Contains(input.verdicts[index], true) {
			input.keptRecordCount++
		}
	}
	return input
}

func (input *traffic) ingestRequests(tb testing.TB, ingester *Ingester) (byteCount int) {
	for index, request := range input.requests {
		record, err := ingester.AppendRecord(input.records[index][:0], request)
		fixture.RequireNoError(tb, err)
		input.records[index], byteCount = record, byteCount+len(record)
	}
	return byteCount
}

func (input *traffic) reduceRecords(tb testing.TB, reducer *Reducer) (runsAndBlocks [2]any) {
	for index, record := range input.records {
		fixture.RequireNoError(tb, reducer.AddRecord(record, input.verdicts[index]))
	}
	runs, blocks := reducer.Flush()
	return [2]any{runs, blocks}
}

func TestDesignsProduceEqualOutput(t *testing.T) {
	config := workload.NewDefaultConfig()
	program, input := fixture.CompileRecordingRules(t, config), generateTraffic(t, config, 4000)
	if input.keptCount == 0 {
		t.Fatal("the traffic has no kept span")
	}
	var expected [2]any
	for _, name := range designNames {
		ingester, reducer := newPipeline(name, program)
		input.ingestRequests(t, ingester)
		if actual := input.reduceRecords(t, reducer); name == "rescan" {
			expected = actual
		} else if !reflect.DeepEqual(actual, expected) {
			t.Errorf("design=%s: the runs or blocks differ from those of rescan", name)
		}
	}
}

func BenchmarkExtraction(b *testing.B) {
	config := workload.NewDefaultConfig()
	program := fixture.CompileRecordingRules(b, config)
	for _, variant := range []struct {
		name            string
		errorTraceShare float64
		spanBytes       int
		designNames     []string
	}{{"default", 0.1, 550, designNames}, {"errors1", 0.01, 550, designNames[:3]}, {"bytes1100", 0.1, 1100, designNames[:3]}} {
		config.ErrorTraceShare, config.SpanBytes = variant.errorTraceShare, variant.spanBytes
		input := generateTraffic(b, config, 100_000)
		b.Run(variant.name+"/scan_only", input.measureSecondScan)
		for _, name := range variant.designNames {
			b.Run(variant.name+"/"+name, func(b *testing.B) { input.measureDesign(b, name, program) })
		}
	}
}

func (input *traffic) measureDesign(b *testing.B, name string, program *match.Program) {
	ingester, reducer := newPipeline(name, program)
	byteCount := input.ingestRequests(b, ingester)
	input.reduceRecords(b, reducer)
	var ingestTime time.Duration
	for b.Loop() {
		start := b.Elapsed()
		input.ingestRequests(b, ingester)
		ingestTime += b.Elapsed() - start
		input.reduceRecords(b, reducer)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(ingestTime)/float64(b.N)/input.spanCount, "ingest-ns/span")
	b.ReportMetric(float64(byteCount)/input.spanCount, "record-B/span")
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/input.spanCount, "total-ns/span")
}

// measureSecondScan times decompression and scanning, the upper bound of what extraction can save.
func (input *traffic) measureSecondScan(b *testing.B) {
	var compressed [][]byte
	for _, request := range input.requests {
		compressed = append(compressed, s2.Encode(nil, request))
	}
	var scanner otlp.Scanner
	var request []byte
	var err error
	for b.Loop() {
		for _, data := range compressed {
			request, err = s2.Decode(request, data)
			fixture.RequireNoError(b, err)
			fixture.RequireNoError(b, scanner.Scan(request, func(*otlp.Span) error { return nil }))
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100*input.keptRecordCount/float64(len(compressed)), "kept-records-%")
	b.ReportMetric(100*input.keptCount/input.spanCount, "kept-spans-%")
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/input.spanCount, "total-ns/span")
}
