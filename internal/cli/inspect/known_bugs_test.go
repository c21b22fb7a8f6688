package inspect

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/node/nodeid"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func createDataDirectory(t *testing.T) string {
	directory := t.TempDir()
	readID := func() (string, error) { return "n0", nil }
	_, err := nodeid.Open(nodeid.Options{DataDirectory: directory, ReadMemberID: readID})
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, os.WriteFile(filepath.Join(directory, platform.LockFileName), nil, 0o600))
	otlptest.CheckNoError(t, os.Mkdir(filepath.Join(directory, "streams"), 0o700))
	segmentPath := filepath.Join(directory, "streams", testSegmentName)
	otlptest.CheckNoError(t, os.WriteFile(segmentPath, make([]byte, 4096), 0o600))
	return directory
}

func checkDamageIsReported(t *testing.T, directory string) error {
	violation := errors.New("no report of the damaged directory has an error")
	otlptest.CheckNoError(t, Run(t.Context(), directory, Visitor{VisitReport: func(report Report) {
		if report.Error != "" {
			violation = nil
		}
	}}))
	return violation
}

func TestMissingEtcdDatabaseIsReported(t *testing.T) {
	directory := createDataDirectory(t)
	log, err := wal.Create(zap.NewNop(), filepath.Join(directory, "meta/1/member/wal"), nil)
	otlptest.CheckNoError(t, err)
	index := new(uint64(1))
	otlptest.CheckNoError(t, log.Save(&raftpb.HardState{Commit: index}, []*raftpb.Entry{{Index: index}}))
	otlptest.CheckNoError(t, log.Close())
	knownbug.ExpectFailure(t, checkDamageIsReported(t, directory))
}

func TestTruncatedNodeIDIsReported(t *testing.T) {
	directory := createDataDirectory(t)
	otlptest.CheckNoError(t, os.Truncate(filepath.Join(directory, "node-id-v1"), 1))
	knownbug.ExpectFailure(t, checkDamageIsReported(t, directory))
}
