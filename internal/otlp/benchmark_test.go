package otlp_test

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// BenchmarkCapture processes the 64,151 spans of an OpenTelemetry Demo capture.
func BenchmarkCapture(b *testing.B) {
	var requests, jsonRequests [][]byte
	var spanCount int64
	otlptest.CheckNoError(b, otlpfile.ReadFile(otlptest.FindSample(b, "../..", "otel-demo-2024-12.otlp.pb.zst"), func(request []byte) error {
		text, err := otlp.ConvertProtoToJSON(request)
		requests, jsonRequests = append(requests, request), append(jsonRequests, text)
		spanCount += otlp.CountSpans(request)
		return err
	}))
	runBenchmark := func(name string, inputs [][]byte, process func(input []byte) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				for _, input := range inputs {
					if err := process(input); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(int64(b.N)*spanCount), "ns/span")
		})
	}
	var scanner otlp.Scanner
	runBenchmark("Scan", requests, func(input []byte) error { return scanner.Scan(input, ignoreSpan) })
	runBenchmark("Validate", requests, func(input []byte) error { return scanner.Validate(input, ignoreSpan) })
	runBenchmark("JSONToProto", jsonRequests, discardResult(otlp.ConvertJSONToProto))
	runBenchmark("ProtoToJSON", requests, discardResult(otlp.ConvertProtoToJSON))
	runBenchmark("PdataProto", requests, discardResult(new(ptrace.ProtoUnmarshaler).UnmarshalTraces))
	runBenchmark("PdataJSON", jsonRequests, discardResult(new(ptrace.JSONUnmarshaler).UnmarshalTraces))
}

func discardResult[T any](convert func([]byte) (T, error)) func([]byte) error {
	return func(input []byte) error {
		_, err := convert(input)
		return err
	}
}
