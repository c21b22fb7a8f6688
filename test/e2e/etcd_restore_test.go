package e2e

import (
	"errors"
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

func TestNodeRestartsWhenExternalEtcdIsRestored(t *testing.T) {
	t.Parallel()
	executable, directory := clustertest.BuildBinary(t), t.TempDir()
	port, err := localcluster.FindFreeBasePort()
	requireNoError(t, err)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	config := embed.NewConfig()
	config.Dir, config.LogLevel = filepath.Join(directory, "etcd"), "panic"
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: formatAddress(0)}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: formatAddress(1)}}
	config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	startEtcd := func() (stop func()) {
		etcd, err := embed.StartEtcd(config)
		requireNoError(t, err)
		stop = sync.OnceFunc(etcd.Close)
		t.Cleanup(stop)
		return stop
	}
	stopEtcd := startEtcd()
	node := exec.CommandContext(t.Context(), executable, "node", "--roles", "worker", "--join", formatAddress(0),
		"--listen", formatAddress(2), "--data-dir", filepath.Join(directory, "node"))
	node.Stderr = t.Output()
	requireNoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The context has killed it.
	store, err := etcdstore.Open([]string{formatAddress(0)}, nil)
	requireNoError(t, err)
	defer store.Close()
	waitForCoordinator := func(minIncarnation meta.Revision) {
		clustertest.Waiter{Timeout: 2 * time.Minute}.WaitUntil(t, func() error {
			records, err := state.ReadRecords[state.Coordinator](store, state.CoordinatorRecord.Range())
			if len(records) == 0 || records[0].Leader.Incarnation < minIncarnation {
				return errors.Join(err, fmt.Errorf("no coordinator has started since revision %d", minIncarnation))
			}
			return nil
		})
	}
	waitForCoordinator(1)

	stopEtcd()
	restore := snapshot.RestoreConfig{
		SnapshotPath: datadir.ToBackendFileName(config.Dir), SkipHashCheck: true,
		OutputDataDir: filepath.Join(directory, "restored"), RevisionBump: meta.LossRevisionStep, MarkCompacted: true,
		Name: config.Name, PeerURLs: []string{config.ListenPeerUrls[0].String()},
		InitialCluster: config.InitialCluster, InitialClusterToken: config.InitialClusterToken,
	}
	requireNoError(t, snapshot.NewV3(zap.NewNop()).Restore(restore))
	config.Dir = restore.OutputDataDir
	startEtcd()
	waitForCoordinator(meta.LossRevisionStep)
}
