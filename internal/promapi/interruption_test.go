package promapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/query"
	"github.com/spanfold/spanfold/internal/state"
)

func TestStallLastsUntilRetriesAreMerged(t *testing.T) {
	for mergedTime, expectedStatus := range map[int64]int{1220: http.StatusServiceUnavailable, 1240: http.StatusOK} {
		hasRow := func(windowEnd int64) bool { return windowEnd <= 900 }
		source := makeResults(t, 1, hasRow, makePeriod(t, countFunction, 60, 0, secondsPerDay))
		cursor := state.Cursor{SealedBefore: midnight + 300}
		cursor.CoveredTime = midnight + mergedTime
		source.Coverage = query.NewCoverage(&state.Snapshot{
			Settings:    state.Settings{Window: time.Minute, Hold: state.DefaultHold, FlushInterval: 10 * time.Second},
			Cursors:     map[state.Kind][]state.Cursor{state.KindMerge: {cursor}},
			Coordinator: state.Coordinator{InterruptedFrom: midnight + 900, InterruptedUntil: midnight + 1230},
		}, midnight+mergedTime+35)
		checkResponse(t, newTestHandler(source, defaultLimits),
			formatInstantQuery("sum(rate(calls_total[1m])) > 0", mergedTime+35), expectedStatus, `"status"`)
	}
}
