package decide

import (
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestLegacyRowHasTheDecisionOfItsOwnCluster(t *testing.T) {
	id := otlp.TraceID{1}
	writer := NewArchiveWriter()
	writer.Add(id[:], codec.AppendVarints([]byte{1}, 0, 3, 1_800_000_000, 7)) // Flags, span count, first seen, last cut.
	legacy := writer.Finish()
	for _, initialRatio := range []float64{0, 1} {
		restored, err := ConvertRestoredArchive(legacy, 7, initialRatio)
		otlptest.CheckNoError(t, err)
		// A further restore finds the stored decision, and ignores the ratio.
		restored, err = ConvertRestoredArchive(restored, 7, 1-initialRatio)
		otlptest.CheckNoError(t, err)
		var rows []StoredState
		otlptest.CheckNoError(t, ScanArchive(restored, func(row StoredState) { rows = append(rows, row) }))
		if len(rows) != 1 || rows[0].SampleRatio != float32(initialRatio) || rows[0].SpanCount != 3 {
			t.Errorf("the rows are %+v, expected one with 3 spans and the ratio %v", rows, initialRatio)
		}
	}
}
