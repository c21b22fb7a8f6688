package clustertest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/localcluster"
)

// SetClockOffset steps the wall clock of every node. The executable needs the build tag "failpoints".
func SetClockOffset(tb testing.TB, cluster *localcluster.Cluster, offset time.Duration) {
	tb.Helper()
	for _, node := range cluster.Description.Nodes {
		directory := node.DataDirectory + failpoint.DirectorySuffix
		RequireNoError(tb, os.MkdirAll(directory, 0o700))
		RequireNoError(tb, platform.ReplaceFile(filepath.Join(directory, failpoint.ClockOffsetFile), []byte(offset.String())))
	}
}
