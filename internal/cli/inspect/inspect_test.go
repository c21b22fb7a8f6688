package inspect

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/node/nodeid"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// listNodeErrors inspects a data directory of node n0 that has another name, and only a segment of zeros.
func listNodeErrors(t *testing.T, metadata *catalog) (failedFormats []string) {
	parent, err := filepath.EvalSymlinks(t.TempDir())
	otlptest.CheckNoError(t, err)
	directory := filepath.Join(parent, "spanfold")
	otlptest.CheckNoError(t, os.Mkdir(directory, 0o700))
	readID := func() (string, error) { return "n0", nil }
	_, err = nodeid.Open(nodeid.Options{DataDirectory: directory, ReadMemberID: readID})
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, os.Mkdir(filepath.Join(directory, "streams"), 0o700))
	for _, name := range []string{platform.LockFileName, "streams/" + testSegmentName} {
		otlptest.CheckNoError(t, os.WriteFile(filepath.Join(directory, name), make([]byte, 4096), 0o600))
	}
	running := &inspection{
		sizes: map[string]int64{}, catalogs: map[string]*catalog{parent: metadata}, requiredBy: map[string]string{},
	}
	running.VisitReport = func(report Report) {
		if report.Error != "" {
			failedFormats = append(failedFormats, report.Format)
		}
	}
	paths, err := running.listFiles(directory)
	otlptest.CheckNoError(t, err)
	for _, path := range paths {
		running.inspectFile(path)
	}
	running.reportMissingFiles()
	return failedFormats
}

func TestNodeMustHoldWhatTheMetadataListsUnderItsID(t *testing.T) {
	buildStream := func(peerID string, reducedPosition int64) *catalog {
		record := &state.Stream{ID: 1, Peer: state.Process{ID: peerID}, ReducedPosition: reducedPosition}
		return &catalog{
			streams: map[state.StreamID]*state.Stream{1: record}, cutPositions: map[state.StreamID]int64{1: 100},
		}
	}
	buildObject := func(holderID string) *catalog {
		return &catalog{objects: map[string]*state.Object{"a": {Name: "a", Holders: []string{holderID}}}}
	}
	for name, testCase := range map[string]struct {
		metadata *catalog
		expected []string
	}{
		"own object":             {buildObject("n0"), []string{"missing"}},
		"object of another node": {buildObject("spanfold"), nil},
		"own stream":             {buildStream("n0", 0), []string{"stream segment"}},
		"reduced stream":         {buildStream("n0", 100), nil},
		"stream of another node": {buildStream("n1", 0), nil},
	} {
		if actual := listNodeErrors(t, testCase.metadata); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: the formats with an error are %q, expected %q", name, actual, testCase.expected)
		}
	}
}

func TestEtcdLogIsCorruptOnlyWhereItWasSynced(t *testing.T) {
	const writeCount, entriesPerWrite = 4, 3
	directory := filepath.Join(t.TempDir(), "wal")
	log, err := wal.Create(zap.NewNop(), directory, nil)
	otlptest.CheckNoError(t, err)
	for write := range uint64(writeCount) {
		var entries []*raftpb.Entry
		for index := write * entriesPerWrite; len(entries) < entriesPerWrite; index++ {
			entries = append(entries, &raftpb.Entry{Index: new(index + 1), Data: bytes.Repeat([]byte("x"), 2000)})
		}
		otlptest.CheckNoError(t, log.Save(&raftpb.HardState{Commit: new(write + 1)}, entries))
	}
	otlptest.CheckNoError(t, log.Close())
	path := filepath.Join(directory, "0000000000000000-0000000000000000.wal")
	otlptest.CheckNoError(t, os.Truncate(path, 64<<10))
	var offsets []int64
	addOffset := func(offset int64, _ member.LogEntry) { offsets = append(offsets, offset) }
	otlptest.CheckNoError(t, member.ScanLogFile(path, addOffset))
	intact, err := os.ReadFile(path)
	otlptest.CheckNoError(t, err)
	clearSectors := func(offset int64) []byte {
		data := slices.Clone(intact)
		clear(data[offset:][:1024])
		return data
	}
	for name, testCase := range map[string]struct {
		data      []byte
		isCorrupt bool
	}{
		"intact":                   {intact, false},
		"zeros in the last write":  {clearSectors(offsets[(writeCount-1)*entriesPerWrite] + 100), false},
		"zeros in an early record": {clearSectors(offsets[1] + 100), true},
		"zeros in an early header": {clearSectors(offsets[1]), true},
		"overwritten file":         {bytes.Repeat([]byte("y"), len(intact)), true},
	} {
		otlptest.CheckNoError(t, os.WriteFile(path, testCase.data, 0o600))
		var actual Report
		otlptest.CheckNoError(t, Run(t.Context(), path, Visitor{VisitReport: func(report Report) { actual = report }}))
		if (actual.Error != "") != testCase.isCorrupt {
			t.Errorf("%s: the report is %+v, expected is_corrupt=%v", name, actual, testCase.isCorrupt)
		}
	}
}
