package state

import (
	"log/slog"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/transport"
)

// Environment is what every component of a registered process needs to act in the cluster.
type Environment struct {
	Self      Node
	Settings  Settings
	Scheduler platform.Scheduler
	Network   transport.Network
	Meta      meta.Store
	Logger    *slog.Logger
	View      LatestView
	Clock     ClusterClock
}

// NewReader returns a snapshot reader with an empty cache.
func (environment *Environment) NewReader() *Reader {
	return NewReader(environment.Meta, environment.Settings)
}
