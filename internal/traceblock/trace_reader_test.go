package traceblock

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// Traces continue across row groups, and each is read twice, as an evaluator does.
func TestTraceReaderEqualsLookup(t *testing.T) {
	spans := generateSpans(12, 3000, 40, 100, nil)
	runInOrder := func(count int, read func(int) error) (err error) {
		for index := 0; index < count && err == nil; index++ {
			err = read(index)
		}
		return err
	}
	for _, block := range [][]byte{buildBlock(t, buildItems(t, spans, 2)...), buildLegacyBlock(spans)} {
		table, err := sortedtable.OpenBytes(block)
		if err != nil {
			t.Fatal(err)
		}
		reader := NewTraceReader(table, fullProjection, runInOrder)
		defer reader.Release()
		err = ScanTraces(table, func(id otlp.TraceID, stored []StoredSpan) error {
			var expected []uint64
			var span otlp.Span
			for _, source := range slices.Concat(stored, stored) {
				if err := span.Decode(source.Encoded); err != nil {
					return err
				}
				expected = append(expected, span.ComputeIdentity()+uint64(len(span.Attributes)))
			}
			var actual []uint64
			for range 2 {
				err := reader.VisitTrace(id, func(cursor *Cursor) error {
					actual = append(actual, cursor.LoadSpan().ComputeIdentity()+uint64(len(cursor.LoadSpan().Attributes)))
					return nil
				})
				if err != nil {
					return err
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("trace %s has %d spans, which differ from the expected %d", id, len(actual), len(expected))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
