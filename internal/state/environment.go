package state

import (
	"cmp"
	"log/slog"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/packed"
	"github.com/spanfold/spanfold/internal/rules/keeplimit"
	"github.com/spanfold/spanfold/internal/teams/usage"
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
	// Catalog is Meta, with the method that packs the catalog. Only compaction needs it.
	Catalog *packed.Store
	// Cluster has an ID once Meta has responded. A copy of the cluster at other addresses has another one.
	Cluster     *clusterid.Binding
	View        LatestView
	Clock       ClusterClock
	StepTimes   steptime.Recorder
	TeamUsage   usage.Meter
	KeepLimiter keeplimit.Limiter
	// MinRelayedNodeCount, unless 0, replaces defaultMinRelayedNodeCount.
	MinRelayedNodeCount int
	// RegisteredVersion was active when the process registered.
	RegisteredVersion ClusterVersion
	// Follower is nil on a node that is neither a worker nor a query node.
	Follower *Follower
	// ReadLimiter bounds the CPU time of queries, and of the calls that they make to this node. It may be nil.
	ReadLimiter *cpulimit.Limiter
}

// defaultMinRelayedNodeCount is where the coordinator's own polls and heartbeats would take about a quarter of a core.
// Below it, status is faster, because the coordinator has a connection to each node.
const defaultMinRelayedNodeCount = 768

// RelaysPolls reports whether workers poll the collectors for the coordinator.
func (environment *Environment) RelaysPolls(snapshot *Snapshot) bool {
	return len(snapshot.Nodes) >= cmp.Or(environment.MinRelayedNodeCount, defaultMinRelayedNodeCount)
}

// NewReader returns a snapshot reader with an empty cache.
func (environment *Environment) NewReader() *Reader {
	return NewReader(environment.Meta, environment.Settings)
}

// ReadCurrentSnapshot returns a snapshot that is no older than any commit that completed before the call. It has all
// live records, the rejections and the outages, and supports WithOutputs and WithResults. It updates View.
func (environment *Environment) ReadCurrentSnapshot() (*Snapshot, error) {
	if follower := environment.Follower; follower != nil && !follower.loops.IsStopped() {
		return follower.waitForCurrent()
	}
	snapshot, err := listFollowedRecords(environment)
	if err == nil {
		environment.View.Update(snapshot.BuildView())
	}
	return snapshot, err
}
