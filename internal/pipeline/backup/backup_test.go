package backup

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
)

var testSettings = state.Settings{Window: time.Minute, FlushInterval: time.Second, TraceMemory: time.Minute, PartitionCount: 2}

func TestCheckTarget(t *testing.T) {
	for expected, modify := range map[string]func(*state.Snapshot){
		"<nil>":                    func(target *state.Snapshot) { target.Settings.Lateness = time.Hour },
		"overlap":                  func(target *state.Snapshot) { target.Coordinator.FirstWindow -= 60 },
		"--partitions=3: restore":  func(target *state.Snapshot) { target.Settings.PartitionCount = 3 },
		"cluster has --window=30s": func(target *state.Snapshot) { target.Settings.Window /= 2 },
		"already has rule set":     func(target *state.Snapshot) { target.Schedule.Revision = 7 },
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
		"<nil>":                       encoded,
		"SHA-256":                     bytes.Replace(encoded, []byte(`"sealed_before":600`), []byte(`"sealed_before":660`), 1),
		"version is 2, expected 1":    bytes.Replace(encoded, []byte(`"version":1`), []byte(`"version":2`), 1),
		"offset 100: unexpected end ": encoded[:100],
	} {
		if _, actual := DecodeManifest(changed); !strings.Contains(fmt.Sprint(actual), expected) {
			t.Errorf("the error is %q, expected %q", actual, expected)
		}
	}
}

func TestRestoreOmitsWindowsThatSomePartitionHadNotSealed(t *testing.T) {
	writer := merge.NewResultsWriter()
	for _, windowEnd := range []int64{540, 600, 660} {
		writer.Add(merge.ResultKey{Version: 1, WindowEnd: windowEnd}.AppendEncoded(nil), []byte("value"))
	}
	contents := state.Contents{MinTime: 540, MaxTime: 660}
	converted, err := convertObject(state.CollectionResults, &contents, writer.Finish(), &restoreRecord{SealedBefore: 600})
	table, openErr := sortedtable.OpenBytes(converted)
	if err != nil || openErr != nil {
		t.Fatal(err, openErr)
	}
	var actual []int64
	for rows := table.Scan(nil, nil); rows.Next(); {
		actual = append(actual, merge.DecodeResultKey(rows.Key()).WindowEnd)
	}
	if expected := []int64{540, 600}; !slices.Equal(actual, expected) || contents.MaxTime != 600 {
		t.Errorf("the window ends are %v with MaxTime=%d, expected %v with 600", actual, contents.MaxTime, expected)
	}
}

func TestRestoreKeepsEarlierGaps(t *testing.T) {
	manifest := &Manifest{StoredBefore: 500, Gaps: []*state.Gap{{Start: 100, End: 200}}}
	var actual []string
	for _, write := range listGapWrites(manifest, &state.Snapshot{Settings: testSettings, Coordinator: state.Coordinator{FirstWindow: 600}}) {
		actual = append(actual, strings.TrimPrefix(write.Key, state.RootPrefix)+" "+string(write.Value))
	}
	if expected := []string{`state/gap-0 {"start":100,"end":200}`, `state/gap-1 {"start":500,"end":660}`}; !slices.Equal(actual, expected) {
		t.Errorf("the writes are %q, expected %q", actual, expected)
	}
}

func TestRestoredLossEndsBeforeOwnWindows(t *testing.T) {
	writes := listLossWrites(&Manifest{Losses: []*state.Loss{{Stream: 5, Start: 480, End: 1200}}}, 600)
	actual, err := state.Decode[state.Loss](meta.Entry{Value: writes[0].Value})
	if expected := (state.Loss{Stream: 5, Start: 480, End: 600}); err != nil || *actual != expected {
		t.Errorf("the loss is %+v (%v), expected %+v", actual, err, expected)
	}
}
