package query

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestSampledTracePendingInBackupIsNotCalledExpired(t *testing.T) {
	snapshot := &state.Snapshot{
		Settings: state.Settings{SampleRatio: 1, PartitionCount: 1},
		Cursors:  map[state.Kind][]state.Cursor{state.KindStore: {{Watermark: state.Watermark{Cut: decide.RestoredCut}}}},
	}
	summary := decide.Summary{LastCut: decide.RestoredCut, SpanCount: 2, KeepReason: traceblock.ReasonSample, WasPendingInBackup: true}
	actual := computeStatus(snapshot, otlp.TraceID{1}, summary, storedTrace{admittedCount: 1}).Reasons
	if expected := []string{api.ReasonBackupGap}; !slices.Equal(actual, expected) {
		t.Errorf("the reasons are %v, expected %v", actual, expected)
	}
}
