package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/cli/inspect"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/meta/member"
)

const etcdSnapshotPattern = "*/meta/*/member/snap/*.snap"

// triggerEtcdSnapshot appends entries to the Raft log until a member has written a snapshot.
func triggerEtcdSnapshot(t *testing.T, client *api.Client, dataDirectory string) {
	status, err := client.GetStatus(t.Context())
	requireNoError(t, err)
	store, err := etcdstore.Open([]string{status.Nodes[len(status.Nodes)-1].MetaAddress}, nil)
	requireNoError(t, err)
	defer store.Close()
	waitUntil(t, func() error {
		if paths, err := filepath.Glob(filepath.Join(dataDirectory, etcdSnapshotPattern)); err != nil || len(paths) > 0 {
			return err
		}
		var group errgroup.Group
		for range 100 {
			group.Go(func() error {
				_, err := store.Commit(nil, []meta.Write{{Key: "test", Value: []byte("1")}})
				return err
			})
		}
		return errors.Join(group.Wait(), fmt.Errorf("no file matches %s", etcdSnapshotPattern))
	})
}

// checkEtcdSnapshot inspects a stopped cluster, and then its snapshot: intact, corrupt and truncated.
func checkEtcdSnapshot(t *testing.T, dataDirectory string) {
	reports := decodeLines[inspect.Report](t, "inspect", dataDirectory)
	if !slices.ContainsFunc(reports, func(report inspect.Report) bool { return report.Format == "etcd snapshot" && report.RecordCount == 1 }) {
		t.Errorf("the reports are %+v, expected one on an etcd snapshot", reports)
	}
	path := findLargestFile(t, dataDirectory, etcdSnapshotPattern)
	// etcd names the file after the term and index of the last entry.
	entry := decodeLines[struct{ Value member.LogEntry }](t, "inspect", "--dump", path)[0].Value
	if actual, expected := fmt.Sprintf("%016x-%016x.snap", entry.Term, entry.Index), filepath.Base(path); actual != expected {
		t.Errorf("the dumped entry is that of %s, expected %s", actual, expected)
	}
	info, err := os.Stat(path)
	requireNoError(t, err)
	invertByte(t, path, int(info.Size()/2))
	for _, size := range []int64{info.Size(), info.Size() / 2, 0} {
		requireNoError(t, os.Truncate(path, size))
		expectFailure(t, filepath.Base(path)+": offset 0", "inspect", path)
	}
}
