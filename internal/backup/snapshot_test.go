package backup

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// Otherwise the restored archive would expire before the blocks of its traces.
func TestBackwardClockStepDoesNotDateConvertedLogEarlier(t *testing.T) {
	const logName, storageTime, clusterTime = "log.0.a", 9000, 5000
	snapshot := &state.Snapshot{
		Objects: []*state.Object{{Name: logName}}, Cursors: state.Cursors{Compact: []state.CompactCursor{{}}},
	}
	snapshot.Coordinator.ClusterTime, snapshot.Coordinator.RetentionClocks.Traces.Offset = clusterTime, storageTime
	var request api.BackupRequest
	for _, collection := range []state.Collection{state.CollectionArchive, state.CollectionFolded} {
		hash := xxh3.HashString(logName + logName + logConversionVersion)
		name := state.FormatObjectName(collection.SelectPartition(0), state.Guard{Record: "log"}, hash)
		request.PresentObjects = append(request.PresentObjects, name)
	}
	writer := snapshotWriter{isPresent: newPresenceTest(request)}
	otlptest.CheckNoError(t, writer.addLoggedTraces(snapshot, 0))
	var entries []Entry
	otlptest.CheckNoError(t, json.Unmarshal(slices.Concat([]byte("["), writer.encoder.pending, []byte("]")), &entries))
	var actual []int64
	for _, entry := range entries {
		actual = append(actual, entry.MinTime, entry.MaxTime)
	}
	if expected := []int64{clusterTime, storageTime, clusterTime, storageTime}; !slices.Equal(actual, expected) {
		t.Errorf("the time bounds are %v, expected %v", actual, expected)
	}
}

func TestRestoreKeepsIntactRangesOfLoss(t *testing.T) {
	manifest := &Manifest{Losses: []*state.Loss{{Start: 60, End: 480, IntactRanges: [][2]int64{{120, 240}, {300, 420}}}}}
	for firstWindow, expected := range map[int64]string{600: "480 [[120 240] [300 420]]", 360: "300 [[120 240]]"} {
		loss, err := state.Decode[state.Loss](meta.Entry{Value: listLossWrites(manifest, firstWindow)[0].Value})
		otlptest.CheckNoError(t, err)
		if actual := fmt.Sprint(loss.End, loss.IntactRanges); actual != expected {
			t.Errorf("firstWindow=%d: the end and intact ranges are %s, expected %s", firstWindow, actual, expected)
		}
	}
}

func TestRestoreKeepsLossOfRulesAcrossSpans(t *testing.T) {
	for _, firstWindow := range []int64{480, 1800} {
		manifest := &Manifest{Losses: []*state.Loss{{Cause: state.LossOfObjects, JoinStart: 120, Start: 600, End: 1200}}}
		loss, err := state.Decode[state.Loss](meta.Entry{Value: listLossWrites(manifest, firstWindow)[0].Value})
		if err != nil {
			t.Fatal(err)
		}
		snapshot := &state.Snapshot{Losses: []*state.Loss{loss}}
		if snapshot.HasLossNear(60, 120, 60) || !snapshot.HasLossNear(120, 180, 60) {
			t.Errorf("firstWindow=%d: the restored loss is %+v, expected that it affects rules across spans from window 120", firstWindow, loss)
		}
	}
}
