package decide

import (
	"errors"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// logTraces adds the flags and span counts of traces in one cut, and returns the log object of that commit.
func logTraces(loaded *memory, cut uint32, lastWindow int64, traces ...traceState) []byte {
	loaded.currentCut = cut
	for _, added := range traces {
		index := loaded.touchTrace(added.id)
		loaded.traces[index].flags |= added.flags
		loaded.traces[index].spanCount += added.spanCount
	}
	encoded := loaded.encodeLog(state.FirstClusterVersion)
	loaded.addLog("log", lastWindow, loaded.changedTraces)
	loaded.markCommitted()
	return encoded
}

var (
	healthyTrace   = traceState{id: otlp.TraceID{1}, spanCount: 1}
	errorTrace     = traceState{id: otlp.TraceID{2}, spanCount: 1, flags: digest.FlagError}
	rejectedTrace  = traceState{id: otlp.TraceID{3}, flags: digest.FlagOutOfWindow}
	continuedTrace = traceState{id: otlp.TraceID{4}, spanCount: 1}
)

// newLoggedMemory returns a memory with log objects of the cuts 100 and 200. The second keeps continuedTrace.
func newLoggedMemory() (loaded *memory, logs [][]byte) {
	loaded = newMemory(&state.DecideCursor{})
	return loaded, [][]byte{
		logTraces(loaded, 100, 1000, healthyTrace, errorTrace, rejectedTrace, continuedTrace),
		logTraces(loaded, 200, 2000, traceState{id: continuedTrace.id, spanCount: 1, flags: digest.FlagError}),
	}
}

// checkConvertedTraces expects only healthyTrace in the folded index, and the given traces in the archive.
func checkConvertedTraces(t *testing.T, actual ConvertedLogs, expectedIDs ...string) {
	t.Helper()
	hash := digest.HashTrace(&healthyTrace.id)
	expectedFolded := fingerprint.Encode([]uint64{ComputeFingerprint(hash), ComputeSecondFingerprint(hash)})
	if !slices.Equal(actual.Folded, expectedFolded) {
		t.Errorf("the folded index is %x, expected %x", actual.Folded, expectedFolded)
	}
	var actualIDs []string
	addID := func(row StoredState) { actualIDs = append(actualIDs, row.TraceID) }
	otlptest.CheckNoError(t, ScanArchive(actual.Archive, addID))
	if !slices.Equal(actualIDs, expectedIDs) {
		t.Errorf("the archive has %v, expected %v", actualIDs, expectedIDs)
	}
}

func TestExpiryArchivesOrIndexesEachAdmittedTrace(t *testing.T) {
	for name, testCase := range map[string]struct {
		storedCut, closedBefore int64
		expectedLogCount        int
	}{
		"within trace_memory of storage": {105, 3000, 0},
		"window is open":                 {500, 1000, 0},
		"only the first log is due":      {150, 3000, 1},
	} {
		loaded, _ := newLoggedMemory()
		loaded.watermark.ClosedBefore = testCase.closedBefore
		plan := loaded.planExpiry(&state.Snapshot{
			Settings: state.Settings{TraceMemory: 10 * time.Second},
			Cursors:  state.Cursors{Store: []state.StoreCursor{{ConsumerCursor: state.ConsumerCursor{StepCursor: state.StepCursor{Watermark: state.Watermark{Cut: testCase.storedCut}}}}}},
		})
		if plan.logCount != testCase.expectedLogCount {
			t.Errorf("%s: %d log objects expire, expected %d", name, plan.logCount, testCase.expectedLogCount)
		}
		if plan.logCount > 0 {
			actual := ConvertedLogs{Archive: loaded.encodeArchive(plan), Folded: loaded.encodeFoldedObject(plan)}
			checkConvertedTraces(t, actual, errorTrace.id.String())
		}
	}
}

func TestBackupIndexesOnlyTracesThatAreStillNotKept(t *testing.T) {
	_, logs := newLoggedMemory()
	objects := []*state.Object{{Name: "first"}, {Name: "second"}}
	readObject := func(log *state.Object) ([]byte, error) { return logs[slices.Index(objects, log)], nil }
	actual, err := ConvertLogs(objects, state.HashRange{}, readObject, 0, CountSelection{})
	otlptest.CheckNoError(t, err)
	checkConvertedTraces(t, actual, errorTrace.id.String(), continuedTrace.id.String())
}

func TestTraceIsNotLoggedWithoutItsArchivedState(t *testing.T) {
	loaded := newMemory(&state.DecideCursor{})
	loaded.archive, loaded.currentCut = func([][]byte) ([]object.Row, error) { return nil, fs.ErrNotExist }, 1
	loaded.touchTrace(buildTraceID(1))

	environment := &state.Environment{Meta: &simulation.MetaStore{}, Scheduler: platform.NewSystemScheduler()}
	partition := &Partition{environment: environment, layout: state.Layout{1}, objects: object.NewClient(environment, nil)}
	if err := partition.prepareCommit(loaded, &state.Snapshot{}, true); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("prepareCommit returned %v, expected the failure to read the archive", err)
	}
}
