package scalerun

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// observationInterval is the resolution of the delays.
const observationInterval = 20 * time.Millisecond

// MetadataOptions is the part of a command line that locates a cluster's metadata.
type MetadataOptions struct {
	Join         []string `required:"" placeholder:"HOST:PORT" help:"The --meta-listen addresses of the meta nodes."`
	TLSDirectory string   `name:"tls-dir" help:"A node's --tls-dir, if the cluster has TLS."`
}

func (options *MetadataOptions) openMetadata() (*etcdstore.Store, *state.Settings, error) {
	identity, err := security.LoadIdentity(options.TLSDirectory, "", slog.Default())
	if err != nil {
		return nil, nil, err
	}
	store, err := etcdstore.Open(options.Join, identity.NewPeerConfig())
	if err != nil {
		return nil, nil, err
	}
	settings, err := state.ReadRecords[state.Settings](store, state.SettingsRecord.Range())
	if len(settings) == 0 {
		return nil, nil, errors.Join(err, store.Close(), errors.New("the metadata has no settings, expected a running cluster"))
	}
	return store, settings[0], nil
}

// ObserveFlushes writes CSV rows to output until ctx ends.
func ObserveFlushes(ctx context.Context, options *MetadataOptions, output io.Writer) error {
	store, settings, err := options.openMetadata()
	if err != nil {
		return err
	}
	defer store.Close()
	environment := &state.Environment{Settings: *settings, Scheduler: platform.NewSystemScheduler(), Meta: state.OpenCatalog(store), Logger: slog.Default()}
	loops := platform.NewLoopGroup(environment.Scheduler, environment.Logger)
	defer loops.Stop(0)
	follower := state.StartFollower(environment, loops)
	var tracker flushTracker
	for err == nil && load.SleepUntil(ctx, time.Now().Add(observationInterval)) == nil {
		if snapshot, _ := follower.GetLatest(); snapshot != nil {
			for _, current := range tracker.observeSnapshot(snapshot, time.Now()) {
				err = errors.Join(err, load.WriteSeriesRow(output, time.Unix(current.unixSeconds, 0), current.metric, current.series, current.value))
			}
		}
	}
	return err
}
