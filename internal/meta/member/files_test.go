package member

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyInvalidOrMissingBytesAreDamage(t *testing.T) {
	t.Parallel()
	for cause, expected := range map[error]bool{
		syscall.ENOSPC: false, syscall.EDQUOT: false, syscall.EROFS: false, syscall.EIO: false, syscall.EMFILE: false,
		syscall.EACCES: false, syscall.ENOMEM: false, syscall.EADDRINUSE: false, syscall.ETIMEDOUT: false,
		syscall.ENOENT: true, wal.ErrCRCMismatch: true, io.ErrUnexpectedEOF: true,
	} {
		if actual := errors.Is(classifyReadError(fmt.Errorf("read: %w", cause)), errDamaged); actual != expected {
			t.Errorf("%q counts as damage: %t, expected %t", cause, actual, expected)
		}
	}
}

// writeSegments writes entries 1 to 10 into three segments, and after each entry its snapshot in snapshotIndexes.
func writeSegments(t *testing.T, snapshotIndexes map[uint64]uint64) (logDirectory string, paths []string) {
	t.Helper()
	logDirectory = filepath.Join(t.TempDir(), "wal")
	log, err := wal.Create(zap.NewNop(), logDirectory, nil)
	requireNoError(t, err)
	for index := uint64(1); index <= 10; index++ {
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: bytes.Repeat([]byte{1}, logSegmentBytes/4+8192)}
		requireNoError(t, log.Save(&raftpb.HardState{Term: entry.Term, Commit: new(index)}, []*raftpb.Entry{entry}))
		if snapshotIndex := snapshotIndexes[index]; snapshotIndex > 0 {
			snapshot := &walpb.Snapshot{Term: entry.Term, Index: &snapshotIndex, ConfState: &raftpb.ConfState{}}
			requireNoError(t, log.SaveSnapshot(snapshot))
		}
	}
	requireNoError(t, log.Close())
	paths, err = filepath.Glob(filepath.Join(logDirectory, "*.wal"))
	requireNoError(t, err)
	return logDirectory, paths
}

func TestValidPrefixOfSegmentedLogSurvivesTrimAndCommit(t *testing.T) {
	t.Parallel()
	const secondEntryOffset = logSegmentBytes * 3 / 8
	for _, test := range []struct {
		name          string
		changeFiles   func(paths []string) error
		expectedIndex uint64
		isDamaged     bool
	}{
		{"unchanged", func([]string) error { return nil }, 10, false},
		{"purged first segment", func(paths []string) error { return os.Remove(paths[0]) }, 10, false},
		{"torn write", func(paths []string) error { return os.Truncate(paths[2], secondEntryOffset) }, 9, false},
		{"truncated middle", func(paths []string) error { return os.Truncate(paths[1], secondEntryOffset) }, 5, true},
		{"missing middle", func(paths []string) error { return os.Remove(paths[1]) }, 4, true},
		{"empty last segment", func(paths []string) error { return os.Truncate(paths[2], 0) }, 8, true},
	} {
		logDirectory, paths := writeSegments(t, map[uint64]uint64{6: 6})
		checkSummary := func(isDamaged bool) *logSummary {
			summary, err := summarizeLog(logDirectory)
			requireNoError(t, err)
			if summary.end.Index != test.expectedIndex || (summary.damage != nil) != isDamaged {
				t.Fatalf("%s: the log ends at %d with damage %v, expected %d and isDamaged=%t",
					test.name, summary.end.Index, summary.damage, test.expectedIndex, isDamaged)
			}
			return summary
		}
		requireNoError(t, test.changeFiles(paths))
		requireNoError(t, trimLog(logDirectory))
		requireNoError(t, commitWholeLog(checkSummary(test.isDamaged)))
		checkSummary(false)
	}
}

// etcd writes a snapshot's record after it has applied that entry, so the log may be several entries ahead.
func TestLogNeedsOnlyEntriesAfterItsLastSnapshot(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name string
		// snapshotIndexes is keyed by the preceding entry. The purged segment has entries 1 to 4.
		snapshotIndexes map[uint64]uint64
		isDamaged       bool
	}{
		{"older snapshot before the first entry", map[uint64]uint64{4: 2, 6: 6}, false},
		{"purged entry after the only snapshot", map[uint64]uint64{4: 3}, true},
		{"the same, recorded after the first entry", map[uint64]uint64{5: 3}, true},
	} {
		logDirectory, paths := writeSegments(t, test.snapshotIndexes)
		requireNoError(t, os.Remove(paths[0]))
		summary, err := summarizeLog(logDirectory)
		requireNoError(t, err)
		if summary.end.Index != 10 || (summary.damage != nil) != test.isDamaged {
			t.Errorf("%s: the log ends at %d with damage %v, expected 10 and isDamaged=%t",
				test.name, summary.end.Index, summary.damage, test.isDamaged)
		} else if !test.isDamaged {
			requireNoError(t, commitWholeLog(summary))
		}
	}
}

func TestLowerLogIsDeletedOnlyBehindVerifiedLog(t *testing.T) {
	t.Parallel()
	higher, lower := buildLog(4, 2, 90), buildLog(4, 2, 50)
	verified := logDirectory{report: higher, isVerified: true}
	for name, test := range map[string]struct {
		first, second logDirectory
		isDeleted     bool
	}{
		"superseded":              {verified, logDirectory{report: lower}, true},
		"without entries":         {logDirectory{report: higher}, logDirectory{}, true},
		"unreadable":              {verified, logDirectory{readErr: syscall.EIO}, false},
		"damaged":                 {verified, logDirectory{damage: errDamaged}, false},
		"behind missing database": {logDirectory{report: higher}, logDirectory{report: lower}, false},
	} {
		test.first.path, test.second.path = t.TempDir(), t.TempDir()
		requireNoError(t, deleteLowerLogs([]*logDirectory{&test.first, &test.second}))
		_, err := os.Stat(test.first.path)
		requireNoError(t, err)
		if _, err := os.Stat(test.second.path); (err != nil) != test.isDeleted {
			t.Errorf("%s: stat returned %v, expected isDeleted=%t", name, err, test.isDeleted)
		}
	}
}

func TestOtherWritersCannotDrainRestartReserve(t *testing.T) {
	t.Parallel()
	var capacityBytes int64
	path := filepath.Join(t.TempDir(), reserveFileName)
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	space := reserve{path: path, measureFreeBytes: func() (int64, error) {
		info, err := os.Stat(path)
		return capacityBytes - info.Size(), err
	}}
	checkReservedBytes := func(err error, expected int64) {
		t.Helper()
		actual, _, measureErr := space.measureSpace()
		if err := errors.Join(err, measureErr); err != nil || actual != expected {
			t.Fatalf("the reserve has %d of %d bytes, with error %v, expected %d", actual, capacityBytes, err, expected)
		}
	}
	restartBytes := computeRestartBytes(0)
	capacityBytes = 1 << 30
	checkReservedBytes(space.maintainSize(0), restartBytes+allowanceBytes)
	capacityBytes = restartBytes + allowanceBytes
	checkReservedBytes(space.maintainSize(0), capacityBytes-workingBytes)
	capacityBytes = restartBytes
	checkReservedBytes(space.maintainSize(0), restartBytes)
	if err := space.checkSpace(restartBytes + 1); !IsDiskFull(err) || space.checkSpace(restartBytes) != nil {
		t.Errorf("checkSpace returned %v, expected exactly %d bytes to be available", err, restartBytes)
	}
	checkReservedBytes(space.releaseBytes(restartBytes), 0)
	capacityBytes = 1 << 30
	checkReservedBytes(space.maintainSize(0), restartBytes+allowanceBytes)
}

func TestReadNodeID(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	options := Options{NodeID: "own", Address: "a:1", Directory: filepath.Join(dataDirectory, DirectoryName)}
	if actual, err := ReadNodeID(dataDirectory); err != nil || actual != "" {
		t.Errorf("an empty directory has the node ID %q with error %v, expected none", actual, err)
	}
	var err error
	options.Cluster, err = clusterid.Open(dataDirectory, options.Address)
	requireNoError(t, err)
	requireNoError(t, options.Cluster.AdoptID(1))
	members, err := openRoster(options)
	requireNoError(t, err)
	requireNoError(t, members.replaceEntry("b:1", rosterEntry{NodeID: "other"}))
	if actual, err := ReadNodeID(dataDirectory); err != nil || actual != options.NodeID {
		t.Errorf("the node ID is %q with error %v, expected %q", actual, err, options.NodeID)
	}
}
