package state

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
)

// Collection is a set of objects with one format and one owning task.
type Collection string

// The collections. All but the first three exist once per partition.
const (
	CollectionStreams  Collection = "streams"  // Parts of closed streams.
	CollectionOutputs  Collection = "outputs"  // Objects of Output records.
	CollectionRules    Collection = "rules"    // Rule sets whose results have expired.
	CollectionLog      Collection = "log"      // Decide's recovery log.
	CollectionFuture   Collection = "future"   // Identities of spans in windows beyond the clock skew.
	CollectionArchive  Collection = "archive"  // Summaries of kept traces that left decide's memory.
	CollectionFolded   Collection = "folded"   // Fingerprints of the other traces that left decide's memory.
	CollectionCounts   Collection = "counts"   // Span counts of those of them that may have single spans.
	CollectionDeferred Collection = "deferred" // Raw spans whose window's rule versions are not fixed.
	CollectionBlocks   Collection = "blocks"   // Trace blocks.
	CollectionRuns     Collection = "runs"     // Merged residuals of unsealed windows.
	CollectionShards   Collection = "shards"   // Residuals of large windows.
	CollectionResults  Collection = "results"  // Sealed results.
	CollectionCounters Collection = "counters" // State of the cumulative series of remote write.

	CollectionTuples      Collection = "tuples"      // What the rules across spans read of each span.
	CollectionJoined      Collection = "joined"      // Their residuals, of one cluster window each.
	CollectionJoinRuns    Collection = "join_runs"   // Their final residuals in unsealed rule windows.
	CollectionProvisional Collection = "provisional" // Their results in unsealed rule windows.
)

// SelectPartition returns the collection of one partition.
func (collection Collection) SelectPartition(partition int) Collection {
	return Collection(fmt.Sprintf("%s.%d", collection, partition))
}

// Range returns the catalog keys of the collection, including those of all its partitions.
func (collection Collection) Range() meta.Range {
	return meta.SelectPrefix(ObjectPrefix + string(collection) + ".")
}

// Object is the catalog entry of an immutable object. An object is committed while its entry exists.
type Object struct {
	Versioned
	// Key is the entry's key in the metadata store. It never changes, and cannot be derived from Name.
	Key  string `json:"-"`
	Name string `json:"-"`
	Size int64  `json:"size"`
	// Holders are the IDs of the two workers that store a copy. An uploaded object has none.
	Holders []string `json:"holders,omitempty"`
	// BucketDirectory is the directory of an uploaded object in object storage.
	BucketDirectory string `json:"bucket,omitempty"`
	// FormerHolders may still have copies of this uploaded object, for reads during an outage of object storage.
	FormerHolders []string `json:"former_holders,omitempty"`
	// CreatedAt is the cluster time at which the object was written.
	CreatedAt int64 `json:"created_at"`
	Contents
}

// IsUploaded reports whether the object is in object storage instead of on two workers.
func (object *Object) IsUploaded() bool {
	return len(object.Holders) == 0 && object.BucketDirectory != ""
}

// SelectWhole returns the section that covers the whole object.
func (object *Object) SelectWhole() Section { return Section{Size: object.Size} }

// Contents describes an object's data to the tasks that select objects without reading them.
type Contents struct {
	// MinTime and MaxTime are inclusive bounds of the times in the object.
	MinTime  int64     `json:"min_time,omitempty"`
	MaxTime  int64     `json:"max_time,omitempty"`
	Sections []Section `json:"sections,omitempty"`
	// FirstWindow is a lower bound of the windows of this trace block's admitted spans, or the window of this object of CollectionJoined.
	FirstWindow int64 `json:"first_window,omitempty"`
	// LastWindow is a positive upper bound of those windows, or 0 if the block has spans that release 0.2.0 or an
	// earlier one stored.
	LastWindow int64 `json:"last_window,omitempty"`
	// PrecedingCut is a cut that covers no span of this trace block. A trace of this object of the folded index
	// can have returned to decide's memory only in a later cut.
	PrecedingCut int64 `json:"preceding_cut,omitempty"`
	// PeakTime is the highest cluster time before this trace block was stored, if the clock has stepped back since.
	// It is also at least the FirstSeen of each kept trace whose single spans have outlived the span retention.
	PeakTime int64 `json:"peak_time,omitempty"`
	// HasOnlyKeptTraces is true if decide remembers the trace of every span in this trace block.
	HasOnlyKeptTraces bool `json:"only_kept,omitempty"`
	// HasOnlySingleSpans is true if compaction has split this trace block from the spans that keep their traces.
	HasOnlySingleSpans bool `json:"only_single,omitempty"`
	// SealTime is the Coordinator.findSealTime at which the last rows of this results object were stored, and
	// MaxSealDelaySeconds bounds that time minus the window's end for each row. Releases up to 0.3.0 set neither.
	SealTime            int64 `json:"seal_time,omitempty"`
	MaxSealDelaySeconds int64 `json:"seal_delay,omitempty"`
	// SpanCount is the number of spans in this trace block.
	SpanCount int64 `json:"spans,omitempty"`
	// IndexedSince, unless 0, says that this trace block has a block index of earlier blocks of its partition, and is
	// the lowest MaxTime of those.
	IndexedSince int64 `json:"indexed_since,omitempty"`
	// ForwardSequence is, for a rewritten trace block, the highest forwarding sequence of its inputs.
	ForwardSequence int64 `json:"sequence,omitempty"`
	// Fingerprints bounds the values in this object of the folded index, or the keys in one of the span counts.
	Fingerprints fingerprint.Range `json:"fingerprints,omitzero"`
	// HasSecondFingerprints is true if the folded index has both fingerprints of each trace in the object,
	// except for those with a row of the span counts.
	HasSecondFingerprints bool `json:"second_fingerprints,omitempty"`
	// Shard locates this shard or results object of a large window.
	Shard ShardPosition `json:"shard,omitzero"`
	// RuleVersion, unless 0, is that of the one large window whose rows this results object holds.
	RuleVersion rules.Version `json:"rule_version,omitempty"`
	// Rows, unless zero, counts all rows of this object with a RuleVersion.
	Rows RowCounts `json:"rows,omitzero"`
	// RowDigest is the sortedtable.Writer.RowDigest of this results object, or 0 if it has rows that release 0.3.0
	// or an earlier one sealed.
	RowDigest uint32 `json:"row_digest,omitempty"`
	// SplitCount is at most the number of splits that preceded the traces in this object of decide or store. The
	// object has only traces that were in its partition after those: see Layout.GetObjectRange.
	SplitCount int `json:"splits,omitempty"`
	// Log describes this object of decide's log. Releases up to 0.4.0 did not set it.
	Log LogLayout `json:"log,omitzero"`
}

// LogLayout lets a load skip the spans of a log object, and allocate its memory once.
type LogLayout struct {
	// SpansOffset is the size of the trace states that precede the spans.
	SpansOffset int64 `json:"spans_offset"`
	// CoveringCut includes every stream range in the object.
	CoveringCut int64 `json:"covering_cut"`
	// TotalTraceCount is the number of traces that the partition had in memory when it wrote the object.
	TotalTraceCount int `json:"total_traces"`
}

// FindMaxFirstSeen returns a cluster time by which decide had first seen every trace of a trace block.
func (contents *Contents) FindMaxFirstSeen() int64 { return max(contents.MaxTime, contents.PeakTime) }

// RecordSeal starts the retention of a new results object. MinTime must be set.
func (contents *Contents) RecordSeal(coordinator *Coordinator) {
	contents.SealTime = coordinator.findSealTime()
	contents.MaxSealDelaySeconds = max(contents.SealTime-contents.MinTime, 0)
}

// IncludeTime widens the time bounds to include the positive time seconds.
func (contents *Contents) IncludeTime(seconds int64) {
	if contents.MinTime == 0 || seconds < contents.MinTime {
		contents.MinTime = seconds
	}
	contents.MaxTime = max(contents.MaxTime, seconds)
}

// Section is the byte range of an object that holds the data of one time.
type Section struct {
	Time   int64 `json:"time"`
	Offset int64 `json:"offset"`
	Size   int64 `json:"size"`
	// Partition is that of the groups in a section of CollectionJoined.
	Partition int `json:"partition,omitempty"`
}

// Guard is the comparison that a task's commit depends on.
type Guard struct {
	Record   RecordName
	Revision meta.Revision
}

// Condition returns the guard as a transaction condition.
func (guard Guard) Condition() meta.Condition {
	return meta.Condition{Key: guard.Record.Key(), Revision: guard.Revision}
}

// Guard returns a guard that holds while the process is its node's newest incarnation.
func (process Process) Guard() Guard {
	return Guard{Record: KindNode.FormatName(process.ID), Revision: process.Incarnation}
}

// ListHolderConditions returns the conditions under which a commit may come to depend on the
// process's disk: the node has not restarted, which may have lost data, and is not draining.
func (process Process) ListHolderConditions() []meta.Condition {
	return []meta.Condition{process.Guard().Condition(), {Key: KindDrain.FormatName(process.ID).Key()}}
}

// FormatObjectName returns a name that embeds the guard of the commit that will list the object.
// The names of one collection and guard record sort in commit order.
func FormatObjectName(collection Collection, guard Guard, random uint64) string {
	return fmt.Sprintf("%s.%s.%012d.%016x", collection, guard.Record, guard.Revision, random)
}

// ParseObjectGuard returns the guard in an object's name.
func ParseObjectGuard(name string) (guard Guard, ok bool) {
	fields := strings.Split(name, ".")
	if len(fields) < 4 {
		return Guard{}, false
	}
	revision, err := strconv.ParseInt(fields[len(fields)-2], 10, 64)
	return Guard{Record: RecordName(fields[len(fields)-3]), Revision: meta.Revision(revision)}, err == nil
}
