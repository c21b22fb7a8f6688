package roles

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/pipeline/rawbudget"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
)

// Limits are the settings that may differ between nodes.
type Limits struct {
	MaxBacklogBytes   int64            `default:"6442450944" help:"Unreduced bytes of its open streams at which a collector refuses spans. Each of its three streams holds at most 2 GiB."`
	MaxCloseBytes     int64            `default:"33554432" help:"Largest backlog of a stream that is copied to the workers when one of its two nodes fails. A larger one is reduced from the other node, which causes less load but leaves the cluster not redundant for about a minute."`
	DiskHeadroomBytes int64            `default:"268435456" help:"Free disk space that streams and objects never use, at least 16 MiB on a meta node. A node with less than twice as much is full, and takes no new spans."`
	Retention         state.Retention  `embed:""`
	RawBudget         rawbudget.Config `embed:""`
	MaxRuleSet        int64            `default:"0" hidden:"" help:"Newest rule set that this collector loads, or 0 for all. Spans that need a newer one are kept raw."`

	LargeRules merge.LargeRuleOptions `embed:""`

	DefaultedRetention DefaultedRetention `kong:"-"`
	// MemoryBytes is the memory at which the process would be killed, or 0 if that is unknown.
	MemoryBytes int64 `kong:"-"`
}

// Validate reports a limit that is out of range.
func (limits Limits) Validate() error {
	if limits.MaxBacklogBytes < 1 || limits.MaxBacklogBytes > stream.MaxBacklogBytes {
		return fmt.Errorf("--max-backlog-bytes=%d: expected 1 to %d", limits.MaxBacklogBytes, stream.MaxBacklogBytes)
	}
	if limits.MaxCloseBytes < 0 || limits.DiskHeadroomBytes < 0 || limits.MaxRuleSet < 0 {
		return fmt.Errorf("--max-close-bytes=%d --disk-headroom-bytes=%d --max-rule-set=%d: expected no negative value", limits.MaxCloseBytes, limits.DiskHeadroomBytes, limits.MaxRuleSet)
	}
	return errors.Join(limits.Retention.Validate(), limits.RawBudget.Validate(), limits.LargeRules.Validate())
}

// minMetaHeadroomBytes is the least headroom of a meta node. With less, objects and streams would use
// the space that its etcd member releases from its own reserve.
const minMetaHeadroomBytes = 16 << 20

// The subdirectories of a node's disk.
const (
	ObjectDirectory = "objects"
	StreamDirectory = "streams"
)

// ErrWrongDirectory is the final error of Options.ConfirmID.
var ErrWrongDirectory = errors.New("refusing to use the data directory")

// Options are a node's identity, settings and dependencies.
type Options struct {
	// MinRelayedNodeCount is that of state.Environment. Only tests set it.
	MinRelayedNodeCount int

	ID string
	// ConfirmID, unless nil, checks that Disk belongs to the metadata in Meta, and returns the ID that replaces ID.
	ConfirmID func(meta.Store) (string, error)
	// CheckMetadata, unless nil, returns the reason why the embedded etcd is not redundant. It must not block.
	CheckMetadata func() error
	// DescribeProcess is nil in a simulation, in which the size of a message must depend only on the seed.
	DescribeProcess func() (pid, goroutineCount int)
	// SampleCPU, unless nil, returns a worker's latest sample. It must not block.
	SampleCPU func() platform.CPUSample
	// Cluster is state.Environment.Cluster. Nil means a cluster without an ID.
	Cluster *clusterid.Binding
	// Versions replaces the cluster versions of the executable, unless it is zero. Release is state.Node.Release.
	Versions state.VersionRange
	Release  string
	// Address is where other nodes reach Network.
	Address string
	// MetaAddress is the address of the node's embedded etcd member, if it has one.
	MetaAddress string
	Host, Zone  string
	MachineID   string
	Roles       []string
	Settings    state.Settings
	Limits      Limits
	// DefaultedSettings names the flags of Settings that the operator has omitted. The node adopts the cluster's values.
	DefaultedSettings []string
	// Destinations, unless nil, opens a worker's export destinations.
	Destinations DestinationOpener
	// Bucket is nil and UploadAge is 0 without object storage.
	Bucket    object.Bucket
	UploadAge time.Duration
	Scheduler platform.Scheduler
	Disk      platform.Disk
	Network   transport.Network
	Meta      meta.Store
	Logger    *slog.Logger
}
