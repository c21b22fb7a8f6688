package traceblock

import (
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
)

func TestBuildAndMergePreserveSampleRatios(t *testing.T) {
	spans := generateSpans(2, 6000, 300, 20, nil)
	table := openBlocks(t, mergeBlocks(t, buildBlocks(t, spans, 3), nil))[0]
	spanCount := 0
	checkNoError(t, ScanTraces(table, func(id otlp.TraceID, stored []StoredSpan) error {
		for _, span := range stored {
			var expected float32
			if spanCount++; span.Reason == ReasonSample || span.Reason == ReasonMissingCollector {
				expected = testSpan{traceID: id}.computeSampleRatio()
			}
			if span.SampleRatio != expected {
				t.Fatalf("a span of trace %s with the reason %s has the ratio %v, expected %v", id, span.Reason, span.SampleRatio, expected)
			}
		}
		return nil
	}))
	if spanCount != len(spans) {
		t.Errorf("the block has %d spans, expected %d", spanCount, len(spans))
	}
}

func TestComputeWeight(t *testing.T) {
	for _, test := range []struct {
		reason   Reason
		ratio    float32
		expected float64
	}{
		{ReasonError, 0, 1}, {ReasonRule, 0, 1}, {ReasonSample, 1, 1}, {ReasonSample, 0.1, 10}, {ReasonSample, 0.001, 1000},
		{ReasonSample, 0, 4}, {ReasonCardinality, 0, 0}, {ReasonOutOfWindow, 0, 0}, {ReasonMissingCollector, 0, 0}, {ReasonMissingCollector, 0.1, 10},
	} {
		if actual := test.reason.ComputeWeight(test.ratio, 0.25); actual != test.expected {
			t.Errorf("the weight for the reason %s and the ratio %v is %v, expected %v", test.reason, test.ratio, actual, test.expected)
		}
	}
}
