package state

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/transport"
)

// The roles of a node.
const (
	RoleCollector = "collector"
	RoleWorker    = "worker"
	RoleQuery     = "query"
	RoleMeta      = "meta" // An embedded etcd member.
)

// Versioned is embedded in each record that is updated by compare-and-swap.
type Versioned struct {
	// Revision is the revision at which the record was last written, or 0 if it does not exist.
	Revision meta.Revision `json:"-"`
}

func (record *Versioned) setRevision(revision meta.Revision) { record.Revision = revision }

// Process is one incarnation of a node.
type Process struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	// Incarnation is the revision at which this process wrote its Node record.
	Incarnation meta.Revision `json:"incarnation,omitempty"`
	DiskID      DiskID        `json:"disk_id,omitempty"`
}

// FormatTarget returns the target of a call to the process's node.
func (process *Process) FormatTarget() string {
	return transport.FormatTarget(process.ID, process.Address)
}

// Node is written once by each process, when it starts.
type Node struct {
	Process
	Roles       []string  `json:"roles,omitempty"`
	Host        string    `json:"host,omitempty"`
	MachineID   string    `json:"machine_id,omitempty"` // The same in all containers of one kernel, or empty.
	Zone        string    `json:"zone,omitempty"`
	Retention   Retention `json:"retention,omitzero"` // Of workers only.
	Exports     []Kind    `json:"exports,omitempty"`  // Those of a worker's flags: see WorkerSettings.HasExport.
	MetaAddress string    `json:"meta_address,omitempty"`
	// MaxExportAge is a worker's --remote-write-max-age.
	MaxExportAge time.Duration `json:"max_export_age,omitempty"`
	// Versions holds the cluster versions that the process supports. Release only names its executable to operators.
	Versions VersionRange `json:"versions,omitzero"`
	Release  string       `json:"release,omitempty"`
}

func (node *Node) setRevision(revision meta.Revision) { node.Incarnation = revision }

// HasRole reports whether the node has role.
func (node *Node) HasRole(role string) bool { return slices.Contains(node.Roles, role) }

// HashProcesses identifies the incarnations of nodes.
func HashProcesses(nodes []*Node) uint64 {
	hasher := xxh3.New()
	for _, node := range nodes {
		fmt.Fprintln(hasher, node.ID, node.Incarnation)
	}
	return hasher.Sum64()
}

// IsOnlyCollector reports whether the node is a collector that has no other role with data on its disk.
func (node *Node) IsOnlyCollector() bool {
	return node.HasRole(RoleCollector) && !node.HasRole(RoleWorker) && !node.HasRole(RoleMeta)
}

// CountSharedDomains returns how many failure domains (host, zone) two nodes have in common.
func (node *Node) CountSharedDomains(other *Node) int {
	count := 0
	if node.SharesHost(other) {
		count++
	}
	if node.Zone == other.Zone {
		count++
	}
	return count
}

// Watermark says what a cut contains. Each step passes on the watermark of the newest cut that it has consumed in
// every stream. Sealing and all deletion use only watermarks. In one snapshot, their cuts are in this order:
//
//	merge <= store <= reduce <= Coordinator.ReleasedCut <= Coordinator.FlushCut <= Coordinator.Latest
//
// Decide's committed watermark is at most Coordinator.Latest.
type Watermark struct {
	Cut int64 `json:"cut"`
	// CoveredTime is a cluster time: the cut holds every span acknowledged before it.
	CoveredTime int64 `json:"covered_time"`
	// ClosedBefore is a window boundary: the cut holds every span of every window before it.
	ClosedBefore int64 `json:"closed_before"`
}

// Cut is a numbered vector of stream positions that are durable on both replicas.
// A stream at position 0 is omitted.
type Cut struct {
	Watermark
	// Uptime is the coordinator uptime at which the cut's poll had ended.
	Uptime    time.Duration   `json:"uptime"`
	Positions StreamPositions `json:"positions"`
	// SpanCounts holds each stream's latest StreamReport.SpanCount. It only serves the estimate of a Shortfall,
	// so Coordinator.Latest, which every worker decodes at each tick, is stored without it.
	SpanCounts StreamPositions `json:"span_counts,omitempty"`
	// ResponsiveTime is what CoveredTime would be without the missing streams. Releases up to 0.2.0 did not write it.
	ResponsiveTime int64 `json:"responsive_time,omitempty"`
	// The cut holds every span that was acknowledged before the coordinator uptime CoveredUptime, and before
	// ResponsiveUptime on a stream that was not missing. Releases up to 0.4.0 wrote neither.
	CoveredUptime    time.Duration `json:"covered_uptime,omitempty"`
	ResponsiveUptime time.Duration `json:"responsive_uptime,omitempty"`
	// IsHoldOnly marks a record that starts no flush. It begins a hold that ends shortly before a later flush.
	IsHoldOnly bool `json:"hold_only,omitempty"`
	// Settings is nil before the cluster's first SettingsChange. Read it through GetCutSettings.
	Settings *CutSettings `json:"settings,omitempty"`
}

// Name returns the name of the record that keeps the cut until it is reduced. Names sort by number.
func (cut *Cut) Name() RecordName { return KindCut.FormatName(fmt.Sprintf("%012d", cut.Cut)) }

// BoundaryCrossing records since which coordinator uptime the cluster time has been at least Boundary.
type BoundaryCrossing struct {
	Boundary int64         `json:"boundary"`
	Uptime   time.Duration `json:"uptime"`
}

// ErrNoCoordinator reports a new cluster that has not committed its first cut.
var ErrNoCoordinator = errors.New("no worker has become the coordinator yet")

// Coordinator is rewritten at each tick. A worker becomes the coordinator by writing it.
type Coordinator struct {
	Versioned
	FormatVersion formatVersionField `json:"format_version"`
	// PeakTime is the highest earlier ClusterTime, while that exceeds the current one, and otherwise 0.
	PeakTime int64 `json:"peak_time,omitempty"`
	// AdmissionPeak is set from a backward step of the admission time until decide has counted all that it admitted.
	AdmissionPeak AdmissionPeak `json:"admission_peak,omitzero"`

	Leader      Process `json:"leader"`
	Latest      Cut     `json:"latest"`
	ClusterTime int64   `json:"cluster_time"`
	// ClockStep is nil unless the clocks have jumped. ClusterTime is then one of its two times.
	ClockStep *ClockStep `json:"clock_step,omitempty"`
	// RequestDelays holds the latest requests that arrived while the cluster time was certain.
	RequestDelays RequestDelays `json:"request_delays,omitzero"`
	// AwaitsClocks is true from a change of coordinator until most nodes' clocks have agreed on the time.
	// Only they can tell for how long no coordinator was running.
	AwaitsClocks bool `json:"awaits_clocks,omitempty"`
	// TimeLagSeconds is how far the answering nodes' clocks are ahead of ClusterTime while AwaitsClocks or
	// HasDisputedDowntime. It only dates outages and rollouts, which need no majority of clocks.
	TimeLagSeconds int64 `json:"time_lag_seconds,omitempty"`
	// MedianLagSeconds is how far the median of the answering nodes' clocks is ahead of ClusterTime while AwaitsClocks.
	MedianLagSeconds int64 `json:"median_lag_seconds,omitempty"`
	// MajorityStepSeconds is the part of a ClockStep of possible downtime that most nodes' clocks have shown.
	// Only most clocks can lower it.
	MajorityStepSeconds int64 `json:"majority_step_seconds,omitempty"`
	// FirstWindow is the admission floor at which the cluster was created.
	FirstWindow int64 `json:"first_window"`
	// Floor is the admission floor. Invariant: FirstWindow <= Latest.ClosedBefore <= Floor.
	Floor int64 `json:"floor"`
	// FloorLag keeps the lateness whole if the clocks of a confirmed step are ahead.
	FloorLag FloorLag `json:"floor_lag,omitzero"`
	// ExpiryFloor is where Floor would be without refusals, while that is later, and otherwise 0.
	ExpiryFloor int64 `json:"expiry_floor,omitempty"`
	// Crossings holds the window boundaries above Floor that the cluster time has reached.
	Crossings []BoundaryCrossing `json:"crossings"`
	// RetentionClocks measure the age of stored data.
	RetentionClocks RetentionClocks `json:"retention_clocks"`
	// FixedBefore is a window boundary: the rule versions of earlier windows can no longer change.
	FixedBefore int64 `json:"fixed_before"`
	// FlushCut is the newest cut over which reduce may evaluate the rules.
	FlushCut int64 `json:"flush_cut,omitempty"`
	// ReleasedCut may be reduced once ReleasingCut is decided.
	ReleasedCut  int64 `json:"released_cut"`
	ReleasingCut int64 `json:"releasing_cut"`
	// ConfirmingCut holds every error that can keep a span of an unconfirmed release. It is NoConfirmingCut while the
	// latest release is unconfirmed, and 0 if none has been.
	ConfirmingCut int64 `json:"confirming_cut,omitempty"`
	// Flow limits FlushCut and ReleasedCut.
	Flow FlowWindow `json:"flow,omitzero"`
	// LateStreams holds, for each stream that is silent or unreadable, for how long it has been so.
	LateStreams StreamDurations `json:"late_streams,omitempty"`
	// Reducers holds the assignments that are not the zero value.
	Reducers StreamReducers `json:"reducers,omitempty"`
	// Assignments holds the ID of each partition's worker. It affects progress only.
	Assignments []string `json:"assignments"`
	// Followers holds, by partition, the ID of the worker that loads it for a planned move.
	Followers map[int]string `json:"followers,omitempty"`
	// Delegates holds, by the name of its cursor, the ID of the worker that runs a store or merge task for a slow owner.
	Delegates map[RecordName]string `json:"delegates,omitempty"`
	// SlowWorkers holds the IDs of the workers that others should not wait for, the most recently found last.
	SlowWorkers []string `json:"slow_workers,omitempty"`
	// Unreachable holds the sorted IDs of the nodes whose heartbeats fail, or that answer no poll at all.
	Unreachable []string `json:"unreachable,omitempty"`
	// Disks holds, by node ID, each reachable node's DiskState that is not the zero value.
	Disks map[string]DiskState `json:"disks,omitempty"`
	// UnansweredStreams holds some of the open streams for which the latest poll got no position.
	UnansweredStreams []StreamID `json:"unanswered_streams,omitempty"`
	// Refusal is the reason why all collectors must refuse spans, if any.
	Refusal string `json:"refusal,omitempty"`
	// Interruptions holds the open interruptions, and the outages that have an unsealed window.
	Interruptions Interruptions `json:"interruptions,omitempty"`
	// SilentSince is the time of the last answer of an accepting collector, while those have missed polls but are not
	// unreachable yet, and otherwise 0.
	SilentSince int64 `json:"silent_since,omitempty"`
	// IsNew is true until a collector first accepts spans. The time before that is not stored as an outage.
	IsNew bool `json:"is_new,omitempty"`
	// AreWorkersBusy is true if the median partition had unconsumed input at most ticks of the last minute. It only informs.
	AreWorkersBusy bool `json:"workers_busy,omitempty"`
	// SettingsChange is nil while the cluster has had only its initial settings.
	SettingsChange  *SettingsChange `json:"settings_change,omitempty"`
	PendingSettings PendingSettings `json:"pending_settings,omitzero"`
}
