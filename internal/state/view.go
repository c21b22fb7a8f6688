package state

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/meta"
)

// View is the part of a snapshot that every node needs. Its size does not depend on the number of
// live collectors. Collectors receive it in polls, so they do not read the metadata store at each tick.
type View struct {
	Revision    meta.Revision `json:"revision"`
	ClusterTime int64         `json:"cluster_time"`
	Floor       int64         `json:"floor"`
	FixedBefore int64         `json:"fixed_before"`
	Release     Release       `json:"release"`
	Schedule    Schedule      `json:"schedule"`
	Workers     []*Worker     `json:"workers"` // By ID.
	Assignments []string      `json:"assignments"`
	Unreachable []string      `json:"unreachable,omitempty"` // Coordinator.Unreachable.
	ClockStep   *ClockStep    `json:"clock_step,omitempty"`
	// TraceRetentionSeconds is the longest trace retention of any worker.
	TraceRetentionSeconds int64 `json:"trace_retention_seconds"`
	// ExpiredBefore is the time before which stored spans may have been deleted.
	ExpiredBefore int64  `json:"expired_before"`
	Refusal       string `json:"refusal,omitempty"`
	// SpansExpiredBefore is ExpiredBefore for the single spans of traces that are not kept.
	SpansExpiredBefore int64 `json:"spans_expired_before,omitempty"`
	// SpansDeletedBefore is TraceExpiry.SingleSpansBefore. Unlike SpansExpiredBefore, only a deletion advances it.
	SpansDeletedBefore int64 `json:"spans_deleted_before,omitempty"`
	// KeepDelays is TraceExpiry.KeepDelays.
	KeepDelays [2]KeepDelay `json:"keep_delays,omitzero"`
	// TimeLagSeconds is Coordinator.TimeLagSeconds.
	TimeLagSeconds int64 `json:"time_lag_seconds,omitempty"`
	// ActiveVersion is the value of VersionRecord.
	ActiveVersion ClusterVersion `json:"active_version,omitempty"`
	// SettingsChange is that of the Coordinator.
	SettingsChange *SettingsChange `json:"settings_change,omitempty"`
}

// Worker is a node with the worker role.
type Worker struct {
	Node
	Unreachable bool      `json:"unreachable,omitempty"`
	Draining    bool      `json:"draining,omitempty"`
	Disk        DiskState `json:"disk,omitzero"`
	// IsSlow is true for one of Coordinator.SlowWorkers.
	IsSlow bool `json:"is_slow,omitempty"`
}

// BuildView returns the view of a snapshot that holds all live records.
func (snapshot *Snapshot) BuildView() *View {
	coordinator := &snapshot.Coordinator
	view := &View{
		Revision: snapshot.Revision, ClusterTime: coordinator.ClusterTime, Floor: coordinator.Floor,
		FixedBefore: coordinator.FixedBefore, Release: coordinator.GetRelease(),
		Schedule: snapshot.Schedule, Assignments: coordinator.Assignments, Refusal: coordinator.Refusal,
		TraceRetentionSeconds: ToSeconds(snapshot.FindRetention().TraceRetention), ClockStep: coordinator.ClockStep,
		TimeLagSeconds: coordinator.TimeLagSeconds, Unreachable: coordinator.Unreachable, ActiveVersion: snapshot.ActiveVersion.Version,
		SettingsChange: coordinator.SettingsChange,
	}
	cutoff := coordinator.FindRetentionTimes().Traces - view.TraceRetentionSeconds -
		ToSeconds(snapshot.FindRetention().ComputeTraceDeletionDelay())
	expiry := snapshot.FindTraceExpiry()
	view.ExpiredBefore = max(cutoff, expiry.StoredBefore)
	view.SpansExpiredBefore = snapshot.FindSpanCutoff()
	view.SpansDeletedBefore, view.KeepDelays = expiry.SingleSpansBefore, expiry.KeepDelays
	for _, node := range snapshot.Nodes {
		if node.HasRole(RoleWorker) {
			worker := &Worker{Node: *node, Unreachable: !snapshot.IsReachable(node.ID), Draining: snapshot.IsDraining(node.ID)}
			worker.Roles, worker.MetaAddress, worker.Retention, worker.Exports = nil, "", Retention{}, nil
			worker.Versions, worker.Release = VersionRange{}, ""
			worker.Disk, worker.IsSlow = coordinator.Disks[node.ID], slices.Contains(coordinator.SlowWorkers, node.ID)
			view.Workers = append(view.Workers, worker)
		}
	}
	return view
}

// kindsOutsideView holds the kinds that change at each commit of a step, and that BuildView must not read.
var kindsOutsideView = []Kind{
	KindStream, KindOutput, KindDecide, KindStore, KindMerge, KindLarge, KindJoin, KindJoinMerge, kindOutputObjects, kindResultObjects,
}

// updateView is BuildView. It reads no node if the snapshot has the same inputs as previous, which may be nil.
func (snapshot *Snapshot) updateView(previous *Snapshot, previousView *View) *View {
	if previous == nil {
		return snapshot.BuildView()
	}
	for _, groups := range []recordGroups{previous.records, snapshot.records} {
		for kind := range groups {
			if !slices.Contains(kindsOutsideView, kind) && !previous.records[kind].isSame(snapshot.records[kind]) {
				return snapshot.BuildView()
			}
		}
	}
	view := *previousView
	view.Revision = snapshot.Revision
	return &view
}

// FindWorker returns a worker, or nil.
func (view *View) FindWorker(id string) *Worker {
	return findSorted(view.Workers, id, func(worker *Worker) string { return worker.ID })
}

// IsUnreachable reports whether the coordinator has found a node dead.
func (view *View) IsUnreachable(id string) bool {
	_, isFound := slices.BinarySearch(view.Unreachable, id)
	return isFound
}

// FindPartitionTarget returns the call target of the worker to which a partition is assigned.
func (view *View) FindPartitionTarget(partition int) (string, error) {
	if partition < len(view.Assignments) {
		if worker := view.FindWorker(view.Assignments[partition]); worker != nil {
			return worker.FormatTarget(), nil
		}
	}
	return "", fmt.Errorf("partition %d is not assigned to a worker", partition)
}

// LatestView holds the newest view that a node has received. The zero value holds an empty view.
type LatestView struct {
	view     atomic.Pointer[View]
	combiner atomic.Value
}

// SetCombiner stores the Combiner of the node's latest poll.
func (latest *LatestView) SetCombiner(id string) { latest.combiner.Store(id) }

// GetCombiner returns the latest argument of SetCombiner, or "".
func (latest *LatestView) GetCombiner() string {
	id, _ := latest.combiner.Load().(string)
	return id
}

// Get returns the newest view.
func (latest *LatestView) Get() *View {
	if view := latest.view.Load(); view != nil {
		return view
	}
	return &View{}
}

// Update stores view unless a newer one is present.
func (latest *LatestView) Update(view *View) {
	for {
		current := latest.view.Load()
		if (current != nil && current.Revision >= view.Revision) || latest.view.CompareAndSwap(current, view) {
			return
		}
	}
}
