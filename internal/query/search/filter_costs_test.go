package search

import (
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestShortRangeAvoidsNearBlocksUnlessFilterIsSelective(t *testing.T) {
	const allSpansCost = 100
	for _, text := range []string{`{ rootServiceName = "shop" && traceDuration > 1s }`, `{ trace:errorCount > 3 }`, `{ name = "a" } > {} | count() > 4`} {
		search, err := ParseSearch(text)
		otlptest.CheckNoError(t, err)
		if count := len(listTraceConditions(search)); count != 2 {
			t.Errorf("%s has %d conditions, expected its filter and all spans", text, count)
		}
		for _, test := range []struct {
			costs      []float64
			nearRatio  float64
			isIndirect bool
		}{{[]float64{50, allSpansCost}, 30, false}, {[]float64{50, allSpansCost}, 0.25, true}, {[]float64{1, allSpansCost}, 30, true}, {nil, 30, true}} {
			if selected := selectTraceCondition(search, test.costs, test.nearRatio); selected.IsIndirect != test.isIndirect {
				t.Errorf("%s with costs=%v nearRatio=%g: IsIndirect is %t, expected %t", text, test.costs, test.nearRatio, selected.IsIndirect, test.isIndirect)
			}
		}
	}
}
