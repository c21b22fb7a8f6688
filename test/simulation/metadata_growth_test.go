package simulation_test

import (
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// streamCountingStore counts the stream records that its reads and watches return.
type streamCountingStore struct {
	meta.Store
	recordCount int
}

func (store *streamCountingStore) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	return store.countRecords(store.Store.Read(ranges...))
}

func (store *streamCountingStore) Watch(keys meta.Range, revision meta.Revision) (meta.Watch, error) {
	watch, err := store.Store.Watch(keys, revision)
	return streamCountingWatch{Watch: watch, store: store}, err
}

type streamCountingWatch struct {
	meta.Watch
	store *streamCountingStore
}

func (watch streamCountingWatch) Receive() ([]meta.Entry, meta.Revision, error) {
	return watch.store.countRecords(watch.Watch.Receive())
}

func (store *streamCountingStore) countRecords(
	entries []meta.Entry, revision meta.Revision, err error,
) ([]meta.Entry, meta.Revision, error) {
	for _, entry := range entries {
		if entry.Value != nil && strings.HasPrefix(entry.Key, state.KindStream.Range().Start) {
			store.recordCount++
		}
	}
	return entries, revision, err
}

// See journal/bug-queries-read-all-records.md.
func TestQueriesDoNotRereadUnchangedRecords(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		const id, queryCount = "counted", 20
		process := cluster.NewProcess()
		defer process.Kill()
		endpoint := cluster.network.Attach(process, id)
		store := &streamCountingStore{Store: cluster.meta.Connect(endpoint)}
		node := roles.NewNode(roles.Options{
			ID: id, Address: id, Host: id, Roles: []string{state.RoleQuery}, Settings: cluster.settings,
			Scheduler: process, Disk: simulation.NewDisk(cluster.World).Mount(process), Network: endpoint, Meta: store,
			Limits: roles.Limits{MaxBacklogBytes: 1 << 20, DiskHeadroomBytes: 1 << 20, Retention: cluster.retention},
			Logger: cluster.newLogger(id),
		})
		process.Go(func() {
			if err := node.Start(); err != nil {
				t.Error(err)
			}
		})
		cluster.waitUntil(recoveryTimeout, node.Query().CheckStarted)
		store.recordCount = 0
		for range queryCount {
			ignoreResult := func(api.Result) error { return nil }
			err := node.Query().StreamResults(t.Context(), api.ResultQuery{Rule: "total"}, ignoreResult)
			cluster.failures = append(cluster.failures, err)
		}
		if streamCount := len(cluster.readSnapshot().Streams); store.recordCount >= queryCount*max(streamCount, 1) {
			t.Errorf("%d queries read %d records of %d streams", queryCount, store.recordCount, streamCount)
		}
	}, setShortTimeouts)
}
