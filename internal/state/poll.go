package state

import (
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/teams/quota"
)

// ProgressTimeout is how long a node that answers heartbeats may make no progress before it counts as dead.
const ProgressTimeout = time.Minute

// Poll is the coordinator's request to one node at one tick.
type Poll struct {
	// Incarnation is the process that the poll is for. Any other refuses it.
	Incarnation meta.Revision `json:"incarnation"`
	View        *View         `json:"view"`
	// Streams lists every stream that is open at View.Revision and names the node, in any incarnation.
	Streams  []StreamDirective `json:"streams,omitempty"`
	Draining bool              `json:"draining,omitempty"`
	// DrainIsPermanent distinguishes an operator's drain from the temporary exclusion of a node.
	DrainIsPermanent bool `json:"drain_is_permanent,omitempty"`
	// Flushes lists the streams that the node reduces. It need not have a replica of them.
	Flushes []StreamDirective `json:"flushes,omitempty"`
	// PeerOffer is nil unless the node is a collector that may register streams.
	PeerOffer *PeerOffer `json:"peer_offer,omitempty"`
	// Combiner is the node's entry in Snapshot.AssignCombiners, or empty.
	Combiner string `json:"combiner,omitempty"`
	// BacklogAge is the age of the oldest unevaluated cut of the node's own streams, or 0 while that is normal.
	BacklogAge time.Duration `json:"backlog_age,omitempty"`
	// StoredRevision is Snapshot.FindStoredRevision. A replica retains the records that were reduced or closed after it.
	StoredRevision meta.Revision `json:"stored_revision,omitempty"`
	// DefersCopies tells a replica to finalize its frozen streams without copying their backlogs to the workers.
	DefersCopies bool `json:"defers_copies,omitempty"`
	// Teams has the admission ratios of the quotas, and acknowledges Report.TeamUsage.
	Teams quota.Directive `json:"teams,omitzero"`
}

// StreamDirective tells a replica or a reducer what to do with a stream.
type StreamDirective struct {
	ID              StreamID `json:"id"`
	IsOwner         bool     `json:"is_owner,omitempty"`
	ReducedPosition int64    `json:"reduced,omitempty"`
	// RetainedBytes is that of Stream, for a replica.
	RetainedBytes int64 `json:"retained,omitempty"`
	// The reducer evaluates the stream from EvaluatedPosition up to FlushPosition, and reduces it up to ReleasedPosition.
	EvaluatedPosition int64 `json:"evaluated,omitempty"`
	FlushPosition     int64 `json:"flush,omitempty"`
	ReleasedPosition  int64 `json:"released,omitempty"`
	Close             bool  `json:"close,omitempty"`
	// CutPosition is the stream's position in the latest cut. With HasOwnerEnded, only a close can advance it.
	CutPosition   int64 `json:"cut,omitempty"`
	HasOwnerEnded bool  `json:"has_owner_ended,omitempty"`
	// IsFinalized is true for a finalized stream that needs no close before its copy is overdue.
	IsFinalized bool `json:"is_finalized,omitempty"`
	// Record, unless nil, is the open stream at RecordRevision. The replica can then close it without a read.
	Record         *Stream       `json:"record,omitempty"`
	RecordRevision meta.Revision `json:"record_revision,omitempty"`
}

// BuildDirective returns the directive for the node that reduces the stream up to the two cuts.
func (stream *Stream) BuildDirective(flushed, released *Cut) StreamDirective {
	directive := StreamDirective{
		ID: stream.ID, EvaluatedPosition: stream.EvaluatedPosition, ReducedPosition: stream.ReducedPosition,
		FlushPosition: flushed.Positions[stream.ID], ReleasedPosition: released.Positions[stream.ID],
	}
	if stream.HasFinalPosition() {
		directive.FlushPosition = min(directive.FlushPosition, stream.FinalPosition)
		directive.ReleasedPosition = min(directive.ReleasedPosition, stream.FinalPosition)
	}
	return directive
}

// NeedsFlush reports whether either pass of reduce has work.
func (directive StreamDirective) NeedsFlush() bool {
	return directive.EvaluatedPosition < directive.FlushPosition ||
		directive.ReducedPosition < directive.ReleasedPosition
}

// Report is a node's response to a Poll.
type Report struct {
	Incarnation meta.Revision  `json:"incarnation"`
	WallTime    int64          `json:"wall_time"`
	Streams     []StreamReport `json:"streams,omitempty"`
	// CanRunTasks is true for a worker that can read the metadata store and is not stopping.
	CanRunTasks bool `json:"can_run_tasks,omitempty"`
	IsStopping  bool `json:"is_stopping,omitempty"`
	// IsLoadingPartition is true for a worker that cannot give the verdicts of one of its partitions yet.
	IsLoadingPartition bool `json:"is_loading_partition,omitempty"`
	// CurrentPartitions holds the partitions that a worker serves without a backlog, and FollowedPartitions those that it
	// follows without one.
	CurrentPartitions  []int `json:"current_partitions,omitempty"`
	FollowedPartitions []int `json:"followed_partitions,omitempty"`
	// ObservedCut is the latest cut that a worker has read from the metadata store, or 0.
	ObservedCut int64 `json:"observed_cut,omitempty"`
	// StalledDuration is the longest time for which a step of a worker's partitions has had input, and not committed.
	StalledDuration time.Duration `json:"stalled_duration,omitempty"`
	// CPU is set by a worker.
	CPU platform.CPUSample `json:"cpu,omitzero"`
	// MemoryLimitBytes is a worker's memory limit, or 0 if that is unknown.
	MemoryLimitBytes int64 `json:"memory_limit_bytes,omitempty"`
	// RequiredMemoryBytes is a worker's live heap plus the next growth of its partitions. It is 0 without a limit.
	RequiredMemoryBytes int64 `json:"required_memory_bytes,omitempty"`
	// CanReduce is true for a collector that has loaded its rules or has just begun to, and for a worker, until either stops.
	CanReduce  bool `json:"can_reduce,omitempty"`
	DiskIsFull bool `json:"disk_is_full,omitempty"`
	// DiskIsFailing is DiskState.IsFailing.
	DiskIsFailing bool      `json:"disk_is_failing,omitempty"`
	DiskUsage     DiskUsage `json:"disk_usage,omitzero"`
	// MetadataProblem, unless empty, is the reason why a meta node does not consider the metadata redundant.
	MetadataProblem string `json:"metadata_problem,omitempty"`
	// Growths is set by a worker that has read the catalog. The longest period is first.
	Growths []Growth `json:"growths,omitempty"`
	// ObjectCount is the size of the catalog in the coordinator's audits. Other nodes omit it.
	ObjectCount int `json:"object_count,omitempty"`
	// HeldObjectCounts is set by the coordinator, once it has the audits of the whole catalog. It holds each holder's
	// number of objects in those, and 0 for each other node that may have become a holder since.
	HeldObjectCounts map[string]int `json:"held_object_counts,omitempty"`
	// VerificationAgeSeconds is the time in which a worker has written or verified each of its copies.
	VerificationAgeSeconds int64 `json:"verification_age_seconds,omitempty"`
	// MissingUploadCount is the number of uploaded objects of a worker's partitions that its bucket lacks.
	MissingUploadCount int `json:"missing_upload_count,omitempty"`
	// HasSameHostCopies is true for a worker that holds an object whose other copy is on the same host.
	HasSameHostCopies bool `json:"has_same_host_copies,omitempty"`
	// HasUnverifiedCopies is true for a worker that may lack a valid copy of an object that it holds.
	HasUnverifiedCopies bool  `json:"has_unverified_copies,omitempty"`
	Accepting           bool  `json:"accepting,omitempty"`
	RuleSet             int64 `json:"rule_set,omitempty"`
	GoroutineCount      int   `json:"goroutine_count,omitempty"`
	PID                 int   `json:"pid,omitempty"`
	// Refusals holds the open windows whose spans this collector has told clients to retry.
	Refusals []WindowRefusal `json:"refusals,omitempty"`
	// ActiveDuration is for how long this collector has acknowledged a request, or been ready for one, at least every
	// SettleDelaySeconds.
	ActiveDuration time.Duration `json:"active_duration,omitempty"`
	// UnpolledReadiness holds the times after the floor in which this collector, or an earlier process on its disk,
	// was active in that sense but got no poll.
	UnpolledReadiness []TimeRange `json:"unpolled_readiness,omitempty"`
	// ClockVoteSum adds the results of ClockStep.ComputeVote for the requests since the previous poll.
	ClockVoteSum int64 `json:"clock_vote_sum,omitempty"`
	// RequestDelays counts the requests since the previous poll, unless there is a ClockStep.
	RequestDelays RequestDelays `json:"request_delays,omitzero"`
	// TeamUsage is the result of usage.Meter.BuildReport, until the coordinator has read it.
	TeamUsage []byte `json:"team_usage,omitempty"`
	// CutAge is zero unless a worker has run for long without seeing a new cut.
	CutAge CutAge `json:"cut_age,omitzero"`
	// BrokenLinks holds the call targets that do not answer this node's heartbeats.
	BrokenLinks []string `json:"broken_links,omitempty"`
	Problems    []string `json:"problems,omitempty"`
}

// CutAge says that Cut was committed at least Age before a report, by the node's monotonic clock.
type CutAge struct {
	Cut int64         `json:"cut"`
	Age time.Duration `json:"age"`
}

// WindowRefusal says that a collector last refused a span of Window at the time Age before its report.
type WindowRefusal struct {
	Cause  InterruptionCause `json:"cause"`
	Window int64             `json:"window"`
	Age    time.Duration     `json:"age"`
}

// StreamReport is an owner's statement about a stream that still accepts appends.
type StreamReport struct {
	ID StreamID `json:"id"`
	// Position is durable on both replicas, and covers every append that has been acknowledged.
	Position int64 `json:"position"`
	// ConfirmedFloor is a window boundary: no record at or after Position will hold an admitted span before it.
	ConfirmedFloor int64 `json:"confirmed_floor"`
	// SpanCount is the number of spans that this stream has acknowledged. A hedged record counts in only one stream.
	SpanCount int64 `json:"span_count,omitempty"`
}
