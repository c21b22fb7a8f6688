package export

import (
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestRecheckRepeatsAnOldSpanOnlyIfItWasOutOfWindow(t *testing.T) {
	status := api.Trace{Status: api.TraceComplete, KeepReason: traceblock.ReasonError.String()}
	for reason, expected := range map[traceblock.Reason]int{traceblock.ReasonError: 0, traceblock.ReasonOutOfWindow: 1} {
		actual := 0
		encoder := traceEncoder{visit: func(_ itemKey, _ []byte, spanCount int) error {
			actual += spanCount
			return nil
		}}
		spans := []traceblock.StoredSpan{{Envelope: &otlp.Envelope{}, Reason: reason, WindowStart: 100}}
		otlptest.CheckNoError(t, encoder.repeatStatus(status, spans, 1000))
		if actual != expected {
			t.Errorf("reason=%s: %d spans are repeated, expected %d", reason, actual, expected)
		}
	}
}
