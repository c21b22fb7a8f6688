package traceblock

import (
	"fmt"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/teams"
)

// buildHostBlock returns a trace with one resource per span, whose hidden attribute host rises or falls with the span ID.
func buildHostBlock(t *testing.T, spanCount, hostStep int) []byte {
	traces := ptrace.NewTraces()
	for index := range spanCount {
		resourceSpans := traces.ResourceSpans().AppendEmpty()
		resourceSpans.Resource().Attributes().PutStr("host", fmt.Sprint(5000+hostStep*index))
		span := resourceSpans.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1})
		span.SetSpanID(pcommon.SpanID{1, byte(index >> 8), byte(index)})
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	checkNoError(t, err)
	batch, builder := spanbatch.NewBatch(), NewBuilder(1)
	var rows []KeptRow
	checkNoError(t, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		rows = append(rows, KeptRow{RowIndex: uint32(len(rows)), Reason: ReasonError})
		batch.AppendSpan(span)
		return nil
	}))
	builder.AddRows(batch, rows)
	block, err := BuildBlock(builder.Finish(), func(Reason, int64) {})
	checkNoError(t, err)
	return block
}

func TestOrderOfMaskedSpansIgnoresHiddenValues(t *testing.T) {
	const spanCount = 1500
	set, err := teams.NewSet([]api.Team{{Name: "a", Selector: `{ resource.host = "other" }`}})
	checkNoError(t, err)
	for _, maxBytes := range []int{maxSortedBytes, 10_000} {
		var orders [2][]string
		for index, hostStep := range []int{1, -1} {
			finder := TraceFinder{Block: openBlocks(t, buildHostBlock(t, spanCount, hostStep))[0], Reader: set.NewReader("a")}
			checkNoError(t, finder.visitInVisibleOrder(otlp.TraceID{1}, maxBytes, func(spans []StoredSpan) error {
				for _, span := range spans {
					orders[index] = append(orders[index], string(span.Envelope.Resource)+string(span.Encoded))
				}
				return nil
			}))
			finder.Release()
		}
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(orders[0]))))
		if !slices.Equal(orders[0], orders[1]) || len(orders[0]) != spanCount || distinctCount != spanCount {
			t.Errorf("maxBytes=%d: found %d and %d spans, of which %d are distinct, expected %d in one order", maxBytes, len(orders[0]), len(orders[1]), distinctCount, spanCount)
		}
	}
}

// A scan does not sort again, and the order of the addends determines the rounding of a sum.
func TestStoredOrderIgnoresHiddenValues(t *testing.T) {
	var orders [2][]string
	for index, hostStep := range []int{1, -1} {
		built := openBlocks(t, buildHostBlock(t, 1500, hostStep))
		merged, err := Merge(built, nil)
		checkNoError(t, err)
		for _, block := range append(built, openBlocks(t, merged)...) {
			spans, err := FindTrace(block, otlp.TraceID{1})
			checkNoError(t, err)
			for _, span := range spans {
				orders[index] = append(orders[index], string(span.Encoded))
			}
		}
	}
	if len(orders[0]) != 3000 || !slices.Equal(orders[0], orders[1]) {
		t.Errorf("found %d and %d spans, expected 3000 in one order", len(orders[0]), len(orders[1]))
	}
}
