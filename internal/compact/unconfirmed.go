package compact

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
)

// isConfirmed reports whether decidedCut holds every error that can keep the spans of an unconfirmed release.
// Until then no single span expires, because promise P2 may need it.
func isConfirmed(snapshot *state.Snapshot, decidedCut int64) bool {
	return decidedCut >= snapshot.Coordinator.ConfirmingCut || failpoint.HasDefect(failpoint.ExpireUnconfirmedSpans)
}

// readConfirmedSummary fails if this worker's memory of the partition is older than the snapshot's ConfirmingCut.
func readConfirmedSummary(readSummary decide.SummaryReader, snapshot *state.Snapshot, id otlp.TraceID) (decide.Summary, error) {
	summary, err := readSummary(id, snapshot.Coordinator.ReleasedCut)
	if err == nil && !isConfirmed(snapshot, summary.DecidedCut) {
		err = fmt.Errorf("decide is at cut %d, expected %d", summary.DecidedCut, snapshot.Coordinator.ConfirmingCut)
	}
	return summary, err
}
