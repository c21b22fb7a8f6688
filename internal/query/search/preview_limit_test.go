package search

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestPreviewStopsAtMaxLabelBytes(t *testing.T) {
	traces := otlptest.BuildTraces(3)
	for _, span := range traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().All() {
		span.SetName(strings.Repeat("x", 4000))
	}
	table := storeRequest(t, otlptest.EncodeTraces(t, traces))
	rule := &rules.Rule{Name: "a", Expression: "{} | rate() by (name)", IntervalSeconds: 60}
	for ruleCount, expected := range map[int]bool{100: false, 9000: true} {
		scan := &blockScan{table: table, times: TimeRange{End: math.MaxInt64}, checkDeadline: func() error { return nil }}
		tally, err := new(previewScanner).scanBlock(scan, rules.EncodeSet(slices.Repeat([]*rules.Rule{rule}, ruleCount)))
		otlptest.CheckNoError(t, err)
		if tally.ExceedsLabelBytes != expected {
			t.Errorf("%d rules: ExceedsLabelBytes is %t, expected %t", ruleCount, tally.ExceedsLabelBytes, expected)
		}
	}
}
