// Package failpoint lets tests crash a node at each durable transition, step its clock, and break
// it on purpose. Defects and clock steps exist only in a test build, which has the build tag "failpoints".
// A release build has the points, for the demo, and ignores them unless the node has --enable-failpoints.
//
// A node with the data directory DIR is controlled by the files in DIR.failpoints:
//
//   - A file named after a Point makes the node delete that file and kill itself when it next gets there.
//     If the file holds PauseAction, the node stops until SIGCONT instead.
//   - A file named after a Defect, present when the node starts, enables that defect.
//   - ClockOffsetFile holds a Go duration that is added to the wall clock.
package failpoint

// DirectorySuffix is appended to a node's data directory to get its control directory.
const DirectorySuffix = ".failpoints"

// ClockOffsetFile is the name of the control file for clock steps.
const ClockOffsetFile = "clock-offset"

// PauseAction is the content of a Point's file that selects SIGSTOP instead of SIGKILL.
const PauseAction = "pause"

// StallAction is the content of a Point's file that blocks only the goroutines which get there, until it is deleted.
const StallAction = "stall"

// Point is a place where a node can be made to crash.
type Point string

// The points outside task commits.
const (
	NodeRegistered        Point = "node-registered"
	StreamRegistered      Point = "stream-registered"
	IngestBeforeAppend    Point = "ingest-before-append"
	IngestOwnerSynced     Point = "ingest-owner-synced"
	IngestPeerSynced      Point = "ingest-peer-synced"
	IngestBeforeReply     Point = "ingest-before-reply"
	SegmentDeleted        Point = "segment-deleted"
	CutBeforeCommit       Point = "cut-before-commit"
	CutAfterCommit        Point = "cut-after-commit"
	RulesBeforeCommit     Point = "rules-before-commit"
	RulesAfterCommit      Point = "rules-after-commit"
	ObjectBeforeRename    Point = "object-before-rename"
	ObjectCopyWritten     Point = "object-copy-written"
	ObjectDeleted         Point = "object-deleted"
	CombineReceived       Point = "combine-received"
	OutputsDeleted        Point = "outputs-deleted"
	RepairCopyWritten     Point = "repair-copy-written"
	MetaLearnerAdmitted   Point = "meta-learner-admitted"
	MetaLearnerPromoted   Point = "meta-learner-promoted"
	MetaLogApplied        Point = "meta-log-applied"
	MetaGenerationWritten Point = "meta-generation-written"
)

// BeforeCommit is the point at which a task has written its objects, and has not sent its commit.
func BeforeCommit(step string) Point { return Point(step + "-before-commit") }

// AfterCommit is the point at which a task's commit is applied, and the task has not acted on that.
func AfterCommit(step string) Point { return Point(step + "-after-commit") }

// ListPoints returns all points.
func ListPoints() []Point {
	points := []Point{
		NodeRegistered, StreamRegistered, IngestBeforeAppend, IngestOwnerSynced, IngestPeerSynced, IngestBeforeReply, SegmentDeleted,
		CutBeforeCommit, CutAfterCommit, RulesBeforeCommit, RulesAfterCommit, ObjectBeforeRename, ObjectCopyWritten, ObjectDeleted,
		CombineReceived, OutputsDeleted, RepairCopyWritten, MetaLearnerAdmitted, MetaLearnerPromoted, MetaLogApplied, MetaGenerationWritten,
	}
	for _, step := range []string{"close", "decide", "reduce", "combine", "store", "merge", "seal"} {
		points = append(points, BeforeCommit(step), AfterCommit(step))
	}
	return points
}

// Defect is a deliberate violation of the design, which shows that the history check can fail.
type Defect string

// The defects.
const (
	AcknowledgeAfterOneSync Defect = "acknowledge-after-one-fsync"
	// AcknowledgeAfterEarlierSync lets a peer rely on a shared fdatasync that began before the append arrived.
	AcknowledgeAfterEarlierSync Defect = "acknowledge-after-earlier-fsync"
	NoDeduplication             Defect = "no-deduplication"
	EarlyRelease                Defect = "early-release"
	EarlySeal                   Defect = "early-seal"
	FinalizeUnsealedWindow      Defect = "finalize-unsealed-window"
	CommitWithoutComparison     Defect = "commit-without-compare-and-swap"

	SettleWithoutNames         Defect = "settle-without-naming-missing-collectors"
	SettleWithoutDeferredSpans Defect = "settle-without-deferred-spans"
	SealWithoutMissingStream   Defect = "seal-without-missing-stream"
	FoldUnconfirmedRelease     Defect = "fold-unconfirmed-release"
	ExpireUnconfirmedSpans     Defect = "expire-unconfirmed-spans"
	EvaluateUncommittedRange   Defect = "evaluate-uncommitted-range"
	WaitForUnreadableStream    Defect = "wait-for-unreadable-stream"
	NoTakeover                 Defect = "no-takeover"
)
