package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

var testSettings = state.Settings{
	Window: time.Minute, Hold: state.DefaultHold, FlushInterval: time.Second, TraceMemory: time.Minute,
	PartitionCount: 2,
}

func TestCheckTarget(t *testing.T) {
	for expected, modify := range map[string]func(*state.Snapshot){
		"<nil>": func(target *state.Snapshot) {
			target.Settings.Lateness, target.Settings.Hold, target.Settings.PartitionCount = time.Hour, time.Minute, 3
		},
		"overlap":                  func(target *state.Snapshot) { target.Coordinator.FirstWindow -= 60 },
		"--trace-memory=1h0m0s":    func(target *state.Snapshot) { target.Settings.TraceMemory = time.Hour },
		"cluster has --window=30s": func(target *state.Snapshot) { target.Settings.Window /= 2 },
		"clocks have jumped by 90": func(target *state.Snapshot) {
			target.Coordinator.ClockStep = &state.ClockStep{ClockTime: 90}
		},
		"already has rule set": func(target *state.Snapshot) { target.Schedule.Revision = 7 },
	} {
		target := &state.Snapshot{Settings: testSettings, Coordinator: state.Coordinator{FirstWindow: 600}}
		modify(target)
		if actual := fmt.Sprint(checkTarget(target, &restoreRecord{}, &Manifest{Settings: testSettings, SealedBefore: 600})); !strings.Contains(actual, expected) {
			t.Errorf("the error is %q, expected %q", actual, expected)
		}
	}
}

func TestDecodeManifestRejectsChanges(t *testing.T) {
	encoded := encodeManifest(&Manifest{ClusterID: "<a>", Settings: testSettings, SealedBefore: 600})
	for expected, changed := range map[string][]byte{
		"<nil>":                         encoded,
		"SHA-256":                       bytes.Replace(encoded, []byte(`"sealed_before":600`), []byte(`"sealed_before":660`), 1),
		"version is 4, expected 1 to 3": bytes.Replace(encoded, []byte(`"version":3`), []byte(`"version":4`), 1),
		"offset 100: unexpected end ":   encoded[:100],
	} {
		if _, actual := DecodeManifest(changed); !strings.Contains(fmt.Sprint(actual), expected) {
			t.Errorf("the error is %q, expected %q", actual, expected)
		}
	}
}

func TestManifestOfLaterReleaseIsNotCalledReplaceable(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, ManifestFileName), []byte(`{"version":4}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readPreviousManifest(directory); err == nil || strings.Contains(err.Error(), "delete that file") {
		t.Errorf("the error is %v, expected a refusal without advice to delete the manifest", err)
	}
}

func TestManifestVersionIsNotPartOfBackupID(t *testing.T) {
	encoded := encodeManifest(&Manifest{Settings: testSettings})
	released := bytes.Replace(encoded, []byte(`{"version":3,`), []byte(`{"version":1,`), 1)
	expected, expectedErr := DecodeManifest(encoded)
	actual, err := DecodeManifest(released)
	if expectedErr != nil || err != nil || bytes.Equal(encoded, released) || actual.ID != expected.ID {
		t.Fatalf("version 1 gives %+v, %v; version 3 gives %+v, %v", actual, err, expected, expectedErr)
	}
}

func TestRestoreOmitsWindowsThatSomePartitionHadNotSealed(t *testing.T) {
	writer := merge.NewResultsWriter()
	for _, windowEnd := range []int64{540, 600, 660} {
		writer.Add(merge.ResultKey{Version: 1, WindowEnd: windowEnd}.AppendEncoded(nil), []byte("value"))
	}
	contents := state.Contents{MinTime: 540, MaxTime: 660, RowDigest: writer.RowDigest()}
	converted, err := convertObject(state.CollectionResults, &contents, writer.Finish(), &restoreRecord{SealedBefore: 600})
	table, openErr := sortedtable.OpenBytes(converted)
	if err != nil || openErr != nil {
		t.Fatal(err, openErr)
	}
	var actual []int64
	var expectedDigest uint32
	for rows := table.Scan(nil, nil); rows.Next(); {
		actual = append(actual, merge.DecodeResultKey(rows.Key()).WindowEnd)
		expectedDigest += sortedtable.HashRow(rows.Key(), rows.Value())
	}
	if contents.RowDigest != expectedDigest {
		t.Errorf("RowDigest is %d, expected %d", contents.RowDigest, expectedDigest)
	}
	if expected := []int64{540, 600}; !slices.Equal(actual, expected) || contents.MaxTime != 600 {
		t.Errorf("the window ends are %v with MaxTime=%d, expected %v with 600", actual, contents.MaxTime, expected)
	}
}

func TestRestoreKeepsEarlierGaps(t *testing.T) {
	manifest := &Manifest{SealedBefore: 420, StoredBefore: 500, ClusterTime: 540, LastWindow: 780, Gaps: []*state.Gap{{Start: 100, End: 200}}}
	var actual []string
	for _, write := range listGapWrites(manifest, &state.Snapshot{Settings: testSettings, Coordinator: state.Coordinator{FirstWindow: 600, ClusterTime: 656}}) {
		actual = append(actual, strings.TrimPrefix(write.Key, state.RootPrefix)+" "+string(write.Value))
	}
	if expected := []string{`state/gap-0 {"start":100,"end":200}`, `state/gap-1 {"start":500,"end":660,"first_window":420,"windows_end":960,"lowest_sample_ratio":0}`}; !slices.Equal(actual, expected) {
		t.Errorf("the writes are %q, expected %q", actual, expected)
	}
}

func TestRestoredLossEndsBeforeOwnWindows(t *testing.T) {
	writes := listLossWrites(&Manifest{Losses: []*state.Loss{{Cause: state.LossOfStream, Start: 480, End: 1200}}}, 600)
	actual, err := state.Decode[state.Loss](meta.Entry{Value: writes[0].Value})
	if expected := (state.Loss{Cause: state.LossOfStream, Start: 480, End: 600}); err != nil || !reflect.DeepEqual(*actual, expected) {
		t.Errorf("the loss is %+v (%v), expected %+v", actual, err, expected)
	}
}

func TestConcurrentRestoreCannotReplaceRuleSets(t *testing.T) {
	service := &Service{Environment: &state.Environment{Meta: &simulation.MetaStore{}, Settings: testSettings}}
	snapshot, err := service.Environment.NewReader().ReadAll()
	otlptest.CheckNoError(t, err)
	first, second := &Manifest{ID: "first", Settings: testSettings}, &Manifest{ID: "second", Settings: testSettings}
	firstFence, firstErr := service.writeDefinitions(first)
	secondFence, secondErr := service.writeDefinitions(second)
	otlptest.CheckNoError(t, errors.Join(firstErr, secondErr))
	actual := service.commitReservation(snapshot, first, firstFence, "")
	if !errors.Is(actual, meta.ErrConflict) {
		t.Errorf("the reservation with overwritten rule sets returned %v, expected %v", actual, meta.ErrConflict)
	}
	otlptest.CheckNoError(t, service.commitReservation(snapshot, second, secondFence, ""))
}

func TestCopyOfClusterCannotUpdateLaterBackup(t *testing.T) {
	scheduler := simulation.NewWorld(1).NewProcess()
	original := &Service{Environment: &state.Environment{Meta: &simulation.MetaStore{}, Scheduler: scheduler}}
	copied := &Service{Environment: &state.Environment{Meta: &simulation.MetaStore{}, Scheduler: scheduler}}
	id, err := original.extendHistory("", 0)
	otlptest.CheckNoError(t, err)
	for range 2 { // The first update may be interrupted.
		_, err = original.extendHistory(id, 0)
		otlptest.CheckNoError(t, err)
	}
	_, actual := copied.extendHistory(id, 0)
	if fmt.Sprint(actual) != errDivergedHistory.Error() {
		t.Errorf("the error is %v, expected %v", actual, errDivergedHistory)
	}
}
